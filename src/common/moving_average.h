#pragma once

#include <algorithm>
#include <limits>

#include "common/units.h"

namespace bootcache {

// The mean of the first `max_sample_count` samples, and from then on an exponential moving average
// in which a new sample has the weight 1 / max_sample_count.
class MovingAverage {
 public:
  MovingAverage() = default;
  explicit MovingAverage(double max_sample_count) : max_sample_count_(max_sample_count) {}
  // Starts as if it had `max_sample_count` samples of `initial_mean`.
  MovingAverage(double max_sample_count, double initial_mean)
      : max_sample_count_(max_sample_count), sample_count_(max_sample_count), mean_(initial_mean) {}

  // `decay_factor` first scales the weight of the earlier samples.
  void add_sample(double sample, double decay_factor = 1) {
    sample_count_ = std::min(1 + sample_count_ * decay_factor, max_sample_count_);
    mean_ += (sample - mean_) / sample_count_;
  }

  [[nodiscard]] double get_mean() const { return mean_; }
  [[nodiscard]] bool is_full() const { return sample_count_ == max_sample_count_; }

 private:
  double max_sample_count_ = std::numeric_limits<double>::infinity();
  double sample_count_ = 0;
  double mean_ = 0;
};

// A MovingAverage of durations.
class LatencyEstimator : private MovingAverage {
 public:
  using MovingAverage::is_full;
  using MovingAverage::MovingAverage;

  void add_latency(Duration latency, double decay_factor = 1) {
    add_sample(to_seconds(latency), decay_factor);
  }
  [[nodiscard]] Duration get_latency() const { return from_seconds(get_mean()); }
};

}  // namespace bootcache
