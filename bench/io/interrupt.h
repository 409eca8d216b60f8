#pragma once

#include <functional>

#include "common/result.h"
#include "common/units.h"

// Blocking waits for the main thread. They return an error after SIGINT or SIGTERM, so that an
// interrupted command still stops its processes and removes its files.

namespace bootcache::bench {

void install_interrupt_handler();

// Polls `is_satisfied` until it returns true or `deadline` passes, and returns its last value.
Result<bool> wait_until(const std::function<bool()>& is_satisfied, TimePoint deadline);

Status sleep_until(TimePoint deadline);

// Calls `attempt` at least once, until it succeeds or `timeout` expires. Returns its last result.
Status retry_until_success(const std::function<Status()>& attempt, Duration timeout);

}  // namespace bootcache::bench
