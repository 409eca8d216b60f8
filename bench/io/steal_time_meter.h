#pragma once

#include "bench/io/clock.h"

namespace bootcache::bench {

// Measures how long a hypervisor has kept this machine's runnable vCPUs waiting.
class StealTimeMeter {
 public:
  // Returns the steal time of all cores since construction, divided by the elapsed time.
  [[nodiscard]] double measure_stolen_cores() const;

 private:
  static double read_steal_seconds();

  TimePoint start_time_ = get_steady_time();
  double initial_steal_time_s_ = read_steal_seconds();
};

}  // namespace bootcache::bench
