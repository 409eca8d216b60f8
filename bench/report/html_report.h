#pragma once

#include "bench/results/text_report.h"

namespace bootcache::bench {

// Returns a page with the main figures, the plots and the text report. It has no script and loads
// nothing.
std::string format_html_report(const StormReport& report);

}  // namespace bootcache::bench
