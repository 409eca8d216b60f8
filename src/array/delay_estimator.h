#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "common/async/event_loop.h"
#include "common/moving_average.h"

namespace bootcache {

// Estimates the delay in the array's queue from the latencies of one reader.
//
// The queue delays every read of every reader, and a busy host or network delays only some. The
// estimate is therefore the minimum of a few samples, without the reader's own loop lag, and scaled
// down if another reader's is lower.
class DelayEstimator {
 public:
  static constexpr Duration kPeerDelayTolerance = 2ms;
  static constexpr Duration kComparisonLifetime = 2s;

  DelayEstimator();

  // `loop_lag` is a result of LagMeter::get_lag.
  void add_latency(Duration latency, Duration loop_lag, TimePoint now);

  // A reader that starts in a herd has never seen the idle array, so this includes the part of the
  // lowest latency that exceeds 4 ms.
  [[nodiscard]] Duration get_delay() const { return scale_delay(get_local_delay()); }
  [[nodiscard]] Duration get_mean_delay() const { return scale_delay(mean_delay_.get_latency()); }

  // Detects even a short queue. Returns 0 if latency exceeds its recent minimum by up to one unit,
  // 1 at three units, and more beyond. The unit is the path's jitter, from 1 to 3 ms.
  // A minimum that has risen by over 8 ms counts as a queue, however long that lasts.
  [[nodiscard]] double get_congestion() const;
  // Like get_congestion, but it adopts any minimum after 30 to 60 s.
  [[nodiscard]] double get_recent_congestion() const { return compute_congestion(base_latency_); }

  // Includes the loop lag.
  [[nodiscard]] Duration get_mean_latency() const { return mean_latency_.get_latency(); }

  // Returns get_mean_delay without the effect of compare_delays, or nothing if no sample is recent.
  [[nodiscard]] std::optional<Duration> get_local_mean(TimePoint now) const;
  // Returns the part of `latency` that get_delay would count as a delay.
  [[nodiscard]] Duration convert_to_delay(Duration latency) const;
  // Returns true if the latency exceeds the highest base latency that get_congestion would adopt.
  [[nodiscard]] bool exceeds_max_base_latency() const;
  // If `local_mean` exceeds `peer_mean` by kPeerDelayTolerance, scales the estimates down to
  // `peer_mean` for kComparisonLifetime. Both are results of get_local_mean.
  void compare_delays(Duration local_mean, Duration peer_mean, TimePoint now);
  // Returns the factor that compare_delays applies to the estimates, from 0 to 1.
  [[nodiscard]] double get_scale_factor() const { return scale_factor_; }

 private:
  struct Sample {
    Duration latency;
    TimePoint time;
  };

  [[nodiscard]] double compute_congestion(Duration base_latency) const;
  [[nodiscard]] Duration get_local_delay() const;
  [[nodiscard]] Duration scale_delay(Duration delay) const;
  void update_base_latency(TimePoint now);

  boost::circular_buffer<Sample> samples_;
  Duration filtered_latency_{};  // The minimum of samples_.
  Duration min_latency_ = Duration::max();
  // The minimum since the start of the previous kBaseLatencyPeriod, and of the current one.
  Duration base_latency_ = Duration::max();
  Duration period_min_latency_ = Duration::max();
  TimePoint period_end_time_;
  LatencyEstimator mean_latency_;
  LatencyEstimator mean_delay_;
  LatencyEstimator jitter_{/*max_sample_count=*/32};
  double scale_factor_ = 1;
  TimePoint scale_expiry_time_;
};

}  // namespace bootcache
