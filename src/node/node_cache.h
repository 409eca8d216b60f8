#pragma once

#include <memory>
#include <optional>

#include "cache/disk_tier.h"
#include "cache/memory_cache.h"
#include "cache/read_through_cache.h"
#include "common/async/callback_scope.h"
#include "node/reply_compressor.h"
#include "node/used_block_file.h"

namespace bootcache {

// Fractions of a tier. Speculation leaves the rest to the blocks that boots request, and preloading
// to other versions and the disk's next segment.
inline constexpr double kMaxSpeculationFill = 0.5;
inline constexpr double kMaxPreloadFill = 0.9;
inline constexpr double kMinCollectionFill = 0.4;
static_assert(kMinCollectionFill < kMaxSpeculationFill && kMaxSpeculationFill < kMaxPreloadFill,
              "removed versions must be collected before they stop speculation or preloading");

// A node's memory and disk tiers as one cache, which reads through to `next_source`.
class NodeCache final : public BlockSource {
 public:
  // Has the contract of RpcServer::limit_unsent_replies.
  using ReplyLimiter = Function<std::size_t(std::size_t max_reply_count)>;

  // Lowers disk_options.capacity_bytes if its index would be too large for `memory_bytes`.
  NodeCache(Runtime runtime, const LocalStorage& storage, std::uint64_t memory_bytes,
            DiskTierOptions disk_options, BlockSource& next_source, StallCheck is_source_stalled,
            ReplyLimiter limit_unsent_replies, HangCheck is_read_hung = nullptr);

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override;

  // See ReplyCompressor. A compressed block occupies, and is charged, as much memory as a raw one.
  void compress_block(Block& block, bool is_urgent);

  // Thread-safe. No other function returns a compressed block.
  std::optional<Block> find_block_in_memory(const Fingerprint& fingerprint, Retention retention);

  // These four neither count as a use nor change the content of the cache.
  Task<std::optional<FetchedBlock>> find_block(Fingerprint fingerprint);
  Task<bool> contains_block(Fingerprint fingerprint);
  Task<bool> is_empty();
  // A block that is in both tiers is listed twice.
  Task<> visit_fingerprints(FingerprintVisitor visit_batch);

  void insert_block(const Block& block);
  MemoryCache& get_memory() { return memory_; }

  // Fetches a block that nobody has requested, in idle array time, and evicts no used block for it.
  // A block on the disk is copied to memory while less than the fraction `max_fill` of it is in
  // use. Returns false if there was nothing to do, and kNoSpace for a new block unless
  // has_free_space.
  Task<Result<bool>> load_block(BlockRequest request, double max_fill);

  [[nodiscard]] bool is_in_memory(const Fingerprint& fingerprint) const {
    return memory_.contains_block(fingerprint);
  }
  // Like contains_block, but it can miss blocks; see DiskTier.
  [[nodiscard]] bool is_block_stored(const Fingerprint& fingerprint) const {
    return is_in_memory(fingerprint) || disk_.is_block_stored(fingerprint);
  }
  // These two return true if less than the fraction `max_fill` of the larger tier, or of the
  // memory, is in use.
  [[nodiscard]] bool has_free_space(double max_fill) const {
    return is_disk_larger() ? disk_.has_free_space(max_fill) : has_free_memory(max_fill);
  }
  [[nodiscard]] bool has_free_memory(double max_fill) const;
  [[nodiscard]] bool is_disk_larger() const {
    return disk_.get_limit_bytes() > memory_.get_capacity_bytes();
  }
  // Of the larger tier.
  [[nodiscard]] std::uint64_t get_capacity_bytes() const {
    return std::max(memory_.get_capacity_bytes(), disk_.get_limit_bytes());
  }

  // Increases whenever the cache may have lost a block, except through garbage collection.
  [[nodiscard]] std::uint64_t get_loss_count() const {
    return memory_loss_count_ + disk_.get_loss_count();
  }
  // See DiskTier.
  Task<> check_files() { return disk_.check_files(); }
  Task<bool> verify_block(Fingerprint fingerprint);

  // Both also return if the disk tier is off, fails or is too slow.
  Task<> wait_until_written(Fingerprint fingerprint) {
    return disk_.wait_until_written(fingerprint);
  }
  Task<> flush_blocks();
  // See WriteBehindBuffer::wait_for_recovery.
  Task<> wait_for_disk_recovery() { return disk_.wait_for_recovery(); }

  // Garbage collection; see DiskTier. With a `max_garbage_fraction` of 1, the disk is unchanged.
  void clear_marks();
  void mark_block(const Fingerprint& fingerprint);
  // Marks the blocks of MemoryCache::visit_used_blocks, also those from before a restart.
  Task<> mark_used_blocks(std::uint16_t max_age);
  Task<> erase_unmarked_blocks(double max_garbage_fraction);

 private:
  void handle_eviction(const Block& block);
  void handle_compression(const Block& block);
  void charge_unsent_replies();

  ReplyLimiter limit_unsent_replies_;
  std::uint64_t released_block_count_ = 0;
  std::uint64_t memory_loss_count_ = 0;
  DiskTier disk_;
  MemoryCache memory_;
  std::unique_ptr<BlockSource> memory_tier_;
  ReplyCompressor compressor_{memory_};
  UsedBlockFile used_blocks_;
  CallbackScope main_loop_;
};

}  // namespace bootcache
