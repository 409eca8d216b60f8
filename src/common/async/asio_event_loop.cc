#include "common/async/asio_event_loop.h"

#include <pthread.h>
#include <sched.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>
#include <thread>

#include "common/assert.h"
#include "common/os/time_slice.h"

namespace bootcache {
namespace {

namespace asio = boost::asio;

class AsioScheduledCall final : public EventLoop::ScheduledCall {
 public:
  AsioScheduledCall(AsioEventLoop& loop, Duration delay, Callback callback)
      : callback_(std::make_shared<Callback>(std::move(callback))) {
    // Asio cannot cancel a handler that is already queued, so the handler checks for expiry.
    auto handler = [&loop, weak_callback = std::weak_ptr(callback_)](auto... /*error*/) {
      const auto lock = loop.lock_loop();
      if (const auto locked_callback = weak_callback.lock()) (*locked_callback)();
    };
    // Asio polls the descriptors before a handler that its own thread has posted, so a yield needs
    // no kernel timer.
    if (delay == Duration::zero()) {
      asio::post(loop.get_io_context(), std::move(handler));
    } else {
      timer_.emplace(loop.get_io_context(), delay).async_wait(std::move(handler));
    }
  }

 private:
  std::optional<asio::steady_timer> timer_;
  std::shared_ptr<Callback> callback_;
};

}  // namespace

struct AsioEventLoop::State {
  asio::io_context context{/*concurrency_hint=*/1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  std::thread thread;
};

AsioEventLoop::AsioEventLoop()
    : queue_(std::make_shared<CallbackQueue>(
          [this] { asio::post(state_->context, [this] { const auto lock = lock_loop(); }); })),
      state_(std::make_unique<State>()) {}

AsioEventLoop::~AsioEventLoop() {
  stop_thread();
  queue_->clear_callbacks();
}

TimePoint AsioEventLoop::get_time() const { return std::chrono::steady_clock::now(); }

WallTime AsioEventLoop::get_wall_time() const { return std::chrono::system_clock::now(); }

void AsioEventLoop::post_callback(Callback callback) { queue_->post_callback(std::move(callback)); }

void AsioEventLoop::defer_callback(Callback callback) {
  queue_->defer_callback(std::move(callback));
}

Timer AsioEventLoop::start_timer(Duration delay, Callback callback) {
  return std::make_unique<AsioScheduledCall>(*this, delay, std::move(callback));
}

asio::io_context& AsioEventLoop::get_io_context() { return state_->context; }

void AsioEventLoop::run_until_stopped() {
  queue_->set_enabled(true);
  state_->context.run();
  queue_->set_enabled(false);
  // Another thread may still be inside a deferred callback.
  const auto lock = lock_loop();
  state_->context.restart();
}

void AsioEventLoop::start_thread(const std::string& thread_name) {
  BOOTCACHE_ASSERT(!state_->thread.joinable());
  state_->thread = std::thread([this] { run_until_stopped(); });
  ::pthread_setname_np(state_->thread.native_handle(), thread_name.c_str());
}

void AsioEventLoop::stop_thread() {
  if (!state_->thread.joinable()) return;
  request_stop();
  state_->thread.join();
}

void AsioEventLoop::request_stop() {
  queue_->set_enabled(false);
  state_->context.stop();
}

EventLoopPool::EventLoopPool(std::string thread_name, std::size_t max_loop_count)
    : thread_name_(std::move(thread_name)), max_loop_count_(max_loop_count) {
  BOOTCACHE_ASSERT(max_loop_count > 0);
}

EventLoopPool::~EventLoopPool() { stop_threads(); }

AsioEventLoop& EventLoopPool::select_loop() {
  const std::scoped_lock lock(mutex_);
  const std::size_t index = selection_count_++ % max_loop_count_;
  if (index == loops_.size()) {
    loops_.push_back(std::make_unique<AsioEventLoop>());
    // A callback that is posted before start_thread always runs on the new thread.
    loops_.back()->post_callback(request_short_time_slice);
    if (!is_stopped_) loops_.back()->start_thread(thread_name_);
  }
  return *loops_[index];
}

void EventLoopPool::stop_threads() {
  // A thread may be inside select_loop, so the threads are joined without the lock.
  std::vector<AsioEventLoop*> started_loops;
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    for (const auto& loop : loops_) started_loops.push_back(loop.get());
  }
  for (AsioEventLoop* loop : started_loops) loop->stop_thread();
}

std::size_t get_core_count() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
  return std::max(1U, std::thread::hardware_concurrency());
}

}  // namespace bootcache
