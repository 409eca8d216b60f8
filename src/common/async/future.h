#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <variant>

#include "common/assert.h"
#include "common/async/event_loop.h"
#include "common/async/task.h"
#include "common/async/wait_queue.h"

namespace bootcache {

// A value that is set once and awaited by any number of tasks of one loop. Copies share the value.
// It connects callbacks to tasks.
template <typename T = std::monostate>
class Future {
 public:
  explicit Future(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  // Precondition (asserted): !is_ready().
  void set_value(T value = {}) const {
    BOOTCACHE_ASSERT(!is_ready());
    state_->value.emplace(std::move(value));
    state_->waiters.notify_all();
  }

  // Like set_value, but the waiters run inside this call; see WaitQueue::resume_all.
  void set_value_and_resume(T value) const {
    BOOTCACHE_ASSERT(!is_ready());
    state_->value.emplace(std::move(value));
    state_->waiters.resume_all();
  }

  [[nodiscard]] bool is_ready() const { return state_->value.has_value(); }

  // Precondition: is_ready(). The only waiter may move the value out.
  [[nodiscard]] T& get_value() const { return *state_->value; }

  // Awaiting the result gives is_ready(), which is false only if `timeout` expired.
  [[nodiscard]] auto wait_until_ready(std::optional<Duration> timeout = std::nullopt) const {
    using Base = decltype(state_->waiters.wait_for_notification());
    struct Awaiter : Base {
      [[nodiscard]] bool await_ready() const { return state->value.has_value(); }
      bool await_resume() { return await_ready(); }
      std::shared_ptr<State> state;
    };
    return Awaiter{{.queue = state_->waiters, .timeout = timeout}, state_};
  }

  // Awaiting the future itself gives a copy of the value.
  auto operator co_await() const {
    using Base = decltype(wait_until_ready());
    struct Awaiter : Base {
      T await_resume() { return *this->state->value; }
    };
    return Awaiter{wait_until_ready()};
  }

 private:
  struct State {
    explicit State(EventLoop& loop) : waiters(loop) {}
    std::optional<T> value;
    WaitQueue waiters;
  };

  std::shared_ptr<State> state_;
};

// Runs `task` in `scope`, inline until it first suspends. The result is never ready if `scope`
// cancels the task. T must not be void.
template <typename T>
Future<T> start_task(EventLoop& loop, TaskScope& scope, Task<T> task) {
  Future<T> result(loop);
  scope.spawn_task(std::move(task), [result](T value) { result.set_value(std::move(value)); });
  return result;
}

}  // namespace bootcache
