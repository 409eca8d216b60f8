#pragma once

#include <string>

#include "bench/results/summary.h"

namespace bootcache::bench {

struct StormReport {
  StormResults results;
  Summary summary;
};

// Returns a duration with a suitable unit, such as "1.5 ms".
std::string format_seconds(double seconds);

// Returns the parameters and every figure of one storm.
std::string format_text_report(const StormReport& report);

}  // namespace bootcache::bench
