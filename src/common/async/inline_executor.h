#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <thread>

#include "common/async/event_loop.h"
#include "common/mutex.h"

namespace bootcache {

// Executors for calls that take microseconds but can block, such as a write to the page cache. A
// hand-off to another thread costs several times as much as such a call (journal/overlay.md), so it
// runs on the loop's own thread. A watchdog checks every 10 ms. If a call has taken over 1 ms and
// its thread is blocked, a substitute thread runs the loop until the call returns, and that loop's
// calls go to `fallback` for the next 500 ms.
//
// Thread-safe. Destroy it after the loops' threads have stopped.
class InlineExecutors {
 public:
  explicit InlineExecutors(BlockingExecutor& fallback);
  ~InlineExecutors();

  // Returns `fallback` unless `loop` is an AsioEventLoop.
  BlockingExecutor& get_executor(EventLoop& loop);

 private:
  class LoopExecutor;

  void wake_watchdog();
  void run_watchdog(const std::stop_token& stop_token);
  // Returns whether any executor needs further checks.
  bool check_executors();

  BlockingExecutor& fallback_;
  Mutex mutex_;
  std::map<EventLoop*, std::unique_ptr<LoopExecutor>> executors_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> is_watchdog_idle_ = false;
  std::jthread watchdog_;
};

}  // namespace bootcache
