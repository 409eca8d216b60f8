#pragma once

#include "array/array_layout.h"
#include "common/runtime.h"

namespace bootcache {

// Congestion control for one reader of the array; see journal/array-scheduling.md.
//
// Every reader maps the latency that it measures to a rate, with the same decreasing function:
// unlimited on an idle array, and below its FairShare from the target latency on. All readers see
// the same queue, so they converge on equal rates without coordination. The rate is enforced as a
// window of outstanding reads or, below one, by pacing.
class ReadWindow {
 public:
  struct Sample {
    TimePoint issue_time;
    TimePoint completion_time;
    bool has_backlog = false;  // Other reads are waiting for the window.
  };

  // Queueing delay is multiplied by `delay_weight`, so a greater weight yields to a smaller one.
  explicit ReadWindow(int delay_weight) : delay_weight_(delay_weight) {}

  void set_capacity(const ArrayCapacity& capacity) { capacity_ = capacity; }
  void add_sample(const Sample& sample, Random& random);

  // Call it when a read arrives at a reader that has none. Discards outdated measurements.
  void restart_after_idle(TimePoint now, Random& random);

  // Returns the limit on outstanding reads, at least 1.
  [[nodiscard]] std::size_t get_read_limit() const { return read_limit_; }

  // Returns the earliest time for the next read, or TimePoint::max() if the window is full.
  [[nodiscard]] TimePoint get_next_issue_time(std::size_t outstanding_count) const {
    return outstanding_count < read_limit_ ? next_issue_time_ : TimePoint::max();
  }

  // Returns the earliest time for a read that no desktop waits for.
  [[nodiscard]] TimePoint get_deferred_start_time() const { return deferred_start_time_; }

 private:
  // The samples of one round trip. Their minimum excludes network and CPU jitter, but not a
  // standing queue.
  struct Round {
    TimePoint start_time;
    Duration min_latency = Duration::max();
    Duration total_latency{};
    std::size_t sample_count = 0;
    bool has_backlog = false;
  };

  [[nodiscard]] double get_initial_size() const;
  [[nodiscard]] double compute_rate(Duration latency) const;
  void set_size(double size, Random& random);
  void finish_round(const Sample& sample, Random& random);

  int delay_weight_;
  ArrayCapacity capacity_;
  double size_ = 1;
  std::size_t read_limit_ = 1;
  TimePoint next_issue_time_;
  TimePoint deferred_start_time_;
  TimePoint last_sample_time_;
  Duration min_latency_ = Duration::max();
  Round round_;
  bool is_in_slow_start_ = true;
};

}  // namespace bootcache
