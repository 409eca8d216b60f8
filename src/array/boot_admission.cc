#include "array/boot_admission.h"

#include <algorithm>

namespace bootcache {
namespace {

// A read costs nothing up to the first queueing delay, and one fair interval at the second.
constexpr Duration kFreeQueueingDelay = 1ms;
constexpr Duration kFairQueueingDelay = 3ms;
// In fair intervals. Noisy latency therefore cannot limit a reader to less than half its share.
constexpr double kMaxReadCost = 2;

// The minimum of several samples excludes network jitter, but not a standing queue. Samples that
// span more than kLatencyFilterDuration make the queue oscillate.
constexpr Duration kLatencyFilterDuration = 60ms;
constexpr double kMinLatencySampleCount = 2;
constexpr double kMaxLatencySampleCount = 6;
constexpr Duration kLatencySampleLifetime = 1s;

constexpr int kBootAgePerBucketSecond = 10;
constexpr Duration kMaxDelayedBootAge = 30s;
constexpr Duration kSpeculationAgePenalty = 3s;
constexpr Duration kMaxAdmissionDelay = 2s;

}  // namespace

void BootAdmission::set_capacity(const ArrayCapacity& capacity) {
  fair_interval_seconds_ = capacity.reader_count / std::max(capacity.reads_per_second, 1.0);
}

void BootAdmission::add_latency(Duration latency, TimePoint now) {
  const double sample_count =
      std::clamp(to_seconds(kLatencyFilterDuration) / fair_interval_seconds_,
                 kMinLatencySampleCount, kMaxLatencySampleCount);
  while (recent_latencies_.size() >= sample_count) recent_latencies_.pop_front();
  recent_latencies_.push_back(latency);
  min_latency_ = std::min(min_latency_, latency);
  queueing_delay_ = std::ranges::min(recent_latencies_) - min_latency_;
  last_sample_time_ = now;
}

void BootAdmission::charge_read(TimePoint now) {
  if (now - last_sample_time_ > kLatencySampleLifetime) return;
  const double cost = to_seconds(queueing_delay_ - kFreeQueueingDelay) /
                      to_seconds(kFairQueueingDelay - kFreeQueueingDelay);
  const Duration increment =
      from_seconds(std::clamp(cost, 0.0, kMaxReadCost) * fair_interval_seconds_);
  empty_time_ = std::min(std::max(empty_time_, now) + increment,
                         now + kMaxDelayedBootAge / kBootAgePerBucketSecond);
}

Duration BootAdmission::get_delay(const Priority& priority, TimePoint arrival_time,
                                  TimePoint now) const {
  if (empty_time_ <= now || priority.boot_age == 0s || priority.waiter_count > 1) return 0s;
  const Duration wait_time = now - arrival_time;
  Duration age = wait_time;
  if (priority.priority_class != PriorityClass::kScan)
    age += std::clamp<Duration>(priority.boot_age, 0s, 1h);
  if (priority.priority_class == PriorityClass::kSpeculation) age -= kSpeculationAgePenalty;
  const Duration min_age = kBootAgePerBucketSecond * (empty_time_ - now);
  // While the read waits, the bucket drains and the boot ages.
  const Duration delay = (min_age - age) / (kBootAgePerBucketSecond + 1);
  return std::max<Duration>(std::min(delay, kMaxAdmissionDelay - wait_time), 0s);
}

}  // namespace bootcache
