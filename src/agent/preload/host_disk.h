#pragma once

#include <atomic>

#include "cache/disk_tier.h"

namespace bootcache {

// The tier between an agent's memory and the cluster. It serves the blocks that the preloader has
// stored, as kHostDisk. It writes nothing by itself, so a block that is not on the disk costs one
// index lookup. When the disk lags, the nodes' caches answer instead (journal/boot-sets.md).
class HostDisk final : public BlockSource {
 public:
  HostDisk(Runtime runtime, const LocalStorage& storage, DiskTierOptions options,
           BlockSource& cluster);

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override;

  DiskTier& get_tier() { return tier_; }

  // See SegmentLog. It is 0 if the disk is off or does not answer.
  Task<std::uint64_t> measure_block_capacity(double space_fraction = 1);
  // Returns the file system's free space, or 0 if it does not answer.
  Task<std::uint64_t> measure_free_bytes();
  // False while the disk fails, and for some minutes after overlays have needed its space.
  [[nodiscard]] bool is_writable() const;
  // Returns once the block is written, or the disk has failed. Precondition: is_writable().
  Task<> store_block(Block block);

  // Deletes `byte_count` of the oldest blocks, or none if there are fewer. Thread-safe and
  // blocking.
  bool release_space(std::uint64_t byte_count);

 private:
  Task<Result<FetchedBlock>> fetch_stored_block(BlockRequest request, Demand& demand);
  Task<Result<FetchedBlock>> fetch_from_node_cache(BlockRequest request, const Demand& demand);
  Task<Result<FetchedBlock>> read_from_disk(Fingerprint fingerprint);
  Task<Result<FetchedBlock>> read_with_hedge(BlockRequest request, const Demand& demand);

  EventLoop& loop_;
  LocalStorage storage_;
  BlockSource& cluster_;
  DiskTier tier_;
  TimePoint lag_end_time_ = TimePoint::min();
  std::atomic<TimePoint> write_resume_time_ = TimePoint::min();
};

}  // namespace bootcache
