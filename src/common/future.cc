#include "common/future.h"

namespace bootcache {

void WaitQueue::add_waiter(Waiter& waiter, std::coroutine_handle<> handle,
                           std::optional<Duration> timeout) {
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
  for (Waiter& waiter : waiters_) waiter.is_notified = true;
  // A waiter that is cancelled before the callback runs removes itself from the moved list.
  loop_.post_callback([waiters = std::exchange(waiters_, {})]() mutable {
    while (!waiters.empty()) {
      const std::coroutine_handle<> handle = waiters.front().handle;
      waiters.pop_front();
      handle.resume();
    }
  });
}

}  // namespace bootcache
