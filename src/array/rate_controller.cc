#include "array/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace bootcache {
namespace {

// Shares are fractions of the rating divided by the number of readers.
constexpr double kGuaranteedShare = 0.92;
constexpr double kMinShare = 0.1;
// The share halves for each kShareHalvingDelay above kShareTargetDelay. It also keeps halving while
// the delay exceeds that target, and doubles at least every second otherwise.
constexpr Duration kShareTargetDelay = 8ms;
constexpr Duration kShareHalvingDelay = 25ms;
constexpr double kHalvingsPerSecond = 3;
constexpr double kMaxDoublingsPerSecond = 1.25;
constexpr double kMaxHalvingCount = 7;
// Above this fair rate, samples are frequent enough for a steeper response without oscillation, and
// three of those constants approach the following values.
constexpr double kMinFastReadsPerSecond = 100;
constexpr Duration kFastShareTargetDelay = 12ms;
constexpr Duration kFastShareHalvingDelay = 2ms;
constexpr double kFastMaxHalvingCount = 3;  // Only if no recent latency was lower.
// At a share of 1: the bucket's least capacity, and the limit on outstanding reads.
constexpr Duration kMinBurstDuration = 10ms;
constexpr Duration kMaxOutstandingDuration = 200ms;

constexpr Duration kWindowTargetDelay = 5ms;
constexpr double kWindowGain = 0.45;  // Reads per sample.
// The initial windows of all readers together take the array this long.
constexpr Duration kInitialWindowDuration = 14ms;
constexpr Duration kWindowLifetime = 100ms;
constexpr double kUnusedWindowDecrement = 0.1;
// A smaller window gets few samples, so one may close it.
constexpr double kSmallWindowSize = 2;
constexpr double kMaxSlowReaderShare = 4;

// For this long after a foreground read, warm-up has only idle time.
constexpr Duration kWarmUpYieldDuration = 1s;
constexpr double kIdleShare = 0.75;
// After a large and lasting rise of the latency, which is either a slower array or another user's
// standing queue. In a queue, these reads raise the latency further, and then yield.
constexpr double kUncertainIdleShare = 0.25;
constexpr double kMinIdleShare = 0.02;
constexpr Duration kIdleBurstDuration = 3ms;
constexpr double kMinIdleBurstCount = 2;
constexpr Duration kIdleDebtDuration = 100ms;
constexpr double kMinIdleDebtLimit = 16;

static_assert(kWindowTargetDelay < kShareTargetDelay);
static_assert(kIdleShare < kGuaranteedShare);

double divide_durations(Duration dividend, Duration divisor) {
  return to_seconds(dividend) / to_seconds(divisor);
}

// Returns 0 up to kMinFastReadsPerSecond, and approaches 1 above it.
double get_fast_weight(const ArrayCapacity& capacity) {
  const double ratio = std::min(kMinFastReadsPerSecond / capacity.get_fair_rate(), 1.0);
  return 1 - ratio * ratio;
}

Duration interpolate_durations(Duration start, Duration end, double weight) {
  return start + std::chrono::duration_cast<Duration>(weight * (end - start));
}

}  // namespace

std::size_t RateController::get_idle_read_limit(const ArrayCapacity& capacity) {
  return std::min(3 + kIdleShare * capacity.get_fair_rate() * to_seconds(12ms), 64.0);
}

void RateController::set_capacity(const ArrayCapacity& capacity) {
  capacity_ = capacity;
  update_buckets();
}

double RateController::get_initial_window_size() const {
  return std::clamp<double>(count_fair_reads(kInitialWindowDuration), 1, kMaxOutstandingReadCount);
}

void RateController::begin_backlog(Class read_class) {
  const TimePoint now = loop_.get_time();
  // One request wakes many readers, whose first reads must not all arrive at the same instant.
  if (read_class == Class::kIdle) {
    const double excess = idle_bucket_.get_token_count(now) -
                          idle_bucket_.get_limits().max_token_count + draw_fraction();
    idle_bucket_.take_tokens(std::max(excess, 0.0), now);
  } else if (now - (read_class == Class::kForeground ? foreground_issue_time_ : activity_time_) >=
                 kWindowLifetime &&
             get_outstanding_count(read_class) == 0) {
    window_size_ = get_initial_window_size();
    if (count_fair_reads(kInitialWindowDuration) < 1)
      deferred_start_time_ = now + from_seconds(draw_fraction() / capacity_.get_fair_rate());
  }
}

TimePoint RateController::get_next_issue_time(Class read_class, bool is_deferrable) const {
  if (read_class == Class::kIdle) return get_next_idle_time(is_deferrable);
  const TimePoint yield_end_time = foreground_issue_time_ + kWarmUpYieldDuration;
  if (read_class == Class::kWarmUp && loop_.get_time() < yield_end_time) {
    if (get_outstanding_count(read_class) >= get_idle_read_limit(capacity_)) return yield_end_time;
    return std::min(yield_end_time, idle_bucket_.get_ready_time(0));
  }
  const TimePoint min_time = is_deferrable ? deferred_start_time_ : TimePoint();
  const std::size_t foreground_count = get_outstanding_count(Class::kForeground);
  const std::size_t total_count = foreground_count + get_outstanding_count(Class::kWarmUp);
  const bool is_warm_up = read_class == Class::kWarmUp;
  if ((is_warm_up ? total_count : foreground_count) + 1 <= window_size_ + 0.5) return min_time;

  // So many outstanding reads show that the array has stopped answering.
  if (total_count >=
      std::min<double>(count_fair_reads(kMaxOutstandingDuration), kMaxOutstandingReadCount))
    return TimePoint::max();
  return std::max(min_time, share_bucket_.get_ready_time(0));
}

TimePoint RateController::get_next_idle_time(bool is_deferrable) const {
  const double rate = idle_bucket_.get_limits().tokens_per_second;
  const double max_debt =
      is_deferrable
          ? 0
          : std::max(rate * to_seconds(kIdleBurstDuration),
                     kMinIdleBurstCount * rate / (kIdleShare * capacity_.get_fair_rate()));
  if (get_outstanding_count(Class::kIdle) >= get_idle_read_limit(capacity_) + max_debt)
    return TimePoint::max();
  return idle_bucket_.get_ready_time(-max_debt);
}

void RateController::begin_read(Class read_class) {
  const TimePoint now = loop_.get_time();
  ++outstanding_counts_[static_cast<std::size_t>(read_class)];
  lag_meter_.set_active(true);
  // A random cost keeps the readers out of phase.
  const double cost = 0.5 + draw_fraction();
  idle_bucket_.take_tokens(cost, now);
  if (read_class == Class::kIdle) return;
  share_bucket_.take_tokens(cost + std::min(share_bucket_.get_token_count(now), 0.0), now);
  activity_time_ = now;
  if (read_class == Class::kForeground) foreground_issue_time_ = now;
}

void RateController::end_read(Class read_class) {
  --outstanding_counts_[static_cast<std::size_t>(read_class)];
  lag_meter_.set_active(count_outstanding_reads() > 0);
}

std::size_t RateController::count_outstanding_reads() const {
  return std::reduce(outstanding_counts_.begin(), outstanding_counts_.end());
}

void RateController::add_latency(Duration latency, bool has_backlog) {
  activity_time_ = loop_.get_time();
  estimator_.add_latency(latency, lag_meter_.get_lag(), activity_time_);
  update_window(has_backlog);
  update_halving_count(has_backlog);
  update_buckets();
}

bool RateController::is_saturated() const {
  return idle_bucket_.get_token_count(loop_.get_time()) < -idle_bucket_.get_limits().max_debt / 2;
}

// A full window has one sample per read and round trip, so its size changes exponentially.
void RateController::update_window(bool has_backlog) {
  const double error = 1 - divide_durations(estimator_.get_delay(), kWindowTargetDelay);
  const double max_decrement =
      std::max(kWindowGain, kSmallWindowSize / std::max(window_size_, 1.0));
  double size = window_size_ + std::max(kWindowGain * error, -max_decrement);
  // An unused window shrinks, or a later herd would fill all windows at once.
  if (!has_backlog) {
    size = std::clamp(size, 1.0,
                      std::max(get_initial_window_size(), window_size_ - kUnusedWindowDecrement));
  }
  // A slow reader cannot measure the queue that it causes.
  if (estimator_.get_mean_latency() - estimator_.get_mean_delay() > 2 * kShareTargetDelay) {
    size = std::min(
        size, std::max(get_initial_window_size(),
                       kMaxSlowReaderShare * count_fair_reads(estimator_.get_mean_latency())));
  }
  window_size_ = std::clamp<double>(size, 0, kMaxOutstandingReadCount);
}

Duration RateController::get_excess_delay() const {
  const Duration target_delay =
      interpolate_durations(kShareTargetDelay, kFastShareTargetDelay, get_fast_weight(capacity_));
  return std::max<Duration>(estimator_.get_delay() - inherent_delay_ - target_delay, 0s);
}

void RateController::update_halving_count(bool has_backlog) {
  const TimePoint now = loop_.get_time();
  const Duration interval = std::min<Duration>(now - std::exchange(sample_time_, now), 1s);
  const Duration mean_delay = estimator_.get_mean_delay();
  inherent_delay_ = std::min(inherent_delay_, mean_delay);
  const bool was_overloaded = std::exchange(is_overloaded_, get_excess_delay() > 0s);
  if (is_overloaded_ && was_overloaded) halving_count_ += kHalvingsPerSecond * to_seconds(interval);
  const bool has_queue = estimator_.get_delay() - inherent_delay_ >= kWindowTargetDelay;
  if (!is_overloaded_)
    halving_count_ -= (has_queue ? 1 : kMaxDoublingsPerSecond) * to_seconds(interval);
  // With no queue and no backlog, the overload has ended.
  if (halving_count_ < 0 || (!has_backlog && estimator_.get_delay() < kWindowTargetDelay))
    halving_count_ = 0;
  const double fast_weight = estimator_.get_congestion() > 0 ? 0 : get_fast_weight(capacity_);
  if (halving_count_ < std::lerp(kMaxHalvingCount, kFastMaxHalvingCount, fast_weight)) return;
  halving_count_ = std::min(halving_count_, kMaxHalvingCount);
  if (estimator_.get_delay() + kWindowTargetDelay < mean_delay) return;  // A queue is draining.
  inherent_delay_ = mean_delay;
  halving_count_ = 0;
}

void RateController::update_buckets() {
  const TimePoint now = loop_.get_time();
  const Duration halving_delay =
      interpolate_durations(kShareHalvingDelay, kFastShareHalvingDelay, get_fast_weight(capacity_));
  const double exponent = halving_count_ + divide_durations(get_excess_delay(), halving_delay);
  // A reader that is slower than its peers needs more than their share to empty its backlog.
  const double max_share = std::lerp(1.0, kGuaranteedShare, estimator_.get_scale_factor());
  const double share = std::max(kMinShare, max_share * std::exp2(-exponent));
  // A reader with a high latency may run too rarely to use a small bucket. Its burst still
  // occupies the array for at most kMinBurstDuration.
  const double max_burst_count = capacity_.reads_per_second * to_seconds(kMinBurstDuration);
  const Duration burst_duration =
      std::clamp<Duration>(2 * (estimator_.get_mean_latency() - estimator_.get_mean_delay()),
                           kMinBurstDuration, kMaxOutstandingDuration);
  share_bucket_.set_limits(
      {.tokens_per_second = share * capacity_.get_fair_rate(),
       .max_token_count = std::min(share * count_fair_reads(burst_duration), max_burst_count),
       .max_debt = 2},
      now);

  const double idle_share =
      std::max(std::lerp(kIdleShare, kMinIdleShare, std::min(estimator_.get_congestion(), 1.0)),
               std::lerp(kUncertainIdleShare, kMinIdleShare,
                         std::min(estimator_.get_recent_congestion(), 1.0)));
  idle_bucket_.set_limits(
      {.tokens_per_second = idle_share * capacity_.get_fair_rate(),
       .max_token_count = idle_share * count_fair_reads(kIdleBurstDuration),
       .max_debt = std::max(kIdleShare * count_fair_reads(kIdleDebtDuration), kMinIdleDebtLimit)},
      now);
}

}  // namespace bootcache
