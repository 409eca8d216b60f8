#pragma once

#include <algorithm>
#include <vector>

#include "common/async/event_loop.h"

namespace bootcache {

// The cores that a host's daemons and front ends share, as one first-in, first-out queue.
class HostCores {
 public:
  HostCores(const EventLoop& loop, std::size_t core_count) : loop_(loop), idle_times_(core_count) {}

  // Queues work that needs `cpu_time`, and returns the time until it completes.
  Duration enqueue_work(Duration cpu_time) {
    const TimePoint now = loop_.get_time();
    TimePoint& idle_time = *std::ranges::min_element(idle_times_);
    idle_time = std::max(idle_time, now) + cpu_time;
    return idle_time - now;
  }

 private:
  const EventLoop& loop_;
  std::vector<TimePoint> idle_times_;
};

}  // namespace bootcache
