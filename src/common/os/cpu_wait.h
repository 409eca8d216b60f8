#pragma once

#include <cstdint>

#include "common/units.h"

namespace bootcache {

// Returns the longest time for which one of the first threads of process `pid` has been runnable
// without getting a CPU, or zero if the process is not visible. QEMU's vCPUs are among those.
Duration read_cpu_wait_time(std::int32_t pid);

}  // namespace bootcache
