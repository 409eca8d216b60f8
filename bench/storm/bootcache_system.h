#pragma once

#include "bench/storm/system_under_test.h"

namespace bootcache::bench {

// Creates a repository, publishes the workload's images, and starts every agent and node.
Result<std::unique_ptr<SystemUnderTest>> start_bootcache_system(StormContext& context);

// Returns the number of agents and nodes.
std::size_t count_bootcache_daemons(const StormOptions& options);

}  // namespace bootcache::bench
