#pragma once

#include <cmath>

#include "bench/workload/random.h"
#include "common/async/event_loop.h"
#include "common/units.h"

// The timing of a machine that its hypervisor starves, for the benchmark and the simulations.

namespace bootcache::bench {

// A starved process alternates between being stopped and running.
struct Starvation {
  [[nodiscard]] Duration draw_stop_duration(WorkloadRandom& random) const {
    return from_seconds(std::lerp(to_seconds(min_stop_duration), to_seconds(max_stop_duration),
                                  random.draw_fraction()));
  }
  [[nodiscard]] static Duration draw_run_duration(WorkloadRandom& random) {
    return from_seconds(std::lerp(0.003, 0.005, random.draw_fraction()));
  }

  Duration min_stop_duration = 10ms;
  Duration max_stop_duration = 100ms;
};

// What every host experiences in a herd.
inline constexpr Starvation kHerdStarvation = {.min_stop_duration = 5ms, .max_stop_duration = 20ms};

// A log-uniform delay of 10 to 100 ms, which changes every 100 to 500 ms.
class VaryingDelay {
 public:
  explicit VaryingDelay(std::uint64_t seed) : random_(seed) {}

  Duration get_delay(TimePoint now) {
    if (now >= change_time_) {
      delay_ = from_seconds(0.010 * std::pow(10, random_.draw_fraction()));
      change_time_ = now + from_seconds(std::lerp(0.1, 0.5, random_.draw_fraction()));
    }
    return delay_;
  }

 private:
  WorkloadRandom random_;
  Duration delay_{};
  TimePoint change_time_;
};

}  // namespace bootcache::bench
