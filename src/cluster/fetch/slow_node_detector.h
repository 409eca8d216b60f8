#pragma once

#include <vector>

#include "common/async/event_loop.h"

namespace bootcache {

// Finds the nodes whose replies persistently take much longer than the median reply of all nodes
// (journal/slow-nodes.md). A slow host, network or array delays all nodes alike, and marks none.
class SlowNodeDetector {
 public:
  // A slow node gets few requests, so its latency is not measured again until this has passed.
  static constexpr Duration kSlowStateDuration = 30s;

  explicit SlowNodeDetector(std::size_t node_count = 0) : nodes_(node_count) {}

  // Returns true if the sample has marked the node as slow.
  bool add_sample(std::size_t node_index, Duration latency, TimePoint now);

  [[nodiscard]] bool is_slow(std::size_t node_index, TimePoint now) const {
    return now < nodes_[node_index].slow_end_time;
  }

 private:
  struct NodeState {
    TimePoint batch_start_time;
    int sample_count = 0;  // In the current batch.
    int late_count = 0;
    TimePoint slow_end_time = TimePoint::min();
  };

  std::vector<NodeState> nodes_;
  Duration median_latency_ = 10ms;
};

}  // namespace bootcache
