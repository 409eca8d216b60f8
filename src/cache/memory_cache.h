#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "common/async/event_loop.h"
#include "common/metrics.h"
#include "common/moving_average.h"
#include "image/block.h"
#include "image/block_source.h"

namespace bootcache {

struct EvictionOptions {
  // The probation queue holds this fraction of the cache, or this many blocks if that is more, but
  // never more than half. The defaults keep the blocks that an agent prefetches until they are
  // read.
  double probation_fraction = 0.1;
  std::size_t min_probation_block_count = 4096;
  // Called on the main loop after a block has left the cache.
  Function<void(const Block&)> on_eviction;
};

// A bounded, scan-resistant set of blocks, keyed by fingerprint. Lookups are thread-safe, do not
// allocate and lock only one of many shards. Everything else runs on the main loop.
//
// The policy is S3-FIFO (Yang et al., SOSP 2023): a probation queue, a main queue with reinsertion,
// and a ghost table of evicted fingerprints. journal/eviction.md measures these changes to it:
// - Reuse counts reach 15 instead of 3, and only a reused block that needs space decrements them.
//   Boot blocks therefore outlast an idle day, although their owner sees one request per host.
// - Blocks that are common to all boots have their own queue, which displaces the others.
// - An insertion examines a bounded number of blocks. If all are in use, the new block is evicted.
// - Blocks that nobody has requested yet have their own queue, which displaces no other.
// - Reads of different parts of a block are one use.
// - While the cache is thrashing, probation leaves most of its space to reused blocks
//   (journal/overload.md).
class MemoryCache {
 public:
  // The memory that is charged for each block, its share of the index included.
  static constexpr std::uint64_t kBytesPerBlock = kBlockSize + 320;

  // `capacity_bytes` covers the blocks and their index. Usage grows with the data.
  MemoryCache(std::uint64_t capacity_bytes, Metrics& metrics, EvictionOptions options = {});
  ~MemoryCache();

  // Counts as a use of the whole block.
  [[nodiscard]] std::optional<Block> find_block(const Fingerprint& fingerprint,
                                                Retention use = Retention::kRead);
  // Counts as a use of the part that starts at `offset_in_block`. The block has been reused only
  // when an offset repeats.
  [[nodiscard]] std::optional<Block> find_block(const Fingerprint& fingerprint,
                                                std::uint64_t offset_in_block);
  // These two do not count as a use.
  [[nodiscard]] std::optional<Block> peek_block(const Fingerprint& fingerprint);
  [[nodiscard]] bool contains_block(const Fingerprint& fingerprint) const;

  // These two copy from and to the cached copy of `block`, if any, whose encoding can differ. They
  // are thread-safe, and count neither a use nor a hit.
  void load_encoding(Block& block) const;
  void store_encoding(const Block& block);

  // Does nothing if the block is present, and does not count as a use.
  void insert_block(const Block& block);
  // Like insert_block, but until the block is used, it is evicted before any other, newest first.
  void insert_unrequested_block(const Block& block);
  // Counts a use of the whole block, if it is present, without counting a hit.
  void record_use(const Fingerprint& fingerprint, Retention use = Retention::kRead);
  // Ranks the block, if it is present, at least like one that has been reused once.
  void retain_block(const Fingerprint& fingerprint);

  // Garbage collection. A block is marked by its insertion and by mark_block, until clear_marks.
  void clear_marks() { ++mark_epoch_; }
  void mark_block(const Fingerprint& fingerprint);
  void set_use_period(std::uint16_t period) { use_period_ = period; }
  [[nodiscard]] std::uint16_t get_use_age(std::uint16_t period) const {
    return use_period_ - period;
  }
  using UseVisitor = Function<void(const Fingerprint&, std::uint16_t use_period)>;
  // Calls `visit` for each block whose last use of the whole block is at most `max_age` periods
  // old. It yields to `loop` between batches.
  Task<> visit_used_blocks(EventLoop& loop, std::uint16_t max_age, UseVisitor visit);
  // Calls `on_erasure` instead of on_eviction. It yields to `loop` between batches, and can then
  // skip a few blocks.
  Task<> erase_unmarked_blocks(EventLoop& loop, Function<void(const Block&)> on_erasure = {});

  // Leaves the memory of `block_count` blocks, at most get_max_reserved_block_count(), to another
  // user, from the next insertion on. It replaces the previous reservation.
  void set_reserved_block_count(std::size_t block_count) {
    reserved_block_count_ = std::min(block_count, get_max_reserved_block_count());
  }
  // Lowers the capacity at once, or restores it, but keeps a few MiB. A reservation is taken to be
  // part of the reduction.
  void set_limit_bytes(std::uint64_t limit_bytes);
  [[nodiscard]] bool is_limited() const { return withheld_block_count_ > 0; }
  // Applies the reservation at once. It must not be called from on_eviction.
  void evict_for_reservation();
  [[nodiscard]] std::size_t get_max_reserved_block_count() const { return max_block_count_ / 2; }

  [[nodiscard]] std::vector<Fingerprint> list_fingerprints() const;
  [[nodiscard]] std::size_t get_block_count() const {
    return probation_.size() + cold_.size() + main_.size() + common_.size() + unrequested_.size();
  }
  [[nodiscard]] std::size_t get_free_block_count() const {
    return get_block_limit() - std::min(get_block_limit(), get_block_count());
  }
  // Returns how many blocks have left probation and were never reused. Its time is linear in that.
  [[nodiscard]] std::size_t count_cold_blocks();
  [[nodiscard]] std::uint64_t get_capacity_bytes() const {
    return capacity_bytes_ - withheld_block_count_ * kBytesPerBlock;
  }
  // An inserted block stays for at least this many insertions, even if it is never used, unless
  // is_limited() or the cache has recently been thrashing.
  [[nodiscard]] std::size_t get_probation_block_count() const {
    return is_thrashing() ? min_probation_capacity_ : probation_capacity_;
  }
  // Returns whether many of the recent insertions were of blocks that had been used and evicted.
  [[nodiscard]] bool is_thrashing() const;

 private:
  struct Entry;
  struct Shard;
  using Queue = std::deque<Fingerprint>;

  [[nodiscard]] std::size_t get_block_limit() const {
    return max_block_count_ - std::max(reserved_block_count_, withheld_block_count_);
  }
  void trim_probation();
  [[nodiscard]] Shard& get_shard(const Fingerprint& fingerprint) const;
  // Calls `visit` with the block's entry, if any, while its shard is locked.
  template <typename Visitor>
  bool visit_entry(const Fingerprint& fingerprint, Visitor visit) const;
  template <typename Marker>
  std::optional<Block> find_and_mark_block(const Fingerprint& fingerprint, Marker mark_entry);
  // Returns false if the block is present.
  bool insert_entry(const Block& block, bool is_requested);
  void admit_block(const Fingerprint& candidate);
  // These three return whether they evicted a block.
  bool evict_unrequested_block();
  bool evict_for_queue(const Queue& destination);
  // Evicts the first block that belongs in cold_ or, if `is_forced`, in `queue`.
  bool evict_from_queue(Queue& queue, int max_probe_count, bool is_forced = false);
  // Returns the queue that the block's uses have earned, and then subtracts `decrement` from them.
  Queue& select_queue(const Fingerprint& fingerprint, std::uint8_t decrement);
  void evict_block(const Fingerprint& fingerprint);
  void register_collector(Metrics& metrics);

  std::uint64_t capacity_bytes_;
  std::size_t max_block_count_;
  std::size_t reserved_block_count_ = 0;
  std::size_t withheld_block_count_ = 0;  // By set_limit_bytes.
  std::size_t probation_capacity_;
  std::size_t min_probation_capacity_;
  std::size_t shard_count_;  // A power of two.
  std::unique_ptr<Shard[]> shards_;
  Queue probation_;
  // Blocks that left probation without a reuse. They fill the space that the others do not need.
  Queue cold_;
  Queue main_;
  Queue common_;  // Blocks with a use of Retention::kCommon.
  Queue unrequested_;
  std::uint32_t mark_epoch_ = 0;
  std::atomic<std::uint16_t> use_period_ = 0;
  MovingAverage ghost_hit_fraction_{/*max_sample_count=*/4096, /*initial_mean=*/0};
  std::uint64_t main_candidate_count_ = 0;
  Function<void(const Block&)> on_eviction_;
  Counter& evictions_;
  std::unique_ptr<Metrics::Collector> collector_;
};

}  // namespace bootcache
