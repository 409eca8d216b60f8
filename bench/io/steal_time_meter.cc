#include "bench/io/steal_time_meter.h"

#include <unistd.h>

#include <fstream>
#include <string>

namespace bootcache::bench {

double StealTimeMeter::measure_stolen_cores() const {
  return (read_steal_seconds() - initial_steal_time_s_) /
         to_seconds(get_steady_time() - start_time_);
}

double StealTimeMeter::read_steal_seconds() {
  // The first line has "cpu", then user, nice, system, idle, iowait, irq, softirq and steal.
  constexpr int kStealFieldNumber = 8;
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  double tick_count = 0;
  for (int number = 1; number <= kStealFieldNumber; ++number) file >> tick_count;
  return tick_count / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

}  // namespace bootcache::bench
