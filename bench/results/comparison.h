#pragma once

#include "bench/results/text_report.h"

namespace bootcache::bench {

// Returns the main figures of several storms side by side. Storms with the same system, workload
// and cache state share a column, which shows their median and range.
std::string format_comparison(std::span<const StormReport> reports);

}  // namespace bootcache::bench
