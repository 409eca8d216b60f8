#pragma once

#include <deque>
#include <vector>

#include "common/async/event_loop.h"
#include "common/moving_average.h"

namespace bootcache {

// Finds the nodes whose mean latency is well above that of all nodes, by a cumulative sum of the
// excess (Page, 1954). A slow host, network or array delays all nodes alike, and marks none. See
// journal/hedging.md.
class SlowNodeDetector {
 public:
  // A slow node gets few requests, so its latency is not measured again until this has passed.
  static constexpr Duration kSlowStateDuration = 30s;

  explicit SlowNodeDetector(std::size_t node_count = 0) : nodes_(node_count) {}

  // Returns true if the sample, of a request that has ended at `now`, has marked the node as slow.
  bool add_sample(std::size_t node_index, Duration latency, TimePoint now);

  [[nodiscard]] bool is_slow(std::size_t node_index, TimePoint now) const {
    return now < nodes_[node_index].slow_end_time;
  }

 private:
  struct NodeState {
    double excess_sum = 0;
    double scale_s = 0;  // The divisor of its latest sample.
    TimePoint sample_time = TimePoint::min();
    TimePoint slow_end_time = TimePoint::min();
  };

  std::vector<NodeState> nodes_;
  std::deque<std::size_t> marked_indexes_;  // Oldest first.
  LatencyEstimator mean_latency_{/*max_sample_count=*/64, /*initial_mean=*/0.01};
};

}  // namespace bootcache
