#pragma once

#include "storm_simulation/report.h"

namespace bootcache {

// Runs a benchmark workload on production agents and nodes in simulated time. The result depends
// only on `options`. It measures time, not correctness: journal/thousand-hosts.md lists what is
// modelled. Returns kInvalidArgument for a workload action other than killing nodes.
Result<StormSimulationReport> simulate_storm(const StormSimulationOptions& options);

}  // namespace bootcache
