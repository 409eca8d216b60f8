#include "node/node_cache.h"

#include "cluster/transport/message.h"

namespace bootcache {
namespace {

// The usual backlog of busy links, which the margin above --memory covers.
constexpr std::size_t kUnchargedReplyCount = 64;
constexpr std::uint64_t kReleasesPerReplyCheck = 32;

}  // namespace

NodeCache::NodeCache(Runtime runtime, const LocalStorage& storage, std::uint64_t memory_bytes,
                     DiskTierOptions disk_options, BlockSource& next_source,
                     StallCheck is_source_stalled, ReplyLimiter limit_unsent_replies,
                     HangCheck is_read_hung)
    : limit_unsent_replies_(std::move(limit_unsent_replies)),
      disk_(runtime, storage, limit_disk_capacity(std::move(disk_options), memory_bytes),
            next_source),
      memory_(memory_bytes, runtime.metrics,
              {.probation_fraction = 0.03,
               .min_probation_block_count = 0,
               .on_eviction = [this](const Block& block) { handle_eviction(block); }}),
      memory_tier_(make_read_through_cache(runtime, memory_, BlockOrigin::kNodeMemory, disk_,
                                           std::move(is_source_stalled), std::move(is_read_hung))),
      used_blocks_(runtime.loop, storage, memory_, /*is_enabled=*/disk_.get_limit_bytes() > 0),
      main_loop_(runtime.loop) {}

Task<Result<FetchedBlock>> NodeCache::fetch_block(BlockRequest request, Demand& demand) {
  EventLoop& loop = main_loop_.get_loop();
  const TimePoint start_time = loop.get_time();
  FetchedBlock fetched = CO_TRY(co_await memory_tier_->fetch_block(request, demand));
  fetched.block.decompress_bytes();
  // The request may have joined an older fetch.
  fetched.array_queue_time = std::min(fetched.array_queue_time, loop.get_time() - start_time);
  co_return fetched;
}

void NodeCache::compress_block(Block& block, bool is_urgent) {
  if (!compressor_.compress_block(block, is_urgent)) return;
  main_loop_.defer_callback([this, block] { handle_compression(block); });
}

std::optional<Block> NodeCache::find_block_in_memory(const Fingerprint& fingerprint,
                                                     Retention retention) {
  return memory_.find_block(fingerprint, retention);
}

Task<std::optional<FetchedBlock>> NodeCache::find_block(Fingerprint fingerprint) {
  std::optional<FetchedBlock> fetched;
  if (std::optional<Block> block = memory_.peek_block(fingerprint)) {
    fetched = FetchedBlock{.block = std::move(*block), .origin = BlockOrigin::kNodeMemory};
  } else {
    fetched = co_await disk_.find_block(fingerprint);
  }
  if (fetched) fetched->block.decompress_bytes();
  co_return fetched;
}

Task<bool> NodeCache::contains_block(Fingerprint fingerprint) {
  if (memory_.contains_block(fingerprint)) co_return true;
  co_return co_await disk_.contains_block(fingerprint);
}

Task<bool> NodeCache::verify_block(Fingerprint fingerprint) {
  if (memory_.contains_block(fingerprint)) co_return true;
  co_return co_await disk_.verify_block(fingerprint);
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

Task<Result<bool>> NodeCache::load_block(BlockRequest request, double max_fill) {
  if (is_in_memory(request.fingerprint)) co_return false;
  const bool is_on_disk = co_await disk_.contains_block(request.fingerprint);
  const bool is_for_disk = !has_free_memory(max_fill);
  if (is_on_disk && is_for_disk) co_return false;
  if (!is_on_disk && !has_free_space(max_fill)) {
    co_return make_error(
        ErrorCode::kNoSpace,
        "the node's cache of {} is about {:.0f}% full; raise --disk or --memory, or add nodes",
        format_size(get_capacity_bytes()), 100 * max_fill);
  }
  request.is_unrequested = true;
  Demand demand(kIdlePreload);
  CO_TRY(co_await fetch_block(request, demand));
  // Evicted blocks that wait for the disk would cause backpressure, which pauses boots too.
  if (is_for_disk) co_await wait_until_written(request.fingerprint);
  co_return true;
}

Task<> NodeCache::flush_blocks() {
  co_await disk_.flush_blocks();
  if (!disk_.is_degraded()) co_await used_blocks_.save_blocks();
}

void NodeCache::clear_marks() {
  memory_.clear_marks();
  disk_.clear_marks();
}

void NodeCache::mark_block(const Fingerprint& fingerprint) {
  memory_.mark_block(fingerprint);
  disk_.mark_block(fingerprint);
}

Task<> NodeCache::mark_used_blocks(std::uint16_t max_age) {
  const auto mark_used_block = [this](const Fingerprint& fingerprint, std::uint16_t /*period*/) {
    mark_block(fingerprint);
  };
  co_await used_blocks_.visit_blocks(max_age, mark_used_block);
  co_await memory_.visit_used_blocks(main_loop_.get_loop(), max_age, mark_used_block);
}

Task<> NodeCache::erase_unmarked_blocks(double max_garbage_fraction) {
  co_await memory_.erase_unmarked_blocks(
      main_loop_.get_loop(), [this](const Block& block) { disk_.release_block(block); });
  if (max_garbage_fraction < 1) co_await disk_.erase_unmarked_blocks(max_garbage_fraction);
}

bool NodeCache::has_free_memory(double max_fill) const {
  return memory_.get_block_count() * MemoryCache::kBytesPerBlock <
         max_fill * memory_.get_capacity_bytes();
}

void NodeCache::handle_eviction(const Block& block) {
  if (!is_disk_larger()) ++memory_loss_count_;
  disk_.store_evicted_block(block);
  charge_unsent_replies();
}

void NodeCache::handle_compression(const Block& block) {
  disk_.store_encoding(block);
  charge_unsent_replies();
  memory_.evict_for_reservation();
}

// An unsent reply keeps its bytes allocated after the cache has evicted or compressed them.
void NodeCache::charge_unsent_replies() {
  if (released_block_count_++ % kReleasesPerReplyCheck != 0) return;
  const std::size_t reply_count =
      limit_unsent_replies_(kUnchargedReplyCount + std::max(memory_.get_max_reserved_block_count(),
                                                            kMaxOutstandingRequests));
  memory_.set_reserved_block_count(reply_count - std::min(reply_count, kUnchargedReplyCount));
}

}  // namespace bootcache
