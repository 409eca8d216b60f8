#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "common/async/event_loop.h"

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
  // `wake_loop` makes the loop's thread call lock and unlock. It is called only while the queue is
  // enabled. Another thread that has not been idle for `max_busy_time` leaves the callbacks to the
  // loop's thread, which bounds the delay to its own loop and restores parallelism under load.
  explicit CallbackQueue(Callback wake_loop, Duration max_busy_time = 500us)
      : wake_loop_(std::move(wake_loop)), max_busy_time_(max_busy_time) {}

  // See EventLoop.
  void post_callback(Callback callback);
  void defer_callback(Callback callback);

  // BasicLockable.
  void lock();
  void unlock();

  // A disabled queue keeps its callbacks, and starts none. It is initially disabled.
  void set_enabled(bool is_enabled);

  // Destroys the callbacks, and those that their destructors post.
  void clear_callbacks();

 private:
  enum class Runner { kLoopThread, kOtherThread };

  void run_deferred_callbacks();
  void cancel_deferral();

  // These require mutex_.
  [[nodiscard]] bool needs_runner() const;
  void request_wake_up();
  void run_callbacks_and_unlock(std::unique_lock<std::mutex>& mutex_lock, Runner runner);

  Callback wake_loop_;
  Duration max_busy_time_;
  std::mutex mutex_;
  std::condition_variable unlocked_;
  std::deque<Callback> callbacks_;
  int waiter_count_ = 0;
  bool is_enabled_ = false;
  bool is_locked_ = false;
  bool is_wake_up_pending_ = false;
};

}  // namespace bootcache
