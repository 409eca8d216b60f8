#pragma once

#include "bench/results/results.h"
#include "storm_simulation/image_versions.h"

namespace bootcache {

struct BootContext {
  SimulatedEventLoop& loop;
  HostCores& cores;
  const StormCosts& costs;
  const bench::Workload& workload;
  bench::ReplayResults& results;
};

// Waits for plan.start_s, boots the existing desktop, and records the boot in context.results and
// its blocks in version.first_need_times_s. Writes and flushes take their time from context.costs,
// but do not reach the agent. References outlive the task, which must not be cancelled.
Task<> replay_boot(BootContext context, const bench::DesktopPlan& plan, ParallelHost& host,
                   StormVersion& version);

}  // namespace bootcache
