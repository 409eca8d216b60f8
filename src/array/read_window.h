#pragma once

#include <optional>

#include "array/array_layout.h"
#include "common/runtime.h"

namespace bootcache {

// Congestion control for one reader of the array; see journal/array-scheduling.md.
//
// Every reader maps the latency that it measures to a rate, with the same decreasing function:
// unlimited on an idle array, about its share of the rated capacity at the target latency, and a
// small minimum far above it. All readers see the same queue, so they converge on equal rates
// without coordination. The rate is enforced as a window of outstanding reads or, below one, by
// pacing.
class ReadWindow {
 public:
  struct Sample {
    TimePoint issue_time;
    TimePoint completion_time;
    bool has_backlog = false;  // Other reads are waiting for the window.
  };

  // Queueing delay is multiplied by `delay_weight`, so a greater weight yields to a smaller one.
  explicit ReadWindow(int delay_weight) : delay_weight_(delay_weight) {}

  void set_capacity(const ArrayCapacity& capacity);
  void add_sample(const Sample& sample, Random& random);

  // Call it when a read arrives at a reader that has none. Discards outdated measurements.
  void restart_after_idle(TimePoint now, Random& random);

  // Returns the limit on outstanding reads, at least 1.
  [[nodiscard]] std::size_t get_read_limit() const { return read_limit_; }

  // Returns the earliest time for the next read. A deferrable read has no desktop waiting for it.
  [[nodiscard]] TimePoint get_next_issue_time(bool is_deferrable) const {
    return is_deferrable ? std::max(next_issue_time_, deferred_start_time_) : next_issue_time_;
  }

 private:
  // Consecutive samples. Their minimum excludes network and CPU jitter, but not a standing queue.
  struct Interval {
    TimePoint start_time;
    Duration min_latency = Duration::max();
    Duration total_latency{};
    std::size_t sample_count = 0;

    void add_latency(Duration latency);
  };

  [[nodiscard]] double get_fair_rate() const;
  [[nodiscard]] double get_initial_size() const;
  // Returns the latency that the rate function takes: weighted, and without slow_latency_.
  [[nodiscard]] Duration get_excess_latency(Duration latency) const;
  [[nodiscard]] double compute_rate(Duration excess_latency) const;
  void set_size(double size, Random& random);
  void detect_overload(Duration latency, TimePoint now);
  void finish_round(const Sample& sample, Random& random);

  int delay_weight_;
  ArrayCapacity capacity_;
  double size_ = 1;
  std::size_t read_limit_ = 1;
  TimePoint next_issue_time_;
  TimePoint deferred_start_time_;
  TimePoint last_sample_time_;
  Duration queueing_delay_{};
  Duration previous_queueing_delay_{};
  // The estimated latency of the idle array.
  Duration base_latency_ = Duration::max();
  // The same, if the array is known to exceed the latency limit even when idle; otherwise zero.
  Duration slow_latency_{};
  Interval round_;  // One round trip.
  bool round_has_backlog_ = false;
  std::optional<Interval> overload_;  // The rounds since latency last was within the limit.
};

}  // namespace bootcache
