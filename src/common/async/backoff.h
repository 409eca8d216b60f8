#pragma once

#include <algorithm>

#include "common/async/runtime.h"
#include "common/units.h"

namespace bootcache {

// Exponentially growing retry delays. Jitter keeps many processes from retrying together.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay)
      : initial_delay_(initial_delay), max_delay_(max_delay), delay_(initial_delay) {}

  // Returns between half of the current delay and all of it, then doubles the delay.
  Duration take_next_delay(Random& random) {
    const Duration delay = std::exchange(delay_, std::min(2 * delay_, max_delay_));
    return Duration(std::uniform_int_distribution(delay.count() / 2, delay.count())(random));
  }

  void reset_delay() { delay_ = initial_delay_; }

 private:
  Duration initial_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace bootcache
