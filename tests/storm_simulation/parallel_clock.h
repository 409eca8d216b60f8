#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "support/simulated_event_loop.h"

namespace bootcache {

// Conservative parallel discrete-event simulation. Each partition has its own SimulatedClock, and
// affects another only through callbacks that take at least the lookahead to arrive. All partitions
// can therefore run one window of that length concurrently. The order of each partition's callbacks
// does not depend on the number of threads.
class ParallelClock {
 public:
  class Partition {
   public:
    explicit Partition(ParallelClock& owner) : owner_(owner), index_(owner.partitions_.size()) {}

    // Call it from this partition. Precondition (asserted): `delay` is at least the lookahead,
    // unless `destination` is this partition.
    void send_callback(Partition& destination, Duration delay, Callback callback);

    SimulatedClock& get_clock() { return clock_; }
    SimulatedEventLoop& get_loop() { return loop_; }

   private:
    friend class ParallelClock;
    struct RemoteCall {
      std::pair<std::size_t, std::size_t> order_key;  // The source partition, then the inbox index.
      TimePoint due_time;
      Callback callback;
    };

    // Returns the earliest due time of its remaining calls and of those that it sent.
    TimePoint run_window();

    ParallelClock& owner_;
    std::size_t index_;
    TimePoint next_due_time_;
    // Indexed by the parity of the window in which the calls were sent.
    std::array<std::vector<RemoteCall>, 2> inboxes_;
    std::mutex inbox_mutex_;
    SimulatedClock clock_;
    SimulatedEventLoop loop_{clock_};
  };

  // Precondition: lookahead > 0s and thread_count > 0.
  ParallelClock(Duration lookahead, std::size_t thread_count)
      : lookahead_(lookahead), thread_count_(thread_count) {}

  // Precondition: advance_time has not been called.
  Partition& add_partition() { return partitions_.emplace_back(*this); }

  // Between calls, the calling thread may use every partition, and all have the same time.
  void advance_time(Duration duration);

 private:
  void release_window(TimePoint start_time);
  // Returns when the clock has reached end_time_.
  void run_batches();
  // Runs the current window for one batch of partitions.
  void run_batch(std::size_t batch_index);

  Duration lookahead_;
  std::size_t thread_count_;
  std::deque<Partition> partitions_;
  std::uint64_t window_number_ = 0;
  std::uint64_t first_window_number_ = 0;
  TimePoint window_end_;
  TimePoint end_time_;
  // Callers may have scheduled calls, or will read the time, so no partition can skip the window.
  bool runs_all_partitions_ = false;
  std::vector<TimePoint> batch_due_times_;
  // Batches are numbered consecutively across windows.
  std::atomic<std::uint64_t> released_batch_count_ = 0;
  std::atomic<std::uint64_t> claimed_batch_count_ = 0;
  std::atomic<std::uint64_t> finished_batch_count_ = 0;
  std::atomic<bool> is_finished_ = false;
  std::atomic<std::uint32_t> wake_up_count_ = 0;
};

}  // namespace bootcache
