#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/async/callback_queue.h"
#include "common/async/event_loop.h"
#include "common/core_pinning.h"
#include "common/mutex.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace bootcache {

enum class ThreadPlacement : std::uint8_t {
  kAnyCore,
  kPinnedWhileBusy,  // See update_core_pinning. Not for the main thread.
};

// The production EventLoop. Socket code builds on get_io_context().
class AsioEventLoop final : public EventLoop {
 public:
  AsioEventLoop();
  ~AsioEventLoop() override;

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  void post_callback(Callback callback) override;
  void defer_callback(Callback callback) override;
  void dispatch_callback(Callback callback) override;
  void assert_ownership() const override;
  [[nodiscard]] Timer start_timer(Duration delay, Callback callback) override;

  boost::asio::io_context& get_io_context();

  // Every Asio completion handler holds this lock while it uses objects of the loop.
  [[nodiscard]] std::scoped_lock<CallbackQueue> lock_loop() { return std::scoped_lock(*queue_); }

  // Runs `call` on the loop's own thread without the lock, like an Asio handler. From a handler on
  // that thread, it usually runs next, before the descriptors are polled. Thread-safe.
  void post_unlocked_call(Callback call);

  void report_slow_callbacks(Duration threshold) { queue_->report_slow_callbacks(threshold); }

  // Runs callbacks on the calling thread until request_stop. It may be called again afterwards.
  void run_until_stopped(ThreadPlacement placement = ThreadPlacement::kAnyCore);

  // Runs callbacks on a new thread until stop_thread or destruction.
  void start_thread(const std::string& thread_name,
                    ThreadPlacement placement = ThreadPlacement::kAnyCore);
  void stop_thread();

  // Thread-safe. Pending callbacks stay queued.
  void request_stop();

 private:
  struct State;
  std::shared_ptr<CallbackQueue> queue_;
  std::unique_ptr<State> state_;
};

// Event loops for connections, one thread each. A thread starts when its loop is first selected,
// so an idle daemon has none. Thread-safe.
class EventLoopPool {
 public:
  EventLoopPool(std::string thread_name, std::size_t max_loop_count,
                ThreadPlacement placement = ThreadPlacement::kAnyCore);
  ~EventLoopPool();

  // Returns the loops in round-robin order.
  AsioEventLoop& select_loop();

  // Joins every thread. Call it before destroying the objects that belong to the loops.
  void stop_threads();

 private:
  std::string thread_name_;
  std::size_t max_loop_count_;
  ThreadPlacement placement_;
  Mutex mutex_;
  std::size_t selection_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::unique_ptr<AsioEventLoop>> loops_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace bootcache
