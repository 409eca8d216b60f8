#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <ctime>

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

// Returns the CPU time of a process in seconds, or zero if it has exited.
inline double read_cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return 0;
  return time.tv_sec + time.tv_nsec * 1e-9;
}

}  // namespace bootcache::bench
