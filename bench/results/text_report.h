#pragma once

#include <span>
#include <string>

#include "bench/results/summary.h"

namespace bootcache::bench {

struct StormReport {
  StormResults results;
  Summary summary;
};

// Returns the parameters and every figure of one storm.
std::string format_text_report(const StormReport& report);

// Returns the main figures of several storms, one column each.
std::string format_comparison(std::span<const StormReport> reports);

}  // namespace bootcache::bench
