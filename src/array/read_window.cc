#include "array/read_window.h"

#include <algorithm>
#include <cmath>

namespace bootcache {
namespace {

// The rate falls exponentially from kIdleRateFactor times the array's capacity at kIdleLatency to
// kTargetRateFactor times the fair rate at kTargetLatency. It is at least kMinRateFactor times
// that.
constexpr Duration kIdleLatency = 3ms;
constexpr Duration kTargetLatency = 12ms;
constexpr double kIdleRateFactor = 2;
constexpr double kTargetRateFactor = 0.88;
constexpr double kMinRateFactor = 0.1;

// The initial windows of all readers together take the array this long.
constexpr Duration kInitialBurstDuration = 14ms;
constexpr double kMaxSize = kMaxOutstandingReadCount;
// Each round multiplies the size by (target size / size) to the power of kGain, within these
// limits. Slow start ends at the first decrease; later, its increase would make the queue
// oscillate.
constexpr double kGain = 0.3;
constexpr double kSlowStartIncreaseFactor = 1.5;
constexpr double kMaxIncreaseFactor = 1.15;
constexpr double kMaxDecreaseFactor = 0.5;

constexpr Duration kMeasurementLifetime = 100ms;

}  // namespace

double ReadWindow::get_initial_size() const {
  return std::clamp(capacity_.get_fair_rate() * to_seconds(kInitialBurstDuration), 1.0, kMaxSize);
}

void ReadWindow::restart_after_idle(TimePoint now, Random& random) {
  if (now - std::max(last_sample_time_, next_issue_time_) < kMeasurementLifetime) return;
  set_size(get_initial_size(), random);
  round_ = {.start_time = now};
  is_in_slow_start_ = true;
  if (size_ > 1) return;
  // The readers are too many to issue one read each at the same instant.
  deferred_start_time_ = now + from_seconds(std::uniform_real_distribution(
                                   0.0, 1 / capacity_.get_fair_rate())(random));
}

void ReadWindow::set_size(double size, Random& random) {
  size_ = size;
  // Random rounding makes the mean limit equal to the size.
  read_limit_ = static_cast<std::size_t>(size + std::uniform_real_distribution()(random));
}

void ReadWindow::add_sample(const Sample& sample, Random& random) {
  last_sample_time_ = sample.completion_time;
  const Duration latency = std::max<Duration>(sample.completion_time - sample.issue_time, 1us);
  round_.min_latency = std::min(round_.min_latency, latency);
  round_.total_latency += latency;
  ++round_.sample_count;
  round_.has_backlog |= sample.has_backlog;
  if (sample.issue_time < round_.start_time) return;
  finish_round(sample, random);
  round_ = {.start_time = sample.completion_time};
}

double ReadWindow::compute_rate(Duration latency) const {
  const Duration weighted_latency = min_latency_ + delay_weight_ * (latency - min_latency_);
  const double idle_rate = kIdleRateFactor * std::max(capacity_.reads_per_second, 1.0);
  const double load =
      to_seconds(weighted_latency - kIdleLatency) / to_seconds(kTargetLatency - kIdleLatency);
  return std::max(
      idle_rate * std::pow(kTargetRateFactor * capacity_.get_fair_rate() / idle_rate, load),
      kMinRateFactor * capacity_.get_fair_rate());
}

void ReadWindow::finish_round(const Sample& sample, Random& random) {
  min_latency_ = std::min(min_latency_, round_.min_latency);
  const double rate = compute_rate(round_.min_latency);
  const double target_size = rate * to_seconds(round_.total_latency) / round_.sample_count;
  if (target_size < size_) is_in_slow_start_ = false;
  const double factor =
      std::clamp(std::pow(target_size / size_, kGain), kMaxDecreaseFactor,
                 is_in_slow_start_ ? kSlowStartIncreaseFactor : kMaxIncreaseFactor);
  // An unused window shrinks to the initial size, or a later herd would fill all windows at once.
  const double max_size = round_.has_backlog ? kMaxSize : std::max(get_initial_size(), size_ * 0.9);
  set_size(std::clamp(size_ * factor, 1.0, max_size), random);

  next_issue_time_ = {};
  if (target_size < 1 && size_ < 2 && sample.has_backlog) {
    next_issue_time_ =
        sample.issue_time + from_seconds(std::uniform_real_distribution(0.5, 1.5)(random) / rate);
  }
}

}  // namespace bootcache
