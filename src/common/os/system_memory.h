#pragma once

#include <string>

namespace bootcache {

// Returns whether over a quarter of the machine's memory is available without swapping, or false if
// `meminfo_path` does not say.
bool has_spare_memory(const std::string& meminfo_path = "/proc/meminfo");

}  // namespace bootcache
