#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/async/future.h"
#include "common/byte_range.h"
#include "common/os/buffer.h"
#include "common/os/local_storage.h"
#include "overlay/log_committer.h"
#include "overlay/space_policy.h"

namespace bootcache {

struct OverlayOptions {
  std::string file_name;
  OverlayIdentity identity;
  // The log's acknowledged end; see OverlayLog. If empty, every loss of unflushed writes counts as
  // power loss.
  std::string acknowledged_end_path;
  // If set, it runs calls of a few microseconds instead of the storage's executor; see
  // InlineExecutors.
  BlockingExecutor* short_call_executor = nullptr;
  // If null, the overlay may fill its file system.
  SpacePolicy* space_policy = nullptr;
  // Caps the sum of the index's data bytes and reserved bytes.
  std::optional<std::uint64_t> limit_bytes;
  // Bounds the index's memory. It may have this many extents, plus one for each 4 KiB of the disk.
  std::uint64_t extra_extent_count = 1 << 20;
  // Compaction runs while the log is longer than twice its live content plus this length. Each step
  // processes a quarter of this length. Both are shorter if the file system has little free space.
  std::uint64_t compaction_slack_bytes = 32 * kMiB;
  FlushPolicy flush_policy;
};

enum class OverlayOpenMode {
  kCreate,    // Durably replaces the file with an empty overlay.
  kRecover,   // The file must be intact, apart from unflushed writes before a reboot.
  kReadOnly,  // Like kRecover, but never changes the file. Writes fail.
};

// One desktop's writes, on the local disk. It tracks ranges to the byte, so it never needs the base
// image. All file access runs on executors, where writes and flushes occupy at most
// one thread each.
//
// Precondition of every range: it is nonempty and inside the disk. Destroy the overlay when no task
// of a caller is in progress and close_overlay has completed, or after the executor has stopped.
class Overlay {
 public:
  // Returns kNotFound or kCorruption if an existing overlay was expected but is missing or damaged.
  static Task<Result<std::unique_ptr<Overlay>>> open_overlay(EventLoop& loop, LocalStorage storage,
                                                             OverlayOptions options,
                                                             OverlayOpenMode mode);

  [[nodiscard]] std::uint64_t get_size_bytes() const { return options_.identity.get_disk_size(); }
  // Reflects every completed write.
  [[nodiscard]] const ExtentIndex& get_index() const { return index_; }
  // The file system space of the log and of the reserved zeroes.
  [[nodiscard]] std::uint64_t get_allocated_bytes() const;

  // Returns the concatenated bytes of `ranges`, which the index covers completely. Every buffer but
  // the last is full, so many short ranges take little memory.
  Task<Result<std::vector<Buffer>>> read_ranges(std::vector<ByteRange> ranges);

  // Writes take effect in the order in which their tasks start.
  // A completed write survives the death of the process. A failed one changes nothing, though a
  // crash before the next sync can apply part of it. The error is kNoSpace if a limit is exceeded
  // or the file system is full.
  Task<Status> apply_write(OverlayWrite write);

  // Waits until the writes that have started so far have completed or failed.
  Task<> wait_for_writes();

  // Makes every completed write survive power loss. Concurrent calls share a sync.
  Task<Status> flush_writes() { return committer_->flush_records(); }

  // Returns kCorruption if the file has been removed, replaced or hidden by a mount since it was
  // opened. Flushes then fail too.
  Task<Status> check_file();

  // Lets close_overlay skip its commit, because no later process will recover this file.
  void discard_writes() { is_discarded_ = true; }

  // Ends compaction and the use of the journal.
  Task<> close_overlay();

  // Like close_overlay, and it also flushes, for a process that is about to exit.
  Task<Status> run_final_flush();

 private:
  // It is in the frame of its apply_write task.
  struct PendingWrite : IntrusiveListHook {
    OverlayWrite write;
    std::uint64_t write_index;
    WaitQueue completion;
    Status result;
  };

  Overlay(EventLoop& loop, BlockingExecutor& executor, OverlayOptions options);

  Result<FlushTarget> load_file(const LocalStorage& storage, OverlayOpenMode mode);
  Task<> stop_compaction();
  [[nodiscard]] BlockingExecutor& select_executor(bool is_short_call) const;
  Task<> run_writer();
  Task<Status> remove_stale_tail();
  [[nodiscard]] bool exceeds_uncommitted_limit() const;
  Task<Status> prepare_append();
  [[nodiscard]] Callback make_writer_resumption() const;
  void start_append();
  void update_space_state(const Status& status);
  void complete_batch(IntrusiveList<PendingWrite>& batch, const Status& status);
  IntrusiveList<PendingWrite> take_next_batch();
  [[nodiscard]] std::uint64_t compute_growth(const OverlayWrite& write) const;
  [[nodiscard]] Status check_extent_limit(const OverlayWrite& write) const;
  Status allocate_log_space(std::uint64_t length);
  Result<SpacePolicy::Reservation> reserve_space(std::span<const OverlayWrite> writes);
  [[nodiscard]] SpacePolicy::ScratchSpace reserve_scratch_space(std::uint64_t max_bytes) const;
  [[nodiscard]] bool needs_compaction() const;
  [[nodiscard]] std::uint64_t get_slack_limit() const;
  Task<> compact_after_append(std::uint64_t appended_length);
  Task<> run_compaction_step();
  Task<Status> compact_oldest_records();
  Status apply_update(const Result<OverlayLog::Update>& update);

  EventLoop& loop_;
  BlockingExecutor& executor_;
  OverlayOptions options_;
  std::optional<OverlayLog> log_;
  // Only the writer task changes these two, so its blocking work can read them.
  ExtentIndex index_;
  OverlayLog::Range range_;
  std::optional<LogCommitter> committer_;
  std::uint64_t compaction_retry_position_ = 0;
  bool is_compaction_stopped_ = false;
  bool is_discarded_ = false;
  bool lacks_reservation_ = false;  // Recovery could not allocate the space of the reserved ranges.
  // The start of the log when an append lacked space. It is cleared when an append of data succeeds
  // after compaction, because a shorter append can succeed although no space has been freed.
  std::optional<std::uint64_t> out_of_space_start_;
  IntrusiveList<PendingWrite> pending_writes_;
  std::vector<OverlayWrite> batch_writes_;  // Of the batch that is being appended.
  Result<OverlayLog::Update> append_result_ = OverlayLog::Update();
  std::shared_ptr<WaitQueue> suspended_writer_ = std::make_shared<WaitQueue>(loop_);
  bool is_writer_idle_ = false;
  std::uint64_t started_write_count_ = 0;
  std::uint64_t finished_write_count_ = 0;
  bool is_own_permit_used_ = false;
  WaitQueue read_completions_{loop_};
  WaitQueue writer_progress_{loop_};
  TaskScope writer_scope_;
};

}  // namespace bootcache
