#include "array/idle_window.h"

#include <cmath>

#include "array/congestion.h"

namespace bootcache {
namespace {

// Of the fair rate. With 5% for other users, the array stays within 80% of its rating.
constexpr double kMaxIdleShare = 0.75;
// While the array has a queue, a few reads still measure its latency.
constexpr double kMinIdleShare = 0.02;
// A small delay that never ends is a slower path, or follows hits in the array's own cache.
constexpr Duration kBaseDelayPeriod = 30s;
constexpr Duration kMaxBaseDelay = 8ms;

// Each limit is a duration at the reader's rate, with a minimum for sites of many readers.
constexpr Duration kIdleBurstDuration = 2ms;  // Covers late timers.
constexpr Duration kBorrowedDuration = 4ms;
constexpr double kMinBorrowedReadCount = 2;
constexpr Duration kOutstandingDuration = 12ms;
constexpr std::size_t kMinIdleReadLimit = 3;
constexpr std::size_t kMaxIdleReadLimit = 64;
// On a saturated array, the gaps between randomly arriving reads must not empty the bucket.
constexpr Duration kMaxLevelDuration = 100ms;
constexpr double kMinMaxLevel = 16;

}  // namespace

std::size_t IdleWindow::get_read_limit(const ArrayCapacity& capacity) {
  return std::min<double>(kMinIdleReadLimit + kMaxIdleShare * capacity.get_fair_rate() *
                                                  to_seconds(kOutstandingDuration),
                          kMaxIdleReadLimit);
}

void IdleWindow::set_queueing_delay(Duration queueing_delay, Duration jitter, TimePoint now) {
  level_ = get_level(now);
  level_time_ = now;
  if (now >= period_end_time_) {
    base_delay_ = std::min(std::exchange(period_min_delay_, queueing_delay), kMaxBaseDelay);
    period_end_time_ = now + kBaseDelayPeriod;
  }
  period_min_delay_ = std::min(period_min_delay_, queueing_delay);
  base_delay_ = std::min(base_delay_, queueing_delay);
  congestion_ = std::min(compute_congestion(queueing_delay - base_delay_, jitter), 1.0);
}

void IdleWindow::charge_read(TimePoint now, Random& random) {
  // A random cost keeps the readers out of phase.
  level_ =
      std::min(get_level(now) + std::uniform_real_distribution(0.5, 1.5)(random), get_max_level());
  level_time_ = now;
}

void IdleWindow::randomize_phase(TimePoint now, Random& random) {
  level_ = std::max(get_level(now), std::uniform_real_distribution()(random) -
                                        get_rate() * to_seconds(kIdleBurstDuration));
  level_time_ = now;
}

TimePoint IdleWindow::get_next_issue_time(std::size_t outstanding_count) const {
  if (outstanding_count >= get_read_limit(capacity_)) return TimePoint::max();
  return level_time_ + from_seconds(level_ / get_rate());
}

bool IdleWindow::can_issue_at_once(std::size_t outstanding_count, TimePoint now) const {
  const double borrowed_count = std::max(get_rate() * to_seconds(kBorrowedDuration),
                                         kMinBorrowedReadCount * (1 - congestion_));
  return get_level(now) <= borrowed_count &&
         outstanding_count < get_read_limit(capacity_) + borrowed_count;
}

bool IdleWindow::is_saturated(TimePoint now) const { return get_level(now) > get_max_level() / 2; }

double IdleWindow::get_rate() const {
  return capacity_.get_fair_rate() * std::lerp(kMaxIdleShare, kMinIdleShare, congestion_);
}

double IdleWindow::get_level(TimePoint now) const {
  return std::max(level_ - get_rate() * to_seconds(now - level_time_),
                  -get_rate() * to_seconds(kIdleBurstDuration));
}

double IdleWindow::get_max_level() const {
  return std::max(kMaxIdleShare * capacity_.get_fair_rate() * to_seconds(kMaxLevelDuration),
                  kMinMaxLevel);
}

}  // namespace bootcache
