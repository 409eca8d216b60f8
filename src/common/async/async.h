#pragma once

#include <type_traits>
#include <vector>

#include "common/async/event_loop.h"
#include "common/async/future.h"
#include "common/async/task.h"
#include "common/result.h"

// Combinators for tasks. `loop` is always the loop of the awaiting task.

namespace bootcache {
namespace detail {

// Returns a callback for the loop of `future`. Any thread may create it.
template <typename T>
Callback make_completion(Future<T> future, T value) {
  return [future = std::move(future), value = std::move(value)]() mutable {
    future.set_value_and_resume(std::move(value));
  };
}

}  // namespace detail

Task<> sleep_for(EventLoop& loop, Duration delay);

// Calls `function` on `executor` and returns its result, which must not be void.
template <typename Work, typename T = std::invoke_result_t<Work&>>
Task<T> run_blocking(EventLoop& loop, BlockingExecutor& executor, Work function) {
  const Future<T> result(loop);
  executor.submit_work_with_completion(
      loop, [function = std::optional(std::move(function)), result = result]() mutable {
        T value = (*function)();
        function.reset();  // The captures are released before the task resumes.
        return detail::make_completion(std::move(result), std::move(value));
      });
  co_await result.wait_until_ready();
  co_return std::move(result.get_value());
}

// Runs `task`, which has not started, in `target_scope` on `target_loop`. T must not be void.
template <typename T>
Task<T> run_on_loop(EventLoop& loop, EventLoop& target_loop, TaskScope& target_scope,
                    Task<T> task) {
  if (&loop == &target_loop) co_return co_await task;
  const Future<T> result(loop);
  target_loop.defer_callback([&loop, &target_scope, task = std::move(task),
                              result = result]() mutable {
    target_scope.spawn_task(std::move(task), [&loop, result = std::move(result)](T value) mutable {
      loop.defer_callback(detail::make_completion(std::move(result), std::move(value)));
    });
  });
  co_await result.wait_until_ready();
  co_return std::move(result.get_value());
}

// Returns the result of `task`. Until then, it calls `check` after `first_delay` and then every
// `interval`. If that returns an error, it cancels `task`, which must be safe (see TaskScope), and
// returns the error.
template <typename T, typename Check>
Task<Result<T>> supervise_task(EventLoop& loop, Task<Result<T>> task, Duration first_delay,
                               Duration interval, Check check) {
  TaskScope scope;
  const Future<Result<T>> result = start_task(loop, scope, std::move(task));
  for (Duration delay = first_delay; !co_await result.wait_until_ready(delay); delay = interval)
    CO_TRY(check());
  co_return std::move(result.get_value());
}

// Returns the result of `task`, or cancels it after `timeout` and returns `timeout_error`.
template <typename T>
Task<Result<T>> apply_timeout(EventLoop& loop, Task<Result<T>> task, Duration timeout,
                              Failure timeout_error) {
  return supervise_task(loop, std::move(task), timeout, timeout,
                        [error = std::move(timeout_error)] { return Status(error); });
}

// Runs make_task(0) to make_task(task_count - 1), at most `max_concurrency` at a time.
Task<> run_concurrently(EventLoop& loop, std::size_t task_count, std::size_t max_concurrency,
                        Function<Task<>(std::size_t)> make_task);

// Like run_concurrently, but starts no task after one has failed, and returns the first error.
Task<Status> run_until_first_error(EventLoop& loop, std::size_t task_count,
                                   std::size_t max_concurrency,
                                   Function<Task<Status>(std::size_t)> make_task);

// Runs `tasks`, at most `max_concurrency` at a time, and returns their values in the same order.
template <typename T>
Task<std::vector<T>> gather_results(EventLoop& loop, std::vector<Task<T>> tasks,
                                    std::size_t max_concurrency = SIZE_MAX) {
  std::vector<std::optional<T>> slots(tasks.size());
  const auto store_value = [](Task<T> task, std::optional<T>& slot) -> Task<> {
    slot.emplace(co_await task);
  };
  co_await run_concurrently(loop, tasks.size(), max_concurrency, [&](std::size_t index) {
    return store_value(std::move(tasks[index]), slots[index]);
  });
  std::vector<T> values;
  values.reserve(slots.size());
  for (std::optional<T>& slot : slots) values.push_back(std::move(*slot));
  co_return values;
}

// Like gather_results, for make_task(item) of each of `items`.
template <typename Factory>
auto call_concurrently(EventLoop& loop, const auto& items, Factory make_task,
                       std::size_t max_concurrency = SIZE_MAX) {
  std::vector<decltype(make_task(*items.begin()))> tasks;
  tasks.reserve(items.size());
  for (const auto& item : items) tasks.push_back(make_task(item));
  return gather_results(loop, std::move(tasks), max_concurrency);
}

// Runs `loop`, an AsioEventLoop or a simulated loop, on this thread until `task` completes.
template <typename Loop, typename T>
T run_until_complete(Loop& loop, Task<T> task) {
  std::optional<std::conditional_t<std::is_void_v<T>, std::monostate, T>> result;
  TaskScope scope;
  loop.post_callback([&] {
    scope.spawn_task(std::move(task), [&](auto... value) {
      result.emplace(std::move(value)...);
      loop.request_stop();
    });
  });
  while (!result) loop.run_until_stopped();
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace bootcache
