#include "common/async/asio_event_loop.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <system_error>
#include <thread>

#include "common/assert.h"
#include "common/async/readiness_watcher.h"
#include "common/async/timer_queue.h"
#include "common/log.h"
#include "common/thread_start.h"

namespace bootcache {
namespace {

namespace asio = boost::asio;

// A timer without a delay. Asio polls the descriptors before a handler that its own thread has
// posted, so a yield needs no kernel timer.
class YieldCall final : public EventLoop::ScheduledCall {
 public:
  YieldCall(AsioEventLoop& loop, Callback callback)
      : callback_(std::make_shared<Callback>(std::move(callback))) {
    // Asio cannot cancel a handler that is already queued, so the handler checks for expiry.
    asio::post(loop.get_io_context(), [&loop, weak_callback = std::weak_ptr(callback_)] {
      const auto lock = loop.lock_loop();
      if (const auto locked_callback = weak_callback.lock()) (*locked_callback)();
    });
  }

 private:
  std::shared_ptr<Callback> callback_;
};

// Runs all timers of a loop from one Asio timer, which stays armed when they are cancelled.
// Cancelling an Asio timer wakes the loop's thread (journal/wire-costs.md).
class SharedTimer {
 public:
  SharedTimer(AsioEventLoop& loop, asio::io_context& context) : loop_(loop), timer_(context) {}

  Timer start_timer(Duration delay, Callback callback) {
    const TimePoint now = loop_.get_time();
    Timer timer =
        queue_.add_timer(now + std::min(delay, TimePoint::max() - now), std::move(callback));
    arm_timer();
    return timer;
  }

 private:
  void arm_timer() {
    const TimePoint deadline = queue_.get_next_deadline().value_or(TimePoint::max());
    if (deadline >= armed_deadline_) return;
    armed_deadline_ = deadline;
    timer_.expires_at(deadline);
    timer_.async_wait([this](boost::system::error_code error) {
      if (!error) run_expired_timers();
    });
  }

  // The callbacks that one timer posts run before the next timer, which they may cancel.
  void run_expired_timers() {
    for (const TimePoint now = loop_.get_time();;) {
      const auto lock = loop_.lock_loop();
      if (queue_.run_expired_timer(now)) continue;
      armed_deadline_ = TimePoint::max();
      return arm_timer();
    }
  }

  AsioEventLoop& loop_;
  TimerQueue queue_;
  asio::steady_timer timer_;
  TimePoint armed_deadline_ = TimePoint::max();
};

// The loop whose handler this thread is running in run_until_stopped.
thread_local const AsioEventLoop* handling_loop = nullptr;

}  // namespace

struct AsioEventLoop::State {
  explicit State(AsioEventLoop& loop) : timer(loop, context) {}

  asio::io_context context{/*concurrency_hint=*/1};
  SharedTimer timer;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  std::thread thread;
  std::optional<ReadinessWatcher> wake_up_watcher;
  Callback next_call;  // Only run_until_stopped's thread uses it.
};

// The loop is woken through an eventfd, because asio::post wakes it while holding a mutex that it
// needs. The events are edge-triggered, so the counter is never read.
AsioEventLoop::AsioEventLoop() : state_(std::make_unique<State>(*this)) {
  const int event = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (event < 0) throw std::system_error(errno, std::system_category(), "eventfd");
  // The queue owns the descriptor, because a wake-up may outlast the loop.
  absl::Cleanup close_event = [event] { ::close(event); };
  queue_ = std::make_shared<CallbackQueue>(
      [event, close_event = std::move(close_event)] { ::eventfd_write(event, 1); });
  state_->wake_up_watcher.emplace(*this, event, [](Readiness) {});
  if (!state_->wake_up_watcher->is_registered())
    throw std::system_error(std::make_error_code(std::errc::not_enough_memory), "epoll_ctl");
}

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

void AsioEventLoop::dispatch_callback(Callback callback) {
  queue_->dispatch_callback(std::move(callback));
}

void AsioEventLoop::post_unlocked_call(Callback call) {
  if (handling_loop == this && !state_->next_call) {
    state_->next_call = std::move(call);
  } else {
    asio::post(state_->context, std::move(call));
  }
}

void AsioEventLoop::assert_ownership() const {
#ifndef NDEBUG
  BOOTCACHE_ASSERT(queue_->is_accessible());
#endif
}

Timer AsioEventLoop::start_timer(Duration delay, Callback callback) {
  assert_ownership();
  if (delay == Duration::zero()) return std::make_unique<YieldCall>(*this, std::move(callback));
  return state_->timer.start_timer(delay, std::move(callback));
}

asio::io_context& AsioEventLoop::get_io_context() { return state_->context; }

void AsioEventLoop::run_until_stopped(ThreadPlacement placement) {
  queue_->set_enabled(true);
  for (bool is_running = true; is_running;) {
    handling_loop = this;
    is_running = state_->context.run_one() > 0;
    handling_loop = nullptr;
    if (state_->next_call) std::exchange(state_->next_call, nullptr)();
    if (placement == ThreadPlacement::kPinnedWhileBusy) update_core_pinning(get_time());
  }
  queue_->set_enabled(false);
  // Another thread may still be inside a deferred callback.
  const auto lock = lock_loop();
  state_->context.restart();
}

void AsioEventLoop::start_thread(const std::string& thread_name, ThreadPlacement placement) {
  BOOTCACHE_ASSERT(!state_->thread.joinable());
  state_->thread = start_required_thread([this, placement] { run_until_stopped(placement); });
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

EventLoopPool::EventLoopPool(std::string thread_name, std::size_t max_loop_count,
                             ThreadPlacement placement)
    : thread_name_(std::move(thread_name)), max_loop_count_(max_loop_count), placement_(placement) {
  BOOTCACHE_ASSERT(max_loop_count > 0);
  // Its descriptors exist from the start, so select_loop always has a loop to return.
  loops_.push_back(std::make_unique<AsioEventLoop>());
}

EventLoopPool::~EventLoopPool() { stop_threads(); }

AsioEventLoop& EventLoopPool::select_loop() {
  const MutexLock lock(mutex_);
  if (selection_count_ == 0 && !is_stopped_) loops_.front()->start_thread(thread_name_, placement_);
  const std::size_t index = selection_count_++ % max_loop_count_;
  if (index < loops_.size()) return *loops_[index];
  try {
    auto loop = std::make_unique<AsioEventLoop>();
    if (!is_stopped_) loop->start_thread(thread_name_, placement_);
    return *loops_.emplace_back(std::move(loop));
  } catch (const std::runtime_error& error) {
    // The process is at its limit of descriptors or threads.
    log_warning("event_loop_not_started", "name={} error=\"{}\"", thread_name_, error.what());
    return *loops_[index % loops_.size()];
  }
}

void EventLoopPool::stop_threads() {
  // A thread may be inside select_loop, so the threads are joined without the lock.
  std::vector<AsioEventLoop*> started_loops;
  {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
    for (const auto& loop : loops_) started_loops.push_back(loop.get());
  }
  for (AsioEventLoop* loop : started_loops) loop->stop_thread();
}

}  // namespace bootcache
