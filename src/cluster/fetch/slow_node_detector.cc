#include "cluster/fetch/slow_node_detector.h"

#include <algorithm>
#include <utility>

namespace bootcache {
namespace {

// A sample is its latency divided by the sum of the mean latency and this margin.
constexpr Duration kLatencyMargin = 1ms;
// Limits the effect of one pause.
constexpr double kMaxRatio = 4;
// A node is slow once its samples exceed kToleratedRatio by kMaxExcessSum in total.
constexpr double kToleratedRatio = 1.25;
constexpr double kMaxExcessSum = 6;
// At most one node in this many is slow. When all are saturated, relays would only add load.
constexpr std::size_t kNodesPerSlowNode = 4;

}  // namespace

bool SlowNodeDetector::add_sample(std::size_t node_index, Duration latency, TimePoint now) {
  if (nodes_.size() < kNodesPerSlowNode || is_slow(node_index, now)) return false;
  const double scale_s = to_seconds(mean_latency_.get_latency() + kLatencyMargin);
  // A latency is negative if the node has reported a longer queue time than the request took.
  const double ratio = std::clamp(to_seconds(latency) / scale_s, 0.0, kMaxRatio);
  mean_latency_.add_latency(from_seconds(ratio * scale_s));
  NodeState& node = nodes_[node_index];
  // One pause makes all pending replies late, so overlapping requests count once.
  if (now - latency < node.sample_time) return false;
  node.sample_time = now;
  // The mean lags behind a rise on all nodes, so each one's excess over a lower mean counts less.
  node.excess_sum *= std::min(std::exchange(node.scale_s, scale_s) / scale_s, 1.0);
  node.excess_sum = std::max(node.excess_sum + ratio - kToleratedRatio, 0.0);
  if (node.excess_sum <= kMaxExcessSum) return false;
  std::erase(marked_indexes_, node_index);
  if (marked_indexes_.size() == nodes_.size() / kNodesPerSlowNode) {
    nodes_[marked_indexes_.front()].slow_end_time = TimePoint::min();
    marked_indexes_.pop_front();
  }
  marked_indexes_.push_back(node_index);
  node = {.slow_end_time = now + kSlowStateDuration};
  return true;
}

}  // namespace bootcache
