#pragma once

#include "common/async/task.h"
#include "common/async/wait_queue.h"
#include "common/result.h"

namespace bootcache {

struct HedgePolicy {
  std::size_t attempt_count = 2;  // Positive.
  // The next attempt starts after this delay, or as soon as one fails.
  Duration delay{};
  // The first attempt's error is the result, even if other attempts remain.
  bool is_first_error_final = false;
  // Limits the wait that follows the last attempt's `delay`.
  std::optional<Duration> timeout;
};

// Runs make_attempt(0), make_attempt(1) and so on, which return Task<Result<T>>. Returns the first
// success and cancels the other attempts, or returns the last error.
template <typename Factory, typename Attempt = std::invoke_result_t<Factory&, std::size_t>>
Attempt run_hedged(EventLoop& loop, HedgePolicy policy, Factory make_attempt) {
  std::optional<typename Attempt::Value> result;
  bool is_final = false;
  WaitQueue completion(loop);
  TaskScope attempts;
  for (std::size_t index = 0; index < policy.attempt_count && !is_final; ++index) {
    attempts.spawn_task(make_attempt(index), [&, index](typename Attempt::Value value) {
      if (is_final) return;
      is_final = value.has_value() || (index == 0 && policy.is_first_error_final);
      result.emplace(std::move(value));
      completion.notify_all();
    });
    if (!is_final && !attempts.is_empty() && policy.delay > 0s)
      co_await completion.wait_for_notification(policy.delay);
  }
  while (!is_final && !attempts.is_empty()) {
    if (!co_await completion.wait_for_notification(policy.timeout) && !is_final)
      co_return make_error(ErrorCode::kTimeout, "{} attempts timed out", policy.attempt_count);
  }
  co_return std::move(*result);
}

}  // namespace bootcache
