#pragma once

#include <optional>
#include <vector>

#include "cache/disk_read_monitor.h"
#include "cache/segment_log.h"
#include "cache/write_behind_buffer.h"
#include "common/async/async_mutex.h"
#include "common/async/work_queue.h"
#include "image/block_source.h"

namespace bootcache {

struct DiskTierOptions {
  // A limit, not a reservation. Below 1 MiB the tier is off, and only deletes its old files.
  std::uint64_t capacity_bytes = 0;
  // Receives true when the next source should start no more reads, and false within 3 s.
  Function<void(bool)> on_backpressure;
};

// Lowers options.capacity_bytes if the index would be too large for a daemon with `memory_bytes`.
DiskTierOptions limit_disk_capacity(DiskTierOptions options, std::uint64_t memory_bytes);

// Receives one batch of a listing.
using FingerprintVisitor = Function<Task<>(std::vector<Fingerprint>)>;

// The tier behind a memory cache. It serves blocks from the local disk, as kNodeDisk, and
// writes those of `next_source` behind. A slow, hung, full or damaged disk is a cache miss, never
// an error. journal/disk-tier.md explains the design.
class DiskTier final : public BlockSource {
 public:
  // Loads the index of the subdirectory "blocks" in the background. A lookup waits until its
  // block is indexed, or loading has ended or become too slow.
  DiskTier(Runtime runtime, const LocalStorage& storage, DiskTierOptions options,
           BlockSource& next_source);

  // The caller keeps the block in memory, and later passes it to store_evicted_block.
  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override;

  // If a slow disk may have the block, it polls the disk until the next source answers. It stores
  // nothing.
  Task<Result<FetchedBlock>> fetch_from_next_source(BlockRequest request, Demand& demand,
                                                    BlockOrigin disk_origin);

  // Does not use the next source.
  Task<std::optional<FetchedBlock>> find_block(Fingerprint fingerprint);
  // Does not read or verify the block.
  Task<bool> contains_block(Fingerprint fingerprint);
  // Reads the block, and forgets it if it is damaged. It waits for a paused disk, but returns false
  // for one that stays too slow.
  Task<bool> verify_block(Fingerprint fingerprint);
  // Like contains_block, for written blocks only. It misses some until the index is loaded.
  [[nodiscard]] bool is_block_stored(const Fingerprint& fingerprint) const {
    return log_.find_location(fingerprint).has_value();
  }
  [[nodiscard]] bool is_loading() const { return load_timer_.has_value(); }
  Task<> wait_until_loaded();
  // Forgets the blocks of deleted and truncated files. Call it before reporting what is stored.
  Task<> check_files() { return write_buffer_.check_files(); }
  // Increases whenever the tier loses stored blocks, except through garbage collection.
  [[nodiscard]] std::uint64_t get_loss_count() const { return log_.get_loss_count(); }
  Task<bool> is_empty();
  // Lists, at least once, each block that is not in the memory cache when the call starts. It
  // waits for a slow disk, and skips the files that keep failing.
  Task<> visit_fingerprints(FingerprintVisitor& visit_batch);

  // A tier that is off or degraded has neither. See SegmentLog.
  [[nodiscard]] std::uint64_t get_limit_bytes() const {
    return write_buffer_.is_degraded() ? 0 : log_.get_limit_bytes();
  }
  [[nodiscard]] bool has_free_space(double max_fill) const {
    return !write_buffer_.is_degraded() && log_.has_free_space(max_fill);
  }

  // For a block that the memory cache got without fetch_block.
  void store_block(const Block& block);
  // For every block that leaves the memory cache.
  void store_evicted_block(const Block& block);
  // Like store_evicted_block, but it starts no write of a block that the disk has dropped.
  void release_block(const Block& block) {
    if (write_buffer_.find_block(block.get_fingerprint())) store_evicted_block(block);
  }
  // See WriteBehindBuffer. Until it is written, the tier returns the block with that encoding.
  void store_encoding(const Block& block) { write_buffer_.store_encoding(block); }

  // Garbage collection, as in MemoryCache. It frees each segment in which unmarked blocks exceed
  // `max_garbage_fraction`, and writes its marked blocks again.
  void clear_marks() { log_.get_index().clear_marks(); }
  void mark_block(const Fingerprint& fingerprint) { log_.get_index().mark_block(fingerprint); }
  [[nodiscard]] bool is_block_marked(const Fingerprint& fingerprint) const {
    const std::optional<DiskLocation> location = log_.find_location(fingerprint);
    return location && location->is_marked;
  }
  Task<> erase_unmarked_blocks(double max_garbage_fraction);

  // Both also return if the disk fails or is too slow.
  Task<> wait_until_written(Fingerprint fingerprint) {
    return write_buffer_.wait_until_written(fingerprint);
  }
  Task<> flush_blocks() { return write_buffer_.flush_blocks(); }

  [[nodiscard]] bool is_degraded() const { return write_buffer_.is_degraded(); }
  // See WriteBehindBuffer.
  Task<> wait_for_recovery() { return write_buffer_.wait_for_recovery(); }

  // These have the contracts of measure_block_capacity and delete_oldest_segments in SegmentLog.
  // `storage` is the constructor's.
  Task<Result<std::uint64_t>> measure_block_capacity(double space_fraction) {
    return log_.measure_block_capacity(space_fraction);
  }
  static bool delete_oldest_blocks(const LocalStorage& storage, std::uint64_t byte_count);

 private:
  struct PendingRead {
    DiskLocation location;
    Future<std::optional<Block>> result;
  };

  [[nodiscard]] bool may_contain_block(const Fingerprint& fingerprint) const {
    return (is_enabled_ && !is_index_loaded_) || is_block_stored(fingerprint);
  }
  Task<Result<FetchedBlock>> poll_disk(Fingerprint fingerprint, BlockOrigin origin);
  Task<> load_and_write();
  void start_load_timer();
  void record_load_progress(std::size_t segment_count);
  Task<> wait_until_indexed(Fingerprint fingerprint);
  Task<> compact_segment(std::uint32_t segment_number, double max_garbage_fraction);
  void unblock_lookups();
  Task<std::optional<Block>> read_with_timeout(DiskLocation location);
  Task<> read_block(PendingRead read);

  EventLoop& loop_;
  bool is_enabled_;
  BlockSource& next_source_;
  SegmentLog log_;
  WriteBehindBuffer write_buffer_;
  DiskReadMonitor read_monitor_;
  std::optional<DiskTimeoutTimer> load_timer_;  // Set while lookups wait for the index.
  WaitQueue load_progressed_;
  bool is_index_loaded_ = false;
  bool has_load_failed_ = false;
  AsyncSemaphore verification_slots_;
  std::optional<TimePoint> verification_deadline_;  // Set until the disk has recovered.
  Counter& hits_;
  Counter& read_errors_;
  Counter& bypassed_reads_;
  WorkQueue<PendingRead> read_queue_;
  TaskScope tasks_;
};

}  // namespace bootcache
