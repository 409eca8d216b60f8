#pragma once

#include <string>

#include "bench/results/summary.h"

namespace bootcache::bench {

struct StormReport {
  StormResults results;
  Summary summary;
};

// Appends a line with `label` in the left column.
template <typename... Args>
void append_row(std::string& text, std::string_view label, fmt::format_string<Args...> format,
                Args&&... args) {
  text += fmt::format("{:<22}{}\n", label, fmt::format(format, std::forward<Args>(args)...));
}

// Returns a duration with a suitable unit, such as "1.5 ms".
std::string format_seconds(double seconds);

// Returns the cache state, and the kind of blocks unless it is the default.
std::string describe_conditions(const StormResults& results);

// Returns the parameters and every figure of one storm. The main figures are on the last lines.
std::string format_text_report(const StormReport& report);

}  // namespace bootcache::bench
