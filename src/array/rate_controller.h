#pragma once

#include <array>

#include "array/array_layout.h"
#include "array/delay_estimator.h"
#include "array/lag_meter.h"
#include "common/async/runtime.h"
#include "common/token_bucket.h"

namespace bootcache {

// Decides how fast one reader may read the array; see journal/array-scheduling.md. A read is issued
// as soon as either of two limits allows it:
//
// - The guaranteed share is a token bucket at a little less than the reader's share of the rating.
//   The shares alone create no queue in the array. If there is a long one, another user needs the
//   capacity or the rating is wrong, and the share falls.
// - The window of outstanding reads borrows what the other readers leave. It grows while the
//   array's queue is short, and closes otherwise.
//
// Reads for idle time have neither. They only top the reader's other reads up to kIdleShare.
// Hashing gives all readers the same load, which makes that a limit on the whole array.
class RateController {
 public:
  enum class Class : std::uint8_t {
    kForeground,
    kWarmUp,  // It yields to kForeground, whose window it does not occupy.
    kIdle,    // It occupies no other class's window.
  };

  // Returns the limit on outstanding reads of Class::kIdle. That many use all idle time.
  static std::size_t get_idle_read_limit(const ArrayCapacity& capacity);

  explicit RateController(Runtime runtime) : loop_(runtime.loop), random_(runtime.random) {}

  void set_capacity(const ArrayCapacity& capacity);

  // Call it when a read of `read_class` arrives and no other is waiting.
  void begin_backlog(Class read_class);
  // Returns the earliest time for the next read, or TimePoint::max() until one ends. A read that no
  // desktop waits for `is_deferrable`; one that is not may precede it by a little.
  [[nodiscard]] TimePoint get_next_issue_time(Class read_class, bool is_deferrable) const;
  void begin_read(Class read_class);
  void end_read(Class read_class);
  // `has_backlog` is true if reads are waiting for the share or the window.
  void add_latency(Duration latency, bool has_backlog);

  // Returns true if the other reads have left no idle time for a while.
  [[nodiscard]] bool is_saturated() const;
  [[nodiscard]] double get_window_size() const { return window_size_; }
  [[nodiscard]] std::size_t get_outstanding_count(Class read_class) const {
    return outstanding_counts_[static_cast<std::size_t>(read_class)];
  }
  [[nodiscard]] std::size_t count_outstanding_reads() const;
  // Returns the part of the queueing delay that reduces the share.
  [[nodiscard]] Duration get_excess_delay() const;
  DelayEstimator& get_estimator() { return estimator_; }

 private:
  // Returns the number of reads in `duration` at the reader's share of the rating.
  [[nodiscard]] double count_fair_reads(Duration duration) const {
    return capacity_.get_fair_rate() * to_seconds(duration);
  }
  [[nodiscard]] double get_initial_window_size() const;
  [[nodiscard]] TimePoint get_next_idle_time(bool is_deferrable) const;
  double draw_fraction() { return std::uniform_real_distribution()(random_); }
  void update_window(bool has_backlog);
  void update_halving_count(bool has_backlog);
  void update_buckets();

  EventLoop& loop_;
  Random& random_;
  ArrayCapacity capacity_;
  DelayEstimator estimator_;
  LagMeter lag_meter_{loop_};
  std::array<std::size_t, 3> outstanding_counts_{};  // By Class.
  TokenBucket share_bucket_;  // Reads that the window allows leave no debt in it.
  TokenBucket idle_bucket_;   // Every read takes a token.
  double window_size_ = 1;
  TimePoint activity_time_;  // Of the last issue or sample.
  TimePoint foreground_issue_time_;
  TimePoint deferred_start_time_;
  // A delay that remained although the share had fallen, and is therefore no queue.
  Duration inherent_delay_{};
  double halving_count_ = 0;    // The integral term: how often the share has been halved.
  bool is_overloaded_ = false;  // At sample_time_.
  TimePoint sample_time_;
};

}  // namespace bootcache
