#include "array/read_window.h"

#include <algorithm>
#include <cmath>

namespace bootcache {
namespace {

// The rate falls exponentially from kIdleRateFactor times the array's capacity at kIdleLatency to
// kLimitRateFactor times the fair rate at kLatencyLimit.
constexpr Duration kIdleLatency = 4ms;
constexpr Duration kLatencyLimit = 18ms;
constexpr double kIdleRateFactor = 2;
constexpr double kLimitRateFactor = 0.9;
// Fractions of the fair rate: above kLatencyLimit, and the maximum on a slow array.
constexpr double kMinRateFactor = 0.2;
constexpr double kSlowRateFactor = 0.93;

// The initial windows of all readers together take the array this long.
constexpr Duration kInitialBurstDuration = 20ms;
constexpr double kMaxSize = 512;
// Each round multiplies the size by (target size / size) to the power of kGain, within these
// limits.
constexpr double kGain = 0.3;
constexpr double kMaxIncreaseFactor = 1.5;
constexpr double kMaxDecreaseFactor = 0.5;

constexpr Duration kMeasurementLifetime = 100ms;

// An array whose latency exceeds the limit for this long, at the minimum rate, is slow.
constexpr Duration kSlowDetectionDuration = 500ms;
constexpr std::size_t kSlowDetectionRoundCount = 3;

}  // namespace

void ReadWindow::Interval::add_latency(Duration latency) {
  min_latency = std::min(min_latency, latency);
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

bool ReadWindow::restart_after_idle(TimePoint now) {
  if (now - std::max(last_sample_time_, next_issue_time_) < kMeasurementLifetime) return false;
  size_ = get_initial_size();
  queueing_delay_ = {};
  round_ = {.start_time = now};
  return true;
}

void ReadWindow::randomize_start(TimePoint now, Random& random) {
  if (get_initial_size() > 1) return;
  next_issue_time_ =
      now + from_seconds(std::uniform_real_distribution(0.0, 1 / get_fair_rate())(random));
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

double ReadWindow::compute_rate(Duration excess_latency) const {
  if (excess_latency > kLatencyLimit) return kMinRateFactor * get_fair_rate();
  const double idle_rate = kIdleRateFactor * capacity_.reads_per_second;
  const double load =
      to_seconds(excess_latency - kIdleLatency) / to_seconds(kLatencyLimit - kIdleLatency);
  const double rate = idle_rate * std::pow(kLimitRateFactor * get_fair_rate() / idle_rate, load);
  return slow_latency_ > 0s ? std::min(rate, kSlowRateFactor * get_fair_rate()) : rate;
}

void ReadWindow::update_slow_latency(Duration latency, TimePoint now) {
  slow_latency_ = latency < kLatencyLimit / 2 ? 0ns : std::min(slow_latency_, latency);
  if (latency - slow_latency_ <= kLatencyLimit) {
    overload_.reset();
    return;
  }
  if (!overload_) overload_ = Interval{.start_time = now};
  overload_->add_latency(latency);
  if (now - overload_->start_time < kSlowDetectionDuration ||
      overload_->sample_count < kSlowDetectionRoundCount) {
    return;
  }
  base_latency_ = slow_latency_ = overload_->min_latency;
  overload_.reset();
}

void ReadWindow::finish_round(const Sample& sample, Random& random) {
  const Duration latency = round_.min_latency;
  base_latency_ = std::min(base_latency_, latency);
  update_slow_latency(latency, sample.completion_time);
  queueing_delay_ = latency - base_latency_;

  const double rate = compute_rate(latency - slow_latency_ + (delay_weight_ - 1) * queueing_delay_);
  const double target_size = rate * to_seconds(latency);
  const double factor =
      std::clamp(std::pow(target_size / size_, kGain), kMaxDecreaseFactor, kMaxIncreaseFactor);
  // An unused window shrinks to the initial size, or a later herd would fill all windows at once.
  const double max_size = round_has_backlog_ ? kMaxSize : std::max(get_initial_size(), size_ * 0.9);
  size_ = std::clamp(size_ * factor, 1.0, max_size);

  if (target_size < 1 && size_ < 2 && sample.has_backlog) {
    next_issue_time_ =
        sample.issue_time + from_seconds(std::uniform_real_distribution(0.5, 1.5)(random) / rate);
  }
}

}  // namespace bootcache
