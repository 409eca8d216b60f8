#pragma once

#include <string_view>
#include <vector>

#include "bench/results/results.h"

namespace bootcache::bench {

// What happened on a boot's host while it ran.
struct BootConditions {
  BootRecord boot;
  double concurrent_boots = 0;  // The mean number on its host, itself included.
  double stolen_cores = 0;
  double idle_cores = 0;
  std::string_view cause;  // Why it was slow; only set in SlowestBoots::boots.
};

struct SlowestBoots {
  std::vector<BootConditions> boots;  // The slowest 1%, slowest first.
  BootConditions mean;                // Over all boots, without `boot`.
};

// docs/benchmarking.md has the rule for each cause.
SlowestBoots find_slowest_boots(const ReplayResults& replay,
                                const std::vector<ActionRecord>& actions);

}  // namespace bootcache::bench
