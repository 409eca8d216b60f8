#pragma once

#include <string>

#include "bench/results/text_report.h"

namespace bootcache::bench {

// Returns Markdown tables of where a storm's time went, beside its control and limit if it has
// them. docs/benchmarking.md explains the columns.
std::string format_time_tables(const StormReport& report);

}  // namespace bootcache::bench
