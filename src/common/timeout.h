#pragma once

#include "common/future.h"
#include "common/result.h"

namespace bootcache {

// Returns the result of `task`, or cancels it after `timeout` and returns `timeout_error`.
// `task` must be safe to cancel; see TaskScope.
template <typename T>
Task<Result<T>> apply_timeout(EventLoop& loop, Task<Result<T>> task, Duration timeout,
                              Failure timeout_error) {
  const Future<Result<T>> result(loop);
  TaskScope scope;
  scope.spawn_task(std::move(task), [&](Result<T> value) { result.set_value(std::move(value)); });
  if (!co_await result.wait_until_ready(timeout)) co_return timeout_error;
  co_return std::move(result.get_value());
}

}  // namespace bootcache
