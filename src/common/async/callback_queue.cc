#include "common/async/callback_queue.h"

#include <optional>
#include <utility>

#include "common/assert.h"
#include "common/async/slow_callback_reporter.h"

namespace bootcache {
namespace {

// After this many callbacks, the loop polls its descriptors.
constexpr int kMaxCallbacksPerLock = 64;
// A thread that holds no lock for this long has been idle.
constexpr Duration kMinIdleInterval = 10us;

struct ThreadState {
  [[nodiscard]] Duration get_busy_time() const {
    return std::chrono::steady_clock::now() - busy_start_time;
  }

  CallbackQueue* locked_queue = nullptr;
  std::shared_ptr<CallbackQueue> deferred_queue;
  TimePoint busy_start_time;
  TimePoint unlock_time;
  std::optional<SlowCallbackReporter> reporter;
};

ThreadState& get_thread_state() {
  thread_local ThreadState state;
  return state;
}

}  // namespace

// Wakes threads in its destructor, so declare it before the MutexLock. A woken thread often
// preempts its waker, and would then block on the mutex (journal/miss-costs.md).
class CallbackQueue::WakeUp {
 public:
  ~WakeUp() {
    if (waiter_queue) waiter_queue->unlocked_.notify_one();
    if (loop_queue) loop_queue->wake_loop_();
  }

  // Once the mutex is released, another thread may destroy the loop.
  std::shared_ptr<CallbackQueue> waiter_queue;
  std::shared_ptr<CallbackQueue> loop_queue;
};

void CallbackQueue::post_callback(Callback callback) {
  WakeUp wake_up;
  const MutexLock mutex_lock(mutex_);
  callbacks_.push_back(std::move(callback));
  request_wake_up(wake_up);
}

void CallbackQueue::defer_callback(Callback callback) {
  ThreadState& thread = get_thread_state();
  if (thread.locked_queue == nullptr || thread.locked_queue == this) {
    return post_callback(std::move(callback));
  }
  // The callback may destroy the loop, so the reference is taken first.
  const auto previous_queue = std::exchange(thread.deferred_queue, shared_from_this());
  if (previous_queue && previous_queue.get() != this) previous_queue->cancel_deferral();
  const MutexLock mutex_lock(mutex_);
  callbacks_.push_back(std::move(callback));
}

void CallbackQueue::dispatch_callback(Callback callback) {
  ThreadState& thread = get_thread_state();
  BOOTCACHE_ASSERT(thread.locked_queue == nullptr);
  thread.busy_start_time = std::chrono::steady_clock::now();
  thread.deferred_queue = shared_from_this();
  {
    const MutexLock mutex_lock(mutex_);
    callbacks_.push_back(std::move(callback));
  }
  run_deferred_queues();
}

void CallbackQueue::lock() {
  ThreadState& thread = get_thread_state();
  BOOTCACHE_ASSERT(thread.locked_queue == nullptr);
  thread.locked_queue = this;
  const TimePoint now = std::chrono::steady_clock::now();
  if (now - thread.unlock_time >= kMinIdleInterval) thread.busy_start_time = now;

  MutexLock mutex_lock(mutex_);
  ++waiter_count_;
  while (is_locked_) unlocked_.wait(mutex_lock);
  --waiter_count_;
  is_locked_ = true;
  is_wake_up_pending_ = false;
  if (slow_threshold_) thread.reporter.emplace(*slow_threshold_);
}

void CallbackQueue::unlock() {
  ThreadState& thread = get_thread_state();
  thread.reporter.reset();
  {
    WakeUp wake_up;
    const MutexLock mutex_lock(mutex_);
    run_callbacks_and_unlock(Runner::kLoopThread, wake_up);
  }
  run_deferred_queues();
  thread.unlock_time = std::chrono::steady_clock::now();
}

void CallbackQueue::run_deferred_queues() {
  while (const auto queue = std::exchange(get_thread_state().deferred_queue, nullptr)) {
    queue->run_deferred_callbacks();
  }
}

bool CallbackQueue::is_accessible() {
  if (get_thread_state().locked_queue == this) return true;
  const MutexLock mutex_lock(mutex_);
  return !is_enabled_;
}

void CallbackQueue::set_enabled(bool is_enabled) {
  WakeUp wake_up;
  const MutexLock mutex_lock(mutex_);
  is_enabled_ = is_enabled;
  request_wake_up(wake_up);
}

void CallbackQueue::report_slow_callbacks(Duration threshold) {
  const MutexLock mutex_lock(mutex_);
  slow_threshold_ = threshold;
}

void CallbackQueue::clear_callbacks() {
  while (true) {
    std::deque<Callback> callbacks;  // Destroyed after the mutex is released.
    const MutexLock mutex_lock(mutex_);
    if (callbacks_.empty()) return;
    callbacks.swap(callbacks_);
  }
}

void CallbackQueue::run_deferred_callbacks() {
  WakeUp wake_up;
  const MutexLock mutex_lock(mutex_);
  if (!needs_runner()) return;
  is_locked_ = true;
  get_thread_state().locked_queue = this;
  run_callbacks_and_unlock(Runner::kOtherThread, wake_up);
}

void CallbackQueue::cancel_deferral() {
  WakeUp wake_up;
  const MutexLock mutex_lock(mutex_);
  request_wake_up(wake_up);
}

bool CallbackQueue::needs_runner() const {
  return is_enabled_ && !callbacks_.empty() && !is_locked_ && waiter_count_ == 0 &&
         !is_wake_up_pending_;
}

void CallbackQueue::request_wake_up(WakeUp& wake_up) {
  if (!needs_runner()) return;
  is_wake_up_pending_ = true;
  wake_up.loop_queue = shared_from_this();
}

void CallbackQueue::run_callbacks_and_unlock(Runner runner, WakeUp& wake_up) {
  ThreadState& thread = get_thread_state();
  for (int count = 0; count < kMaxCallbacksPerLock && is_enabled_ && !callbacks_.empty(); ++count) {
    if (runner == Runner::kOtherThread &&
        (waiter_count_ > 0 || thread.get_busy_time() >= max_busy_time_))
      break;
    Callback callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    if (slow_threshold_) thread.reporter.emplace(*slow_threshold_);
    mutex_.unlock();
    callback();
    callback = nullptr;
    thread.reporter.reset();
    mutex_.lock();
  }
  thread.locked_queue = nullptr;
  is_locked_ = false;
  if (waiter_count_ > 0) wake_up.waiter_queue = shared_from_this();
  request_wake_up(wake_up);
}

}  // namespace bootcache
