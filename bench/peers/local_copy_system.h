#pragma once

#include "bench/storm/system_under_test.h"

namespace bootcache::bench {

// Every image is a local file in the page cache, which the desktops read without a daemon. It is no
// cache, but the limit for one that only has hits.
Result<std::unique_ptr<SystemUnderTest>> start_local_copy_system(StormContext& context);

}  // namespace bootcache::bench
