#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "common/metrics.h"
#include "image/block.h"
#include "image/block_source.h"

namespace bootcache {

// Returns whether a request of this class is evidence that later boots will need its block.
constexpr bool counts_as_use(PriorityClass priority_class) {
  return priority_class != PriorityClass::kScan && priority_class != PriorityClass::kWarmUp;
}

struct EvictionOptions {
  // The probation queue holds a tenth of the cache, or this many blocks if that is more, but never
  // more than half. The default keeps the blocks that an agent prefetches until they are read.
  std::size_t min_probation_block_count = 4096;
  // Called on the main loop after a block has left the cache.
  Function<void(const Block&)> on_eviction;
};

// A bounded, scan-resistant set of blocks, keyed by fingerprint. Lookups are thread-safe, do not
// allocate and lock only one of many shards. Everything else runs on the main loop.
//
// The policy is S3-FIFO (Yang et al., SOSP 2023): a probation queue, a main queue with reinsertion,
// and a ghost table of evicted fingerprints. journal/eviction.md measures three changes to it:
// - Reuse counts reach 15 instead of 3, and only a reused block that needs space decrements them.
//   Boot blocks therefore outlast an idle day, although their owner sees one request per host.
// - An insertion examines a bounded number of blocks. If all are in use, the new block is evicted.
// - Reads of different parts of a block are one use.
class MemoryCache {
 public:
  // The memory that is charged for each block, its share of the index included.
  static constexpr std::uint64_t kBytesPerBlock = kBlockSize + 320;

  // `capacity_bytes` covers the blocks and their index. Usage grows with the data.
  MemoryCache(std::uint64_t capacity_bytes, Metrics& metrics, EvictionOptions options = {});
  ~MemoryCache();

  // Counts as a use of the whole block.
  [[nodiscard]] std::optional<Block> find_block(const Fingerprint& fingerprint);
  // Counts as a use of the part that starts at `offset_in_block`. The block has been reused only
  // when an offset repeats.
  [[nodiscard]] std::optional<Block> find_block(const Fingerprint& fingerprint,
                                                std::uint64_t offset_in_block);
  // These two do not count as a use.
  [[nodiscard]] std::optional<Block> peek_block(const Fingerprint& fingerprint);
  [[nodiscard]] bool contains_block(const Fingerprint& fingerprint) const;

  // Does nothing if the block is present, and does not count as a use.
  void insert_block(const Block& block);
  // Counts a use of the whole block, if it is present, without counting a hit.
  void record_use(const Fingerprint& fingerprint);

  [[nodiscard]] std::vector<Fingerprint> list_fingerprints() const;
  [[nodiscard]] std::size_t get_block_count() const {
    return probation_.size() + cold_.size() + main_.size();
  }
  [[nodiscard]] std::uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  // An inserted block stays for at least this many insertions, even if it is never used.
  [[nodiscard]] std::size_t get_probation_block_count() const { return probation_capacity_; }

 private:
  struct Entry;
  struct Shard;

  [[nodiscard]] Shard& get_shard(const Fingerprint& fingerprint) const;
  std::optional<Block> find_and_mark_block(const Fingerprint& fingerprint, std::uint64_t part_mask);
  void admit_block(const Fingerprint& candidate);
  // These three return whether they evicted a block. Reused blocks that they pass move to main_.
  bool evict_cold_block();
  bool evict_aged_block();
  bool evict_from_queue(std::deque<Fingerprint>& queue, int max_probe_count,
                        std::uint8_t decrement);
  // Returns whether the block's reuse count was nonzero, and then subtracts `decrement` from it.
  bool check_reuse(const Fingerprint& fingerprint, std::uint8_t decrement);
  void evict_block(const Fingerprint& fingerprint);
  void register_collector(Metrics& metrics);

  std::uint64_t capacity_bytes_;
  std::size_t max_block_count_;
  std::size_t probation_capacity_;
  std::size_t shard_count_;  // A power of two.
  std::unique_ptr<Shard[]> shards_;
  std::deque<Fingerprint> probation_;
  // Blocks that left probation without a reuse. They fill the space that main_ does not need.
  std::deque<Fingerprint> cold_;
  std::deque<Fingerprint> main_;
  Function<void(const Block&)> on_eviction_;
  Counter& evictions_;
  std::unique_ptr<Metrics::Collector> collector_;
};

}  // namespace bootcache
