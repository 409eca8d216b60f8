#include "agent/prefetch/prefetch_queue.h"

namespace bootcache {
namespace {

constexpr Duration kMaxFastHitLatency = 1500us;
// A fetch that joins a desktop's own looks fast, and most of the first ones do.
constexpr std::int64_t kMinLatencySampleCount = 256;
constexpr int kMinNodeHitBalance = -32;
constexpr int kMaxNodeHitBalance = 128;

Counter& add_fetch_counter(Metrics& metrics, const std::string& predictor) {
  return metrics.add_counter("bootcache_agent_prefetches_total",
                             "Blocks requested before a desktop read them.",
                             {{"predictor", predictor}});
}

}  // namespace

PrefetchQueue::PrefetchQueue(Runtime runtime, VersionReader& reader)
    : loop_(runtime.loop),
      reader_(reader),
      profile_fetches_(add_fetch_counter(runtime.metrics, "profile")),
      readahead_fetches_(add_fetch_counter(runtime.metrics, "readahead")),
      queue_(kMaxConcurrency, [this](std::uint32_t index) { return fetch_profile_block(index); }) {}

bool PrefetchQueue::is_block_missing(std::uint64_t block_index) const {
  return block_index < reader_.get_geometry().get_block_count() &&
         !reader_.is_block_cached(block_index);
}

bool PrefetchQueue::is_network_fast() const {
  return memory_hit_count_ >= kMinLatencySampleCount &&
         memory_hit_duration_ < memory_hit_count_ * kMaxFastHitLatency;
}

void PrefetchQueue::enqueue_profile_block(std::uint32_t block_index) {
  if (queue_.get_queued_count() == kMaxQueuedBlockCount || !is_block_missing(block_index) ||
      !pending_blocks_.insert(block_index).second)
    return;
  queue_.enqueue_item(block_index);
}

void PrefetchQueue::start_readahead(std::uint64_t block_index, Priority priority) {
  readahead_fetches_.Increment();
  readahead_scope_.spawn_task(
      reader_.fetch_data_block(block_index, priority), [this](const auto& result) {
        const bool is_hit = result && (!*result || (*result)->origin < BlockOrigin::kArray);
        node_hit_balance_ = std::clamp(node_hit_balance_ + (is_hit ? 1 : -2), kMinNodeHitBalance,
                                       kMaxNodeHitBalance);
      });
}

void PrefetchQueue::clear_queue() {
  for (const std::uint32_t block_index : queue_.take_queued_items())
    pending_blocks_.erase(block_index);
}

Task<> PrefetchQueue::fetch_profile_block(std::uint32_t block_index) {
  if (is_block_missing(block_index)) {
    profile_fetches_.Increment();
    const TimePoint start_time = loop_.get_time();
    const auto result =
        co_await reader_.fetch_data_block(block_index, {.urgency = Urgency::kPrefetch});
    if (result && *result && (*result)->origin == BlockOrigin::kNodeMemory) {
      ++memory_hit_count_;
      memory_hit_duration_ += loop_.get_time() - start_time;
    }
  }
  pending_blocks_.erase(block_index);
}

}  // namespace bootcache
