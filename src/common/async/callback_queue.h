#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <optional>

#include "common/async/event_loop.h"
#include "common/mutex.h"

namespace bootcache {

// An event loop's posted callbacks, and the lock that serializes them with its I/O handlers.
// Whichever thread holds the lock runs the callbacks before it unlocks.
//
// That need not be the loop's own thread. A thread that defers a callback to an idle queue locks
// the queue after its current callback, so one thread carries a request through several loops
// without waking theirs (journal/thread-handoff.md).
//
// Thread-safe. A thread holds the lock of at most one queue.
class CallbackQueue : public std::enable_shared_from_this<CallbackQueue> {
 public:
  // `wake_loop` makes the loop's thread call lock and unlock. It may run after the loop's
  // destruction. Another thread that has not been idle for `max_busy_time` leaves the callbacks to
  // the loop's thread, which bounds the delay to its own loop and restores parallelism under load.
  explicit CallbackQueue(Callback wake_loop, Duration max_busy_time = 500us)
      : wake_loop_(std::move(wake_loop)), max_busy_time_(max_busy_time) {}

  // See EventLoop.
  void post_callback(Callback callback);
  void defer_callback(Callback callback);
  void dispatch_callback(Callback callback);

  // BasicLockable.
  void lock();
  void unlock();

  // Returns whether the calling thread holds the lock, or the queue is disabled.
  [[nodiscard]] bool is_accessible();

  // A disabled queue keeps its callbacks, and starts none. It is initially disabled.
  void set_enabled(bool is_enabled);

  // Logs each later callback or I/O handler that takes `threshold`; see SlowCallbackReporter.
  void report_slow_callbacks(Duration threshold);

  // Destroys the callbacks, and those that their destructors post.
  void clear_callbacks();

 private:
  enum class Runner { kLoopThread, kOtherThread };
  class WakeUp;

  static void run_deferred_queues();
  void run_deferred_callbacks();
  void cancel_deferral();

  [[nodiscard]] bool needs_runner() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void request_wake_up(WakeUp& wake_up) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_callbacks_and_unlock(Runner runner, WakeUp& wake_up)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Callback wake_loop_;
  Duration max_busy_time_;
  Mutex mutex_;
  std::condition_variable unlocked_;
  std::deque<Callback> callbacks_ ABSL_GUARDED_BY(mutex_);
  std::optional<Duration> slow_threshold_ ABSL_GUARDED_BY(mutex_);
  int waiter_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_enabled_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_locked_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_wake_up_pending_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace bootcache
