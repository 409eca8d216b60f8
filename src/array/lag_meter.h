#pragma once

#include <algorithm>

#include "common/async/event_loop.h"

namespace bootcache {

// Measures how late an event loop runs its timers, because it is busy or has no CPU.
class LagMeter {
 public:
  explicit LagMeter(EventLoop& loop) : loop_(loop) {}

  // While inactive, it does not wake the loop and get_lag returns zero.
  void set_active(bool is_active) {
    if (is_active == static_cast<bool>(timer_)) return;
    timer_ = nullptr;
    previous_lag_ = {};
    if (is_active) start_timer();
  }

  // Returns for how long an event that is being handled now may have been ready.
  [[nodiscard]] Duration get_lag() const {
    return timer_ ? std::max(previous_lag_, loop_.get_time() - due_time_) : Duration();
  }

 private:
  static constexpr Duration kTimerInterval = 2ms;

  void start_timer() {
    due_time_ = loop_.get_time() + kTimerInterval;
    timer_ = loop_.start_timer(kTimerInterval, [this] {
      previous_lag_ = loop_.get_time() - due_time_;
      start_timer();
    });
  }

  EventLoop& loop_;
  Timer timer_;
  TimePoint due_time_;
  Duration previous_lag_{};
};

}  // namespace bootcache
