#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "bench/workload/random.h"
#include "common/async/event_loop.h"

namespace bootcache {

// Returns the fraction of time that a host loses to its hypervisor. The median host loses 0.6 times
// `mean_fraction`, and the worst 6.5 times; journal/hedging.md has the calibration.
inline double compute_steal_fraction(double mean_fraction, std::size_t host_index) {
  const double quantile = std::fmod(0.618034 * static_cast<double>(host_index), 1);
  return mean_fraction / std::log(21) / (1.05 - quantile);
}

// The cores that a host's daemons and front ends share, as one first-in, first-out queue. All of
// them stall together for `steal_fraction` of the time, in intervals of exponential length.
class HostCores {
 public:
  HostCores(const EventLoop& loop, std::size_t core_count, double steal_fraction,
            std::uint64_t seed)
      : loop_(loop),
        cores_(core_count, Core{bench::WorkloadRandom(seed), loop.get_time()}),
        steal_fraction_(steal_fraction) {}

  // Queues work that needs `cpu_time`, and returns the time until it completes.
  Duration enqueue_work(Duration cpu_time) {
    const TimePoint now = loop_.get_time();
    Core& core = *std::ranges::min_element(cores_, {}, &Core::idle_time);
    TimePoint start_time = std::max(core.idle_time, now);
    while (steal_fraction_ > 0 && start_time + cpu_time > core.stall_start_time) {
      cpu_time -= std::max(core.stall_start_time - start_time, Duration());
      const double mean_stall_s = 0.008 + 0.025 * steal_fraction_;
      const TimePoint stall_end_time = core.stall_start_time + core.draw_duration(mean_stall_s);
      start_time = std::max(start_time, stall_end_time);
      core.stall_start_time =
          stall_end_time + core.draw_duration(mean_stall_s * (1 / steal_fraction_ - 1));
    }
    core.idle_time = start_time + cpu_time;
    return core.idle_time - now;
  }

 private:
  struct Core {
    Duration draw_duration(double mean_s) {
      return from_seconds(-std::log1p(-random.draw_fraction()) * mean_s);
    }

    bench::WorkloadRandom random;  // Equal seeds give all cores the same stalls.
    TimePoint stall_start_time;
    TimePoint idle_time{};
  };

  const EventLoop& loop_;
  std::vector<Core> cores_;
  double steal_fraction_;
};

}  // namespace bootcache
