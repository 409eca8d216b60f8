#pragma once

#include "bench/results/text_report.h"

namespace bootcache::bench {

struct Plot {
  std::string name;  // Usable as a file name.
  std::string svg;
};

// Returns the plots for which `report` has data.
std::vector<Plot> draw_plots(const StormReport& report);

}  // namespace bootcache::bench
