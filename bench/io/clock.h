#pragma once

#include <chrono>
#include <cstdint>

#include "common/units.h"

namespace bootcache::bench {

inline TimePoint get_steady_time() { return std::chrono::steady_clock::now(); }

// Returns the seconds since 1970, the time base that the machines of one storm share.
inline double get_unix_time() {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch());
}

inline TimePoint convert_unix_time(std::int64_t unix_time_s) {
  return get_steady_time() + from_seconds(unix_time_s - get_unix_time());
}

}  // namespace bootcache::bench
