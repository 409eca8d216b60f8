#pragma once

#include "common/async/event_loop.h"

namespace bootcache {

// The most time that one pause of this process (SIGSTOP, a suspended host) adds to a disk timeout.
inline constexpr Duration kDiskCheckInterval = 250ms;

// Calls `on_timeout` once this process has run for `timeout`, so that a pause of the process is not
// attributed to the disk. Destruction cancels the timer, and `on_timeout` may destroy it.
class DiskTimeoutTimer {
 public:
  DiskTimeoutTimer(EventLoop& loop, Duration timeout, Callback on_timeout)
      : loop_(loop), on_timeout_(std::move(on_timeout)) {
    start_interval(timeout);
  }
  DiskTimeoutTimer(const DiskTimeoutTimer&) = delete;
  DiskTimeoutTimer& operator=(const DiskTimeoutTimer&) = delete;

 private:
  void start_interval(Duration remaining_time) {
    timer_ = remaining_time <= kDiskCheckInterval
                 ? loop_.start_timer(remaining_time, std::move(on_timeout_))
                 : loop_.start_timer(kDiskCheckInterval, [this, remaining_time] {
                     start_interval(remaining_time - kDiskCheckInterval);
                   });
  }

  EventLoop& loop_;
  Callback on_timeout_;
  Timer timer_;
};

}  // namespace bootcache
