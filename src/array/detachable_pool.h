#pragma once

#include <memory>
#include <string>

#include "common/async/future.h"

namespace bootcache {

// Threads for calls that can block forever, such as a read from a hard NFS mount. Destroying the
// pool waits at most kJoinTimeout and discards all results, so work must own all that it uses.
class DetachablePool {
 public:
  static constexpr Duration kJoinTimeout = 500ms;

  DetachablePool(EventLoop& loop, std::string thread_name, std::size_t max_thread_count);
  ~DetachablePool();

  // Lets kJoinTimeout start now, so that the timeouts of several pools do not add up.
  void start_join_timeout() { join_deadline_ = std::chrono::steady_clock::now() + kJoinTimeout; }

  // Returns whether no work is queued or running. The pool can then be destroyed without a wait.
  [[nodiscard]] bool is_idle() const;

  // Calls `function` on a thread of the pool and returns its result.
  template <typename Work, typename T = std::invoke_result_t<Work&>>
  Task<T> run_work(Work function) {
    const Future<T> result(loop_);
    submit_work([function = std::move(function), result = result]() mutable -> Callback {
      return [result = std::move(result), value = function()]() mutable {
        result.set_value(std::move(value));
      };
    });
    co_await result.wait_until_ready();
    co_return std::move(result.get_value());
  }

 private:
  struct State;

  // Calls `work` on a thread of the pool, and then its result on the loop.
  void submit_work(Function<Callback()> work);

  EventLoop& loop_;
  std::unique_ptr<State> state_;
  std::optional<std::chrono::steady_clock::time_point> join_deadline_;
};

}  // namespace bootcache
