#include "array/delay_estimator.h"

#include <algorithm>
#include <cmath>

#include "common/units.h"

namespace bootcache {
namespace {

// The minimum of several samples excludes jitter, but not a standing queue. Samples that span more
// than kFilterDuration make the queue oscillate.
constexpr Duration kFilterDuration = 60ms;
constexpr std::size_t kMinFilterSampleCount = 2;
constexpr std::size_t kMaxFilterSampleCount = 6;

// This much loop lag stays in a sample, because the reply may have arrived during the lag.
constexpr Duration kRetainedLoopLag = 4ms;

constexpr Duration kMaxBaseLatency = 4ms;
constexpr Duration kBaseLatencyPeriod = 30s;
constexpr Duration kMaxBaseLatencyDrift = 8ms;

constexpr Duration kAveragingDuration = 500ms;
constexpr Duration kMaxJitterSample = 20ms;

}  // namespace

DelayEstimator::DelayEstimator() : samples_(kMaxFilterSampleCount) {}

void DelayEstimator::add_latency(Duration latency, Duration loop_lag, TimePoint now) {
  const Duration interval = samples_.empty() ? kAveragingDuration : now - samples_.back().time;
  const Duration excluded_lag = std::max<Duration>(loop_lag - kRetainedLoopLag, 0s);
  samples_.push_back({std::max(latency - excluded_lag, std::min(latency, min_latency_)), now});
  while (samples_.size() > kMinFilterSampleCount && now - samples_.front().time > kFilterDuration)
    samples_.pop_front();
  filtered_latency_ = std::ranges::min(samples_, {}, &Sample::latency).latency;
  update_base_latency(now);
  if (now >= scale_expiry_time_) scale_factor_ = 1;

  const double decay_factor = std::exp(-to_seconds(interval) / to_seconds(kAveragingDuration));
  mean_latency_.add_latency(latency, decay_factor);
  mean_delay_.add_latency(get_local_delay(), decay_factor);
  jitter_.add_latency(std::min<Duration>(latency - filtered_latency_, kMaxJitterSample));
}

void DelayEstimator::update_base_latency(TimePoint now) {
  min_latency_ = std::min(min_latency_, filtered_latency_);
  if (now >= period_end_time_) {
    base_latency_ = std::exchange(period_min_latency_, filtered_latency_);
    period_end_time_ = now + kBaseLatencyPeriod;
  }
  period_min_latency_ = std::min(period_min_latency_, filtered_latency_);
  base_latency_ = std::min(base_latency_, filtered_latency_);
}

Duration DelayEstimator::get_local_delay() const {
  if (samples_.empty()) return 0s;
  return convert_to_delay(filtered_latency_);
}

Duration DelayEstimator::convert_to_delay(Duration latency) const {
  return latency - std::min({latency, min_latency_, kMaxBaseLatency});
}

bool DelayEstimator::exceeds_max_base_latency() const {
  return !samples_.empty() && filtered_latency_ > min_latency_ + kMaxBaseLatencyDrift;
}

double DelayEstimator::get_congestion() const {
  if (samples_.empty()) return 0;
  return compute_congestion(std::min(base_latency_, min_latency_ + kMaxBaseLatencyDrift));
}

double DelayEstimator::compute_congestion(Duration base_latency) const {
  if (samples_.empty()) return 0;
  const double unit_count = to_seconds(scale_delay(filtered_latency_ - base_latency)) /
                            to_seconds(std::clamp<Duration>(jitter_.get_latency(), 1ms, 3ms));
  return std::max((unit_count - 1) / 2, 0.0);
}

std::optional<Duration> DelayEstimator::get_local_mean(TimePoint now) const {
  if (samples_.empty() || now - samples_.back().time > kAveragingDuration) return std::nullopt;
  return mean_delay_.get_latency();
}

void DelayEstimator::compare_delays(Duration local_mean, Duration peer_mean, TimePoint now) {
  scale_factor_ = local_mean > peer_mean + kPeerDelayTolerance
                      ? to_seconds(peer_mean) / to_seconds(local_mean)
                      : 1;
  scale_expiry_time_ = now + kComparisonLifetime;
}

Duration DelayEstimator::scale_delay(Duration delay) const {
  return std::chrono::duration_cast<Duration>(scale_factor_ * delay);
}

}  // namespace bootcache
