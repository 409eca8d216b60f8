#pragma once

#include <boost/unordered_map.hpp>
#include <optional>

#include "cache/disk_timeout_timer.h"
#include "cache/segment_log.h"
#include "common/async/future.h"

namespace bootcache {

// Holds blocks until it has written them to a SegmentLog, whose only writer it is.
//
// A block that is also in the memory cache shares its bytes, so any number of those may wait.
// Evicted blocks take extra memory, and too many of them cause backpressure. A disk that fails, or
// does not end the backpressure in time, is degraded: it delays nothing, and loses the excess.
class WriteBehindBuffer {
 public:
  static constexpr std::size_t kMaxEvictedBlockCount = 320;
  static constexpr Duration kWriteTimeout = 3s;

  // `on_backpressure` receives true when the caller should stop acquiring blocks, and false at most
  // kWriteTimeout later.
  WriteBehindBuffer(Runtime runtime, SegmentLog& log, Function<void(bool)> on_backpressure);

  // Writes, syncs and reclaims space until it is cancelled. Precondition: the log is loaded.
  Task<> run_writer();

  // Both do nothing if the log has the block.
  void add_block(const Block& block);
  void add_evicted_block(const Block& block);
  // Replaces the pending copy of `block`, if any, so that it shares the memory cache's bytes again.
  void store_encoding(const Block& block);

  [[nodiscard]] std::optional<Block> find_block(const Fingerprint& fingerprint) const;
  [[nodiscard]] std::vector<Fingerprint> list_evicted_fingerprints() const;

  [[nodiscard]] bool is_degraded() const { return is_degraded_; }

  // These three also return once the disk is degraded.
  Task<> wait_for_space();
  Task<> wait_until_written(Fingerprint fingerprint);
  Task<> flush_blocks();
  // Waits while the disk has been degraded for less than a minute. A bulk writer calls it before
  // each block, which could otherwise be dropped.
  Task<> wait_for_recovery();
  // Makes the writer compare the log with its files now. It returns early if the disk is too slow.
  Task<> check_files();

 private:
  struct PendingBlock : IntrusiveListHook {
    explicit PendingBlock(Block pending_block) : block(std::move(pending_block)) {}
    Block block;
    bool is_evicted = false;
  };

  // Reclaims space periodically, until there is a block to write.
  Task<> wait_for_blocks();
  Task<Status> write_batch();
  Task<> sync_periodically();
  Task<> wait_for_progress();
  void set_backpressure(bool is_enabled);
  [[nodiscard]] bool has_backpressure() const { return backpressure_timer_.has_value(); }
  void mark_degraded(std::string_view reason);

  EventLoop& loop_;
  SegmentLog& log_;
  Function<void(bool)> on_backpressure_;
  IntrusiveList<PendingBlock> cached_queue_;
  IntrusiveList<PendingBlock> evicted_queue_;
  boost::unordered_map<Fingerprint, PendingBlock> blocks_;
  std::size_t evicted_block_count_ = 0;
  bool is_degraded_ = false;
  TimePoint degradation_time_;
  std::optional<Future<>> file_check_;  // Requested, and not yet started.
  TimePoint next_space_check_time_;
  std::optional<DiskTimeoutTimer> backpressure_timer_;
  WaitQueue block_added_;
  WaitQueue progress_made_;
  Counter& writes_;
  Counter& write_errors_;
  Counter& dropped_writes_;
  Gauge& degraded_gauge_;
  TaskScope sync_task_;
};

}  // namespace bootcache
