#pragma once

#include <coroutine>
#include <optional>

#include "common/async/event_loop.h"
#include "common/intrusive_list.h"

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

}  // namespace bootcache
