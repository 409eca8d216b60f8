#pragma once

#include "bench/storm/system_under_test.h"

// The alternatives to bootcache that QEMU alone provides. In each, one qemu-storage-daemon per
// host serves a private qcow2 overlay to each desktop.

namespace bootcache::bench {

// Each overlay has its own connection to the array.
Result<std::unique_ptr<SystemUnderTest>> start_direct_system(StormContext& context);

// The overlays of a host share one copy-on-read cache per image.
Result<std::unique_ptr<SystemUnderTest>> start_per_host_system(StormContext& context);

// The hosts' caches read through one more daemon per image, with a copy-on-read cache of its own.
Result<std::unique_ptr<SystemUnderTest>> start_tiered_system(StormContext& context);

}  // namespace bootcache::bench
