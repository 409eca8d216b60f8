#include "node/node_cache.h"

#include "cache/read_through_cache.h"
#include "common/log.h"

namespace bootcache {
namespace {

// A daemon may exceed --memory by 5% plus 64 MiB. The disk index gets 4% plus 12 MiB of that.
DiskTierOptions limit_disk_capacity(DiskTierOptions options, std::uint64_t memory_bytes) {
  const std::uint64_t index_bytes = memory_bytes / 25 + 12 * kMiB;
  const std::uint64_t max_capacity_bytes = index_bytes / DiskIndex::kBytesPerBlock * kBlockSize;
  if (options.capacity_bytes > max_capacity_bytes) {
    log_info("disk_capacity_limited", "requested_bytes={} effective_bytes={} fix='raise --memory'",
             options.capacity_bytes, max_capacity_bytes);
    options.capacity_bytes = max_capacity_bytes;
  }
  return options;
}

}  // namespace

NodeCache::NodeCache(Runtime runtime, const LocalStorage& storage, std::uint64_t memory_bytes,
                     DiskTierOptions disk_options, BlockSource& next_source)
    : disk_(runtime, storage, limit_disk_capacity(std::move(disk_options), memory_bytes),
            next_source),
      memory_(memory_bytes, runtime.metrics,
              {.probation_fraction = 0.03,
               .min_probation_block_count = 0,
               .on_eviction = [this](const Block& block) { disk_.store_evicted_block(block); }}),
      memory_tier_(make_read_through_cache(runtime, memory_, BlockOrigin::kNodeMemory, disk_)) {}

std::optional<Block> NodeCache::find_block_in_memory(const Fingerprint& fingerprint,
                                                     PriorityClass priority_class) {
  return memory_.find_block(fingerprint, get_block_use(priority_class));
}

Task<std::optional<FetchedBlock>> NodeCache::find_block(Fingerprint fingerprint) {
  if (std::optional<Block> block = memory_.peek_block(fingerprint)) {
    co_return FetchedBlock{.block = std::move(*block), .origin = BlockOrigin::kNodeMemory};
  }
  co_return co_await disk_.find_block(fingerprint);
}

Task<bool> NodeCache::contains_block(Fingerprint fingerprint) {
  if (memory_.contains_block(fingerprint)) co_return true;
  co_return co_await disk_.contains_block(fingerprint);
}

Task<bool> NodeCache::is_empty() {
  if (memory_.get_block_count() > 0) co_return false;
  co_return co_await disk_.is_empty();
}

Task<> NodeCache::visit_fingerprints(FingerprintVisitor visit_batch) {
  co_await visit_batch(memory_.list_fingerprints());
  co_await disk_.visit_fingerprints(visit_batch);
}

void NodeCache::insert_block(const Block& block) {
  disk_.store_block(block);
  memory_.insert_block(block);
}

}  // namespace bootcache
