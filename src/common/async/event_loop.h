#pragma once

#include <memory>

#include "common/function.h"
#include "common/units.h"

namespace bootcache {

// A clock and a sequence of callbacks that never run concurrently, though not always on one thread.
// Production uses AsioEventLoop; tests use a simulated loop with virtual time. Logic reads the time
// only from here.
//
// Unless its comment says otherwise, an object belongs to one loop and is not thread-safe. A task
// may resume on another thread, so it must not keep a locked std::mutex, errno or any other
// per-thread state across a suspension.
class EventLoop {
 public:
  // A scheduled callback. Destroying it, on the loop or from the callback itself, cancels the call.
  class ScheduledCall {
   public:
    virtual ~ScheduledCall() = default;
  };

  virtual ~EventLoop() = default;

  // Thread-safe.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;

  // Runs `callback` on this loop, never inline, in the order of posting. Thread-safe.
  virtual void post_callback(Callback callback) = 0;

  // Like post_callback, for the next step of a request that the caller has finished with. If this
  // loop is idle, the calling thread may run it after its current callback, which saves a wake-up.
  // That thread also runs the callbacks that are posted meanwhile, so a slow one delays its loop
  // too. Do not use it for slow work, or for work that should run in parallel with the caller's
  // loop.
  virtual void defer_callback(Callback callback) { post_callback(std::move(callback)); }

  // Like defer_callback, from a thread that is in no loop's callback, such as a BlockingExecutor's.
  // If this loop is idle, `callback` may run inside this call, so the caller must hold no mutex.
  virtual void dispatch_callback(Callback callback) { post_callback(std::move(callback)); }

  // In a debug build, aborts if the loop is running and the caller is not one of its callbacks.
  // Timers, wait queues and futures call it, so it covers every task that waits.
  virtual void assert_ownership() const {}

  // Runs `callback` on this loop after `delay`, unless the result has been destroyed.
  [[nodiscard]] virtual std::unique_ptr<ScheduledCall> start_timer(Duration delay,
                                                                   Callback callback) = 0;
};

using Timer = std::unique_ptr<EventLoop::ScheduledCall>;

// Runs calls that can block, such as file I/O, away from the event loops. Production uses
// ThreadPool.
class BlockingExecutor {
 public:
  virtual ~BlockingExecutor() = default;

  // Thread-safe. Work items may run concurrently and in any order.
  virtual void submit_work(Callback work) = 0;

  // Like submit_work, and then runs the callback that `work` returns on `loop`.
  virtual void submit_work_with_completion(EventLoop& loop, Function<Callback()> work) {
    submit_work([&loop, work = std::move(work)]() mutable { loop.post_callback(work()); });
  }
};

}  // namespace bootcache
