#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <variant>

#include "common/assert.h"
#include "common/event_loop.h"
#include "common/task.h"

namespace bootcache {

// Tasks of one loop that wait for a notification, like a condition variable:
//
//   while (!is_ready) co_await queue.wait_for_notification();
//
// Waiters resume from the loop, never inside notify_all, so a notifier is not reentered. A waiting
// task may be cancelled, and the queue may be destroyed before its waiters.
class WaitQueue {
  struct Waiter : IntrusiveListHook {
    std::coroutine_handle<> handle;
    Timer timeout_timer;
    bool is_notified = false;
  };

 public:
  explicit WaitQueue(EventLoop& loop) : loop_(loop) {}

  // Awaiting the result gives true after notify_all, or false if `timeout` expires first.
  [[nodiscard]] auto wait_for_notification(std::optional<Duration> timeout = std::nullopt) {
    struct Awaiter {
      [[nodiscard]] bool await_ready() const { return false; }
      void await_suspend(std::coroutine_handle<> handle) {
        queue.add_waiter(waiter, handle, timeout);
      }
      bool await_resume() { return waiter.is_notified; }

      WaitQueue& queue;
      std::optional<Duration> timeout;
      Waiter waiter;
    };
    return Awaiter{.queue = *this, .timeout = timeout};
  }

  void notify_all();

  // Like notify_all, but the waiters run inside this call, which saves them an iteration of the
  // loop. They may reenter the caller and destroy this queue.
  void resume_all();

 private:
  void add_waiter(Waiter& waiter, std::coroutine_handle<> handle, std::optional<Duration> timeout);
  IntrusiveList<Waiter> take_notified_waiters();
  static void resume_waiters(IntrusiveList<Waiter> waiters);

  EventLoop& loop_;
  IntrusiveList<Waiter> waiters_;
};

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

}  // namespace bootcache
