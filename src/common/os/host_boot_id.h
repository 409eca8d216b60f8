#pragma once

#include <string>

namespace bootcache {

// Returns the UUID that the kernel generates at each boot, or an empty string if /proc hides it.
// The first call needs a free descriptor, so a program makes it at its start.
const std::string& get_host_boot_id();

}  // namespace bootcache
