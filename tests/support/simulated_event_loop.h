#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <queue>
#include <vector>

#include "common/async/event_loop.h"
#include "common/async/runtime.h"

namespace bootcache {

class SimulatedEventLoop;

// Virtual time, and the order of all callbacks of the loops that share it. Single-threaded and
// deterministic: callbacks run by due time, then in the order of scheduling.
class SimulatedClock {
 public:
  [[nodiscard]] TimePoint get_time() const { return time_; }
  // Returns when the next callback, possibly a cancelled one, is due, or TimePoint::max().
  [[nodiscard]] TimePoint get_next_due_time() const;

  // Runs every callback that becomes due within `duration`.
  void advance_time(Duration duration);

  // Runs callbacks until `is_done` returns true. Returns false if `timeout` elapses first.
  bool wait_until(Function<bool()> is_done, Duration timeout);

 private:
  friend class SimulatedEventLoop;

  struct LoopState;
  struct Call {
    std::weak_ptr<LoopState> loop;
    Callback callback;  // Null once it has started or has been cancelled.
  };
  struct LoopState {
    bool is_paused = false;
    std::vector<std::shared_ptr<Call>> deferred_calls;
  };
  struct Event {
    TimePoint due_time;
    std::uint64_t sequence_number;
    std::shared_ptr<Call> call;

    bool operator>(const Event& other) const {
      return std::tie(due_time, sequence_number) > std::tie(other.due_time, other.sequence_number);
    }
  };

  void schedule_call(Duration delay, std::shared_ptr<Call> call);
  // Returns false if no call is due by `deadline`.
  bool run_next_call(TimePoint deadline);

  // Nonzero, so that a default TimePoint is in the past as it is in production.
  TimePoint time_{24h};
  std::uint64_t next_sequence_number_ = 0;
  std::deque<std::shared_ptr<Call>> due_calls_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
};

// The EventLoop of one simulated process. Destroying it drops its callbacks, like a crash.
class SimulatedEventLoop final : public EventLoop {
 public:
  explicit SimulatedEventLoop(SimulatedClock& clock) : clock_(clock) {}

  [[nodiscard]] TimePoint get_time() const override { return clock_.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const override;
  void post_callback(Callback callback) override { post_delayed_callback(0s, std::move(callback)); }
  [[nodiscard]] Timer start_timer(Duration delay, Callback callback) override;

  void post_delayed_callback(Duration delay, Callback callback);

  // Like SIGSTOP and SIGCONT: while the loop is paused, its due callbacks are deferred.
  void set_paused(bool is_paused);

  // For run_until_complete. Runs all loops of the clock, and aborts after a simulated day.
  void run_until_stopped();
  void request_stop() { is_stop_requested_ = true; }

 private:
  class CancellableCall;

  std::shared_ptr<SimulatedClock::Call> schedule_call(Duration delay, Callback callback);

  SimulatedClock& clock_;
  std::shared_ptr<SimulatedClock::LoopState> state_ = std::make_shared<SimulatedClock::LoopState>();
  bool is_stop_requested_ = false;
};

// Runs each work item after a simulated latency. Destroying it drops the queued work.
class SimulatedExecutor final : public BlockingExecutor {
 public:
  SimulatedExecutor(SimulatedClock& clock, Random& random) : loop_(clock), random_(random) {}

  void submit_work(Callback work) override;

  // Each latency is uniform between 0.5 and 1.5 times `mean_latency`, so work is reordered.
  void set_latency(Duration mean_latency) { mean_latency_ = mean_latency; }
  // While the executor is stalled no work runs, as on a hung disk.
  void set_stalled(bool is_stalled) { loop_.set_paused(is_stalled); }

 private:
  SimulatedEventLoop loop_;
  Random& random_;
  Duration mean_latency_ = 100us;
};

// The injected dependencies of one simulated process. To crash the process, destroy its components
// and then this object, with no callback in between.
struct SimulatedProcess {
  explicit SimulatedProcess(SimulatedClock& clock, std::uint64_t seed = 1)
      : loop(clock), random(seed), executor(clock, random) {}

  Runtime get_runtime() { return {.loop = loop, .random = random, .metrics = metrics}; }

  SimulatedEventLoop loop;
  Random random;
  Metrics metrics;
  SimulatedExecutor executor;
};

}  // namespace bootcache
