#pragma once

#include "array/array_layout.h"
#include "common/runtime.h"

namespace bootcache {

// Finds one reader's share of the array's idle time; see journal/speculation.md.
//
// A leaky bucket that every read of this reader fills, and that drains at three quarters of its
// fair rate. Idle-time reads wait until it is empty, so they only top the other reads up to that
// rate. Hashing gives all readers the same load, which makes this a limit on the whole array. Other
// users of the array show only as latency, which lowers the rate.
class IdleWindow {
 public:
  // Returns the limit on outstanding idle-time reads. That many keep the window in use.
  static std::size_t get_read_limit(const ArrayCapacity& capacity);

  void set_capacity(const ArrayCapacity& capacity) { capacity_ = capacity; }
  void set_queueing_delay(Duration queueing_delay, Duration jitter, TimePoint now);
  // Call it for every read of any urgency.
  void charge_read(TimePoint now, Random& random);
  // Call it when a read that can wait finds no other waiting. One hint wakes many readers, whose
  // first reads would otherwise queue in the array in front of the boot's next miss.
  void randomize_phase(TimePoint now, Random& random);

  // Returns the earliest time for a read that can wait, or TimePoint::max() if the window is full.
  [[nodiscard]] TimePoint get_next_issue_time(std::size_t outstanding_count) const;
  // For a read that cannot wait. It may borrow a little time, and so precedes the waiting reads.
  [[nodiscard]] bool can_issue_at_once(std::size_t outstanding_count, TimePoint now) const;
  // Returns true if the other reads have left no idle time for a while.
  [[nodiscard]] bool is_saturated(TimePoint now) const;

 private:
  [[nodiscard]] double get_rate() const;
  [[nodiscard]] double get_level(TimePoint now) const;
  [[nodiscard]] double get_max_level() const;

  ArrayCapacity capacity_;
  double congestion_ = 0;
  // The least queueing delay of the previous period, and of the current one.
  Duration base_delay_{};
  Duration period_min_delay_{};
  TimePoint period_end_time_;
  double level_ = 0;  // In reads, at level_time_. A negative level allows a burst.
  TimePoint level_time_;
};

}  // namespace bootcache
