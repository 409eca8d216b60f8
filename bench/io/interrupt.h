#pragma once

#include <functional>

#include "common/result.h"
#include "common/units.h"

// Waits on the main thread that SIGINT and SIGTERM end with an error, so that an interrupted
// command still stops its processes and removes its files.

namespace bootcache::bench {

void install_interrupt_handler();

// Polls `is_satisfied` until it returns true or `deadline` passes, and returns its last value.
Result<bool> wait_until(const std::function<bool()>& is_satisfied, TimePoint deadline);

Status sleep_until(TimePoint deadline);

// Calls `attempt` at least once, until it succeeds or `timeout` expires. Returns its last result.
Status retry_until_success(const std::function<Status()>& attempt, Duration timeout);

inline TimePoint get_steady_time() { return std::chrono::steady_clock::now(); }

// Returns the seconds since 1970, the time base that the machines of one storm share.
double get_unix_time();

TimePoint convert_unix_time(std::int64_t unix_time_s);

}  // namespace bootcache::bench
