#pragma once

#include <algorithm>
#include <cmath>

#include "common/units.h"

namespace bootcache {

// The longest recent silence after which a peer did answer. It halves every five seconds.
class SilenceEstimator {
 public:
  [[nodiscard]] Duration get_estimate(TimePoint now) const {
    constexpr Duration kHalfLife = 5s;
    const Duration age = std::max(now - sample_time_, Duration{});
    return from_seconds(to_seconds(silence_) * std::exp2(-to_seconds(age) / to_seconds(kHalfLife)));
  }

  // Returns true if `silence` is the new estimate.
  bool add_sample(Duration silence, TimePoint now) {
    if (silence < get_estimate(now)) return false;
    silence_ = silence;
    sample_time_ = now;
    return true;
  }

 private:
  Duration silence_{};
  TimePoint sample_time_;
};

// The longest recent silence that two different peers have shown. Its cause is then probably this
// host or the network, so it applies to every peer, whereas one slow node affects no other.
class CommonSilenceEstimator {
 public:
  [[nodiscard]] Duration get_estimate(TimePoint now) const { return common_.get_estimate(now); }

  void add_sample(const void* peer, Duration silence, TimePoint now) {
    if (peer != slowest_peer_)
      common_.add_sample(std::min(silence, slowest_.get_estimate(now)), now);
    if (slowest_.add_sample(silence, now)) slowest_peer_ = peer;
  }

  void add_local_sample(Duration silence, TimePoint now) { common_.add_sample(silence, now); }

 private:
  const void* slowest_peer_ = nullptr;
  SilenceEstimator slowest_;
  SilenceEstimator common_;
};

}  // namespace bootcache
