#pragma once

#include <ctime>

#include "common/units.h"

namespace bootcache {

// Logs `slow_callback` on destruction if it has existed for `threshold`, with the stack that its
// thread had at that point. It costs five system calls. A thread has at most one.
class SlowCallbackReporter {
 public:
  explicit SlowCallbackReporter(Duration threshold);
  SlowCallbackReporter(const SlowCallbackReporter&) = delete;
  SlowCallbackReporter& operator=(const SlowCallbackReporter&) = delete;
  ~SlowCallbackReporter();

 private:
  timer_t timer_{};
  bool has_timer_ = false;
  TimePoint start_time_;
  Duration start_cpu_time_;
};

}  // namespace bootcache
