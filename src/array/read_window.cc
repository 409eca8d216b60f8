#include "array/read_window.h"

#include <algorithm>
#include <cmath>

namespace bootcache {
namespace {

// The rate falls exponentially from kIdleRateFactor times the array's capacity at kIdleLatency to
// kTargetRateFactor times the fair rate at kTargetLatency, and stays there up to kLatencyLimit.
constexpr Duration kIdleLatency = 3ms;
constexpr Duration kTargetLatency = 13ms;
constexpr Duration kLatencyLimit = 18ms;
constexpr double kIdleRateFactor = 2;
constexpr double kTargetRateFactor = 0.88;
// Fractions of the fair rate: above kLatencyLimit, and the maximum on a slow array.
constexpr double kMinRateFactor = 0.2;
constexpr double kSlowRateFactor = 0.93;

// The initial windows of all readers together take the array this long.
constexpr Duration kInitialBurstDuration = 14ms;
constexpr double kMaxSize = 512;
// Each round multiplies the size by (target size / size) to the power of kGain, within these
// limits.
constexpr double kGain = 0.3;
constexpr double kMaxIncreaseFactor = 1.5;
constexpr double kMaxDecreaseFactor = 0.5;

constexpr Duration kMeasurementLifetime = 100ms;

// An array whose latency exceeds the limit for this long, at the minimum rate, is slow.
constexpr Duration kSlowDetectionDuration = 500ms;
constexpr std::size_t kSlowDetectionRoundCount = 6;

}  // namespace

void ReadWindow::Interval::add_latency(Duration latency) {
  min_latency = std::min(min_latency, latency);
  total_latency += latency;
  ++sample_count;
}

void ReadWindow::set_capacity(const ArrayCapacity& capacity) {
  capacity_ = {.reads_per_second = std::max(capacity.reads_per_second, 1.0),
               .reader_count = std::max<std::size_t>(capacity.reader_count, 1)};
}

double ReadWindow::get_fair_rate() const {
  return capacity_.reads_per_second / capacity_.reader_count;
}

double ReadWindow::get_initial_size() const {
  return std::clamp(get_fair_rate() * to_seconds(kInitialBurstDuration), 1.0, kMaxSize);
}

void ReadWindow::restart_after_idle(TimePoint now, Random& random) {
  if (now - std::max(last_sample_time_, next_issue_time_) < kMeasurementLifetime) return;
  set_size(get_initial_size(), random);
  queueing_delay_ = previous_queueing_delay_ = {};
  round_ = {.start_time = now};
  if (size_ > 1) return;
  // The readers are too many to issue one read each at the same instant.
  deferred_start_time_ =
      now + from_seconds(std::uniform_real_distribution(0.0, 1 / get_fair_rate())(random));
}

void ReadWindow::set_size(double size, Random& random) {
  size_ = size;
  // Random rounding makes the mean limit equal to the size.
  read_limit_ = static_cast<std::size_t>(size + std::uniform_real_distribution()(random));
}

void ReadWindow::add_sample(const Sample& sample, Random& random) {
  last_sample_time_ = sample.completion_time;
  round_.add_latency(std::max<Duration>(sample.completion_time - sample.issue_time, 1us));
  round_has_backlog_ |= sample.has_backlog;
  if (sample.issue_time < round_.start_time) return;
  finish_round(sample, random);
  round_ = {.start_time = sample.completion_time};
  round_has_backlog_ = false;
}

Duration ReadWindow::get_excess_latency(Duration latency) const {
  return latency - slow_latency_ + (delay_weight_ - 1) * (latency - base_latency_);
}

double ReadWindow::compute_rate(Duration excess_latency) const {
  // One round above the limit can be a single delayed read, unless the last one saw a queue too.
  const bool was_queueing = previous_queueing_delay_ > kIdleLatency;
  if (overload_ && (overload_->sample_count > 1 || was_queueing))
    return kMinRateFactor * get_fair_rate();
  const double idle_rate = kIdleRateFactor * capacity_.reads_per_second;
  const double load =
      to_seconds(excess_latency - kIdleLatency) / to_seconds(kTargetLatency - kIdleLatency);
  const double rate =
      idle_rate * std::pow(kTargetRateFactor * get_fair_rate() / idle_rate, std::min(load, 1.0));
  return slow_latency_ > 0s ? std::min(rate, kSlowRateFactor * get_fair_rate()) : rate;
}

void ReadWindow::detect_overload(Duration latency, TimePoint now) {
  slow_latency_ = latency < kLatencyLimit / 2 ? 0ns : std::min(slow_latency_, latency);
  if (get_excess_latency(latency) <= kLatencyLimit) {
    overload_.reset();
    return;
  }
  if (!overload_) overload_ = Interval{.start_time = now};
  overload_->add_latency(latency);
  if (now - overload_->start_time < kSlowDetectionDuration ||
      overload_->sample_count < kSlowDetectionRoundCount ||
      overload_->min_latency - slow_latency_ <= kLatencyLimit) {
    return;
  }
  base_latency_ = slow_latency_ = overload_->min_latency;
  overload_.reset();
}

void ReadWindow::finish_round(const Sample& sample, Random& random) {
  const Duration latency = round_.min_latency;
  base_latency_ = std::min(base_latency_, latency);
  detect_overload(latency, sample.completion_time);
  previous_queueing_delay_ = std::exchange(queueing_delay_, latency - base_latency_);

  const double rate = compute_rate(get_excess_latency(latency));
  const double target_size = rate * to_seconds(round_.total_latency) / round_.sample_count;
  const double factor =
      std::clamp(std::pow(target_size / size_, kGain), kMaxDecreaseFactor, kMaxIncreaseFactor);
  // An unused window shrinks to the initial size, or a later herd would fill all windows at once.
  const double max_size = round_has_backlog_ ? kMaxSize : std::max(get_initial_size(), size_ * 0.9);
  set_size(std::clamp(size_ * factor, 1.0, max_size), random);

  if (target_size < 1 && size_ < 2 && sample.has_backlog) {
    next_issue_time_ =
        sample.issue_time + from_seconds(std::uniform_real_distribution(0.5, 1.5)(random) / rate);
  }
}

}  // namespace bootcache
