#include "agent/prefetch/block_loader.h"

#include "common/async/async.h"

namespace bootcache {
namespace {

// The cluster's TransferQueue paces planned blocks, and needs many of them for large transfers.
constexpr std::size_t kMaxPlannedFetchCount = 4096;
// The local disk has no such queue, so a lower limit holds for a while after it has served a block.
constexpr std::size_t kMaxDiskFetchCount = 16;
constexpr Duration kDiskLimitDuration = 1s;
constexpr std::size_t kMaxReadaheadFetchCount = 96;
constexpr std::size_t kMaxOptionalFetchCount = 512;
// A planned block that was evicted unread is loaded again after this many reads.
constexpr int kReloadReadCount = 3;

// While most requests for idle array time are declined, only one in kDeclineProbeInterval is sent.
constexpr double kMaxDeclinedFraction = 0.5;
constexpr std::size_t kDeclineProbeInterval = 8;

Counter& add_fetch_counter(Metrics& metrics, const std::string& predictor) {
  return metrics.add_counter("bootcache_agent_prefetches_total",
                             "Blocks requested before a desktop read them.",
                             {{"predictor", predictor}});
}

}  // namespace

BlockLoader::BlockLoader(Runtime runtime, VersionReader& reader, ReadAround& read_around)
    : loop_(runtime.loop),
      reader_(reader),
      read_around_(read_around),
      planned_fetches_(add_fetch_counter(runtime.metrics, "profile")),
      readahead_fetches_(add_fetch_counter(runtime.metrics, "readahead")) {}

bool BlockLoader::is_missing(std::uint64_t block_index) const {
  return block_index < reader_.get_geometry().get_block_count() &&
         !reader_.is_block_cached(block_index);
}

bool BlockLoader::load_planned_blocks(std::span<const std::uint32_t> block_indexes) {
  const std::size_t pending_count = pending_blocks_.size();
  for (const std::uint32_t index : block_indexes) {
    if (!is_missing(index) || pending_blocks_.contains(index)) continue;
    if (const auto [entry, is_new] = required_read_counts_.try_emplace(index, 0); !is_new) {
      if (entry->second == 0) entry->second = kReloadReadCount;
      continue;
    }
    pending_blocks_.insert(index);
    planned_queue_.push_back(index);
  }
  const bool has_new_block = pending_blocks_.size() > pending_count;
  start_planned_fetches();
  return has_new_block;
}

void BlockLoader::release_block(std::uint32_t block_index) {
  const auto entry = required_read_counts_.find(block_index);
  if (entry != required_read_counts_.end() && --entry->second <= 0)
    required_read_counts_.erase(entry);
}

void BlockLoader::start_planned_fetches() {
  // A fetch that completes without suspending reenters this function.
  if (std::exchange(is_starting_, true)) return;
  const std::size_t limit =
      loop_.get_time() < disk_limit_end_time_ ? kMaxDiskFetchCount : kMaxPlannedFetchCount;
  while (!planned_queue_.empty() && planned_fetch_count_ < limit) {
    const std::uint32_t index = planned_queue_.front();
    planned_queue_.pop_front();
    ++planned_fetch_count_;
    planned_fetches_.Increment();
    scope_.spawn_task(fetch_block(index, {.read_class = ReadClass::kPrefetch}, /*is_bulk=*/true),
                      [this](bool /*has_succeeded*/) {
                        --planned_fetch_count_;
                        start_planned_fetches();
                      });
  }
  is_starting_ = false;
}

bool BlockLoader::read_ahead(std::uint64_t block_index, const Priority& priority) {
  if (readahead_fetch_count_ >= kMaxReadaheadFetchCount || !is_missing(block_index) ||
      pending_blocks_.contains(block_index))
    return false;
  const bool is_idle_only = priority.is_idle_only();
  if (is_idle_only && declined_fraction_.get_mean() > kMaxDeclinedFraction &&
      ++suppressed_count_ % kDeclineProbeInterval != 0)
    return false;
  pending_blocks_.insert(block_index);
  ++readahead_fetch_count_;
  readahead_fetches_.Increment();
  scope_.spawn_task(fetch_block(block_index, priority, /*is_bulk=*/false),
                    [this, is_idle_only](bool has_succeeded) {
                      --readahead_fetch_count_;
                      if (is_idle_only) declined_fraction_.add_sample(has_succeeded ? 0 : 1);
                      // The rest would only be declined too.
                      if (declined_fraction_.get_mean() > kMaxDeclinedFraction)
                        readahead_queue_.clear_entries();
                      start_queued_readahead();
                    });
  return true;
}

bool BlockLoader::read_neighborhood(const ReadaheadQueue::Neighborhood& neighborhood) {
  readahead_queue_.push_neighborhood(neighborhood, loop_.get_time());
  return start_queued_readahead() || readahead_fetch_count_ > 0;
}

bool BlockLoader::start_queued_readahead() {
  // A fetch that completes without suspending reenters this function.
  if (std::exchange(is_starting_readahead_, true)) return false;
  bool has_started = false;
  while (readahead_queue_.has_room(readahead_fetch_count_)) {
    const auto neighbor = readahead_queue_.pop_neighbor(loop_.get_time());
    if (!neighbor) break;
    has_started |= read_ahead(neighbor->block_index, neighbor->priority);
  }
  is_starting_readahead_ = false;
  return has_started;
}

void BlockLoader::start_optional_fetch(std::uint64_t block_index) {
  if (optional_blocks_.size() == kMaxOptionalFetchCount ||
      !optional_blocks_.insert(block_index).second)
    return;
  scope_.spawn_task(
      reader_.fetch_data_block(block_index, kIdlePrefetch),
      [this, block_index](const auto& /*result*/) { optional_blocks_.erase(block_index); });
}

void BlockLoader::load_map() {
  if (std::exchange(has_loaded_map_, true)) return;
  const std::size_t page_count =
      std::min(reader_.get_geometry().get_page_count(), kMaxPrefetchedPageCount);
  scope_.spawn_task(run_concurrently(loop_, page_count, SIZE_MAX,
                                     std::bind_front(&BlockLoader::fetch_page, this)));
}

Task<bool> BlockLoader::fetch_block(std::uint32_t block_index, Priority priority, bool is_bulk) {
  const TimePoint start_time = loop_.get_time();
  const std::size_t fetch_count = readahead_fetch_count_ - 1;
  const auto result = co_await reader_.fetch_data_block(block_index, priority, is_bulk);
  const BlockOrigin origin = result && *result ? (*result)->origin : BlockOrigin::kHostCache;
  if (origin == BlockOrigin::kArray) read_around_.record_array_read();
  if (origin == BlockOrigin::kNodeMemory && !is_bulk)
    readahead_queue_.record_latency(loop_.get_time() - start_time, fetch_count);
  if (origin == BlockOrigin::kHostDisk)
    disk_limit_end_time_ = loop_.get_time() + kDiskLimitDuration;
  if (!result) required_read_counts_.erase(block_index);
  pending_blocks_.erase(block_index);
  co_return result.has_value();
}

Task<> BlockLoader::fetch_page(std::size_t page_index) {
  Priority priority{.read_class = ReadClass::kPrefetch};
  static_cast<void>(co_await reader_.fetch_page(page_index, priority, /*is_bulk=*/true));
}

}  // namespace bootcache
