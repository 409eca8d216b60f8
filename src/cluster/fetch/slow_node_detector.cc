#include "cluster/fetch/slow_node_detector.h"

#include <algorithm>
#include <utility>

namespace bootcache {
namespace {

// A reply is late if it takes this multiple of the median, plus the margin.
constexpr int kLateFactor = 2;
constexpr Duration kLateMargin = 2ms;
constexpr double kMinLateFraction = 0.75;
constexpr int kMinBatchSampleCount = 16;
// One short pause of a node makes all its pending replies late.
constexpr Duration kMinBatchDuration = 300ms;
// Each sample moves the median toward itself by the reciprocal of this.
constexpr int kMedianStepDivisor = 32;
constexpr Duration kMinMedianLatency = 10us;
static_assert(kMinMedianLatency / kMedianStepDivisor > 0s, "the median must be able to rise");
// With fewer nodes, the host's own node or the slow one can determine the median.
constexpr std::size_t kMinNodeCount = 4;

}  // namespace

bool SlowNodeDetector::add_sample(std::size_t node_index, Duration latency, TimePoint now) {
  if (nodes_.size() < kMinNodeCount || is_slow(node_index, now)) return false;
  NodeState& node = nodes_[node_index];
  if (latency > kLateFactor * median_latency_ + kLateMargin) ++node.late_count;
  const Duration step = median_latency_ / kMedianStepDivisor;
  median_latency_ += latency > median_latency_ ? step : -step;
  median_latency_ = std::max(median_latency_, kMinMedianLatency);
  if (node.sample_count++ == 0) node.batch_start_time = now;
  if (node.sample_count < kMinBatchSampleCount || now - node.batch_start_time < kMinBatchDuration)
    return false;
  const NodeState batch = std::exchange(node, {});
  if (batch.late_count < kMinLateFraction * batch.sample_count) return false;
  node.slow_end_time = now + kSlowStateDuration;
  return true;
}

}  // namespace bootcache
