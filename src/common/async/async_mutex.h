#pragma once

#include <memory>

#include "common/async/future.h"

namespace bootcache {

// Mutual exclusion between tasks of one loop, across their suspensions:
//
//   const AsyncMutex::Lock lock = co_await mutex.acquire_lock();
class AsyncMutex {
  struct Releaser {
    void operator()(AsyncMutex* mutex) const {
      mutex->is_locked_ = false;
      mutex->releases_.notify_all();
    }
  };

 public:
  using Lock = std::unique_ptr<AsyncMutex, Releaser>;

  explicit AsyncMutex(EventLoop& loop) : releases_(loop) {}

  Task<Lock> acquire_lock() {
    while (is_locked_) co_await releases_.wait_for_notification();
    is_locked_ = true;
    co_return Lock(this);
  }

 private:
  bool is_locked_ = false;
  WaitQueue releases_;
};

}  // namespace bootcache
