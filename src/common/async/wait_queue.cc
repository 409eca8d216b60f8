#include "common/async/wait_queue.h"

namespace bootcache {

void WaitQueue::add_waiter(Waiter& waiter, std::coroutine_handle<> handle,
                           std::optional<Duration> timeout) {
  loop_.assert_ownership();
  waiter.handle = handle;
  waiters_.push_back(waiter);
  if (!timeout) return;
  waiter.timeout_timer = loop_.start_timer(*timeout, [&waiter] {
    waiter.unlink();
    waiter.handle.resume();
  });
}

void WaitQueue::notify_all() {
  if (waiters_.empty()) return;
  loop_.assert_ownership();
  loop_.post_callback(
      [waiters = take_notified_waiters()]() mutable { resume_waiters(std::move(waiters)); });
}

void WaitQueue::resume_all() {
  loop_.assert_ownership();
  resume_waiters(take_notified_waiters());
}

// A waiter that is cancelled before it resumes removes itself from the returned list.
IntrusiveList<WaitQueue::Waiter> WaitQueue::take_notified_waiters() {
  for (Waiter& waiter : waiters_) waiter.is_notified = true;
  return std::exchange(waiters_, {});
}

void WaitQueue::resume_waiters(IntrusiveList<Waiter> waiters) {
  while (!waiters.empty()) {
    const std::coroutine_handle<> handle = waiters.front().handle;
    waiters.pop_front();
    handle.resume();
  }
}

}  // namespace bootcache
