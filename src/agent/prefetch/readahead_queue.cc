#include "agent/prefetch/readahead_queue.h"

#include <algorithm>

namespace bootcache {
namespace {

constexpr std::size_t kMaxEntryCount = 64;
constexpr Duration kEntryLifetime = 2s;
// Files are read forward this many times more often than backward.
constexpr std::uint32_t kForwardBlocksPerBackwardBlock = 2;

// The window settles where half of the fetches wait this long for the link.
constexpr Duration kTargetQueueDelay = 4ms;
constexpr double kWindowStep = 0.25;
constexpr double kMinFetchWindowSize = 6;
constexpr double kMaxFetchWindowSize = 32;
constexpr std::size_t kMaxIdleFetchCount = 3;
// Each sample moves the median toward itself by the reciprocal of this.
constexpr int kMedianStepDivisor = 8;
constexpr Duration kMinMedianStep = 10us;

}  // namespace

void ReadaheadQueue::push_neighborhood(const Neighborhood& neighborhood, TimePoint now) {
  // The reads of one file would otherwise displace all other entries.
  if (!entries_.empty() && neighborhood.first_index >= entries_.front().first_index &&
      neighborhood.first_index <= entries_.front().end_index)
    entries_.pop_front();
  entries_.push_front({neighborhood, now + kEntryLifetime});
  if (entries_.size() > kMaxEntryCount) entries_.pop_back();
}

std::optional<ReadaheadQueue::Neighbor> ReadaheadQueue::pop_neighbor(TimePoint now) {
  for (; !entries_.empty(); entries_.pop_front()) {
    Entry& entry = entries_.front();
    if (now >= entry.expiry_time) continue;
    const bool has_forward_block = entry.forward_count < entry.forward_depth;
    if (entry.backward_count < std::min<std::uint64_t>(entry.backward_depth, entry.first_index) &&
        (!has_forward_block ||
         entry.forward_count > kForwardBlocksPerBackwardBlock * (entry.backward_count + 1)))
      return Neighbor{entry.first_index - ++entry.backward_count, entry.priority};
    if (has_forward_block) return Neighbor{entry.end_index + entry.forward_count++, entry.priority};
  }
  return std::nullopt;
}

void ReadaheadQueue::record_latency(Duration latency, std::size_t fetch_count) {
  if (fetch_count <= kMaxIdleFetchCount) {
    const Duration median = idle_latency_.value_or(latency);
    const Duration step = std::max(median / kMedianStepDivisor, kMinMedianStep);
    idle_latency_ = median + std::clamp(latency - median, -step, step);
  } else if (idle_latency_) {
    const bool is_delayed = latency > *idle_latency_ + kTargetQueueDelay;
    window_size_ = std::clamp(window_size_ + (is_delayed ? -kWindowStep : kWindowStep),
                              kMinFetchWindowSize, kMaxFetchWindowSize);
  }
}

}  // namespace bootcache
