#include "support/simulated_event_loop.h"

#include "common/assert.h"

namespace bootcache {

TimePoint SimulatedClock::get_next_due_time() const {
  if (!due_calls_.empty()) return time_;
  return events_.empty() ? TimePoint::max() : events_.top().due_time;
}

void SimulatedClock::advance_time(Duration duration) {
  wait_until([] { return false; }, duration);
}

bool SimulatedClock::wait_until(Function<bool()> is_done, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  while (!is_done()) {
    if (!run_next_call(deadline)) {
      time_ = deadline;
      return false;
    }
  }
  return true;
}

void SimulatedClock::schedule_call(Duration delay, std::shared_ptr<Call> call) {
  if (delay <= 0s) {
    due_calls_.push_back(std::move(call));
  } else {
    events_.push({time_ + delay, next_sequence_number_++, std::move(call)});
  }
}

bool SimulatedClock::run_next_call(TimePoint deadline) {
  if (due_calls_.empty()) {
    if (events_.empty() || events_.top().due_time > deadline) return false;
    time_ = events_.top().due_time;
    for (; !events_.empty() && events_.top().due_time == time_; events_.pop()) {
      due_calls_.push_back(events_.top().call);
    }
  }
  std::shared_ptr<Call> call = std::move(due_calls_.front());
  due_calls_.pop_front();
  const std::shared_ptr<LoopState> loop = call->loop.lock();
  if (!loop || !call->callback) return true;
  if (loop->is_paused) {
    loop->deferred_calls.push_back(std::move(call));
  } else {
    Callback callback = std::exchange(call->callback, nullptr);
    callback();
  }
  return true;
}

class SimulatedEventLoop::CancellableCall final : public ScheduledCall {
 public:
  explicit CancellableCall(std::shared_ptr<SimulatedClock::Call> call) : call_(std::move(call)) {}
  ~CancellableCall() override { call_->callback = nullptr; }

 private:
  std::shared_ptr<SimulatedClock::Call> call_;
};

WallTime SimulatedEventLoop::get_wall_time() const {
  constexpr std::chrono::sys_days kEpoch = std::chrono::January / 1 / 2027;
  return kEpoch + get_time().time_since_epoch();
}

Timer SimulatedEventLoop::start_timer(Duration delay, Callback callback) {
  return std::make_unique<CancellableCall>(schedule_call(delay, std::move(callback)));
}

void SimulatedEventLoop::post_delayed_callback(Duration delay, Callback callback) {
  schedule_call(delay, std::move(callback));
}

std::shared_ptr<SimulatedClock::Call> SimulatedEventLoop::schedule_call(Duration delay,
                                                                        Callback callback) {
  auto call = std::make_shared<SimulatedClock::Call>(state_, std::move(callback));
  clock_.schedule_call(delay, call);
  return call;
}

void SimulatedEventLoop::set_paused(bool is_paused) {
  state_->is_paused = is_paused;
  if (is_paused) return;
  // Deferred calls are older than every due call, so they go first to keep the order of posting.
  clock_.due_calls_.insert(clock_.due_calls_.begin(), state_->deferred_calls.begin(),
                           state_->deferred_calls.end());
  state_->deferred_calls.clear();
}

void SimulatedEventLoop::run_until_stopped() {
  const bool stopped_before_timeout = clock_.wait_until([this] { return is_stop_requested_; }, 24h);
  BOOTCACHE_ASSERT(stopped_before_timeout);
  is_stop_requested_ = false;
}

void SimulatedExecutor::submit_work(Callback work) {
  const double factor = std::uniform_real_distribution(0.5, 1.5)(random_);
  loop_.post_delayed_callback(from_seconds(factor * to_seconds(mean_latency_)), std::move(work));
}

}  // namespace bootcache
