#pragma once

#include <algorithm>

#include "common/async/event_loop.h"

namespace bootcache {

// Returns 0 for a queueing delay of up to one unit, 1 at three units, and more beyond. The unit is
// the path's jitter, from 1 to 3 ms, because a smaller delay may be only noise.
inline double compute_congestion(Duration queueing_delay, Duration jitter) {
  const double unit_count =
      to_seconds(queueing_delay) / to_seconds(std::clamp<Duration>(jitter, 1ms, 3ms));
  return std::max((unit_count - 1) / 2, 0.0);
}

}  // namespace bootcache
