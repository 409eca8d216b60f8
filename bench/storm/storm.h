#pragma once

#include "bench/results/text_report.h"
#include "bench/storm/storm_options.h"

namespace bootcache::bench {

// Starts the array and the system under test as child processes, brings the caches into the
// requested state, replays the workload with its actions, and stops everything. Wrong bytes and
// failed requests are in the report; an Error means that the storm could not be run.
// Call it from the main thread of bootcache-bench.
Result<StormReport> run_storm(const StormOptions& options);

}  // namespace bootcache::bench
