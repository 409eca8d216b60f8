#pragma once

#include <algorithm>

#include "cache/disk_timeout_timer.h"

namespace bootcache {

// Detects a disk that hangs or is too slow to be worth reading. It measures the completion rate
// instead of the latency, so that a long queue on a working disk does not send reads to the array.
//
// It is a leaky bucket: time with reads outstanding fills it, and each completed read drains a
// fixed allowance. Idle time drains it slowly, so a slow disk is probed for about a tenth of the
// time.
//
// A task that waits for a read must call is_slow() every kDiskCheckInterval. A longer interval
// between calls is a pause of this process, and does not fill the bucket.
class DiskReadMonitor {
 public:
  explicit DiskReadMonitor(EventLoop& loop) : loop_(loop), update_time_(loop.get_time()) {}

  void record_start() {
    update_level();
    ++outstanding_count_;
  }

  void record_completion() {
    update_level();
    --outstanding_count_;
    level_ -= std::min(level_, kAllowancePerRead);
  }

  [[nodiscard]] bool is_slow() {
    update_level();
    return level_ > kSlowLevel;
  }

  // A disk that stays slow completes its probes with a level near kSlowLevel.
  [[nodiscard]] bool has_recovered() const { return level_ < kSlowLevel / 2; }

  [[nodiscard]] std::size_t get_outstanding_count() const { return outstanding_count_; }

 private:
  static constexpr Duration kAllowancePerRead = 50ms;
  static constexpr Duration kSlowLevel = 2s;
  static constexpr Duration kMaxLevel = 2500ms;
  static_assert(kDiskCheckInterval < kSlowLevel && kSlowLevel < kMaxLevel);
  static constexpr int kIdleDrainDivisor = 10;

  void update_level() {
    const TimePoint time = loop_.get_time();
    const Duration elapsed = time - std::exchange(update_time_, time);
    level_ += outstanding_count_ > 0 ? std::min(elapsed, kDiskCheckInterval)
                                     : -elapsed / kIdleDrainDivisor;
    level_ = std::clamp(level_, Duration::zero(), kMaxLevel);
  }

  EventLoop& loop_;
  TimePoint update_time_;
  Duration level_{};
  std::size_t outstanding_count_ = 0;
};

}  // namespace bootcache
