#pragma once

#include <memory>

#include "common/async/future.h"

namespace bootcache {

// Limits how many tasks of one loop hold a lock, across their suspensions:
//
//   const AsyncMutex::Lock lock = co_await mutex.acquire_lock();
class AsyncSemaphore {
  struct Releaser {
    void operator()(AsyncSemaphore* semaphore) const {
      ++semaphore->free_count_;
      semaphore->releases_.notify_all();
    }
  };

 public:
  using Lock = std::unique_ptr<AsyncSemaphore, Releaser>;

  explicit AsyncSemaphore(EventLoop& loop, std::size_t max_lock_count = 1)
      : free_count_(max_lock_count), releases_(loop) {}

  Task<Lock> acquire_lock() {
    while (free_count_ == 0) co_await releases_.wait_for_notification();
    --free_count_;
    co_return Lock(this);
  }

 private:
  std::size_t free_count_;
  WaitQueue releases_;
};

using AsyncMutex = AsyncSemaphore;

}  // namespace bootcache
