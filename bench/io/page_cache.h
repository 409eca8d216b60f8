#pragma once

#include <string>

#include "common/result.h"

namespace bootcache::bench {

// Writes back every regular file below `directory`, and removes its pages from the page cache, as a
// reboot does. Other files stay cached. It has no effect on tmpfs.
Status evict_from_page_cache(const std::string& directory);

}  // namespace bootcache::bench
