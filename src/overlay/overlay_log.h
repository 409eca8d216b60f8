#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <span>
#include <vector>

#include "common/async/event_loop.h"
#include "common/mutex.h"
#include "overlay/extent_index.h"
#include "overlay/overlay_header.h"
#include "overlay/writeback_scheduler.h"

namespace bootcache {

// A guest's write of `length` bytes: `bytes`, or zeroes if `bytes` is empty.
struct OverlayWrite {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  ByteSpan bytes;
  bool is_reserved = false;  // Only for zeroes: overwriting them once must need no new space.

  [[nodiscard]] bool is_hole() const { return bytes.empty() && !is_reserved; }
};

// The overlay file: a header, then an append-only log of checksummed records, whose oldest part may
// be a hole. docs/formats/overlay.md specifies it. An "offset" is on the guest's disk, and a
// "position" is in the file.
//
// Calls can block. One append_* or reserve_space call, one commit_records call and any number of
// read_extents calls may run concurrently.
class OverlayLog {
 public:
  static constexpr std::uint64_t kFirstRecordPosition = LogRange::kFirstPosition;
  static constexpr std::uint64_t kRecordHeaderSize = 32;

  using Range = LogRange;

  enum class ReadMode {
    kBlocking,
    kCachedOnly,  // Rarely blocks, and fails unless the records are in the page cache.
  };

  struct Update {
    // To insert into the index, in this order.
    boost::container::small_vector<OverlayExtent, 4> extents;
    Range range;  // Of the whole log afterwards.
  };

  // `acknowledged_end`, if not null, follows the end of the log. It lets a later process
  // distinguish records that a failed writeback has lost from those that power loss may lose.
  // `journal_storage` has the journals that the header can name.
  OverlayLog(std::unique_ptr<File> file, const OverlayIdentity& identity,
             std::unique_ptr<VolatileValue> acknowledged_end = nullptr,
             std::optional<LocalStorage> journal_storage = std::nullopt)
      : file_(std::move(file)),
        identity_(identity),
        journal_storage_(std::move(journal_storage)),
        acknowledged_end_(std::move(acknowledged_end)) {}

  // Durably formats an empty file.
  Status format_file(std::optional<JournalLink> link = std::nullopt);

  // Verifies every record and inserts it into `index`, without changing the file. The log ends at
  // the first record that is neither valid nor in the journal. Returns kCorruption if that record
  // had been flushed, or appended since the host booted.
  Result<Range> replay_records(ExtentIndex& index);

  // Prepares a replayed log for appending: removes what follows `range`, and commits `range`.
  // Without free space for that, it succeeds and leaves a stale tail. If possible,
  // `reserved_length` bytes of the tail stay allocated, because a full file system may not return
  // freed space.
  Status repair_tail(Range range, std::uint64_t reserved_length, std::optional<JournalLink> link);

  // These two describe the last commit.
  [[nodiscard]] Range get_committed_range() const { return committed_range_; }
  [[nodiscard]] std::optional<JournalLink> get_journal_link() const { return journal_link_; }

  [[nodiscard]] std::uint64_t get_boot_id() const { return identity_.boot_id; }
  [[nodiscard]] bool is_in_memory() const { return is_in_memory_; }
  // False if the file needs no journal, or if its file system lacks ReadMode::kCachedOnly.
  [[nodiscard]] bool supports_journal() const { return supports_journal_; }

  // Removes what follows `range`.
  Status truncate_tail(Range range);

  // True after a failed append, whose records a later append could connect to the log. Before the
  // next append, truncate_tail and commit_records must succeed, followed by clear_stale_tail.
  [[nodiscard]] bool has_stale_tail() const { return has_stale_tail_; }
  void clear_stale_tail() { has_stale_tail_ = false; }

  // Allocates `length` bytes after `range` for later appends, and frees a large excess. After an
  // error the earlier allocation remains. A failed append frees it.
  Status reserve_space(Range range, std::uint64_t length);
  // Returns how many bytes reserve_space would allocate.
  [[nodiscard]] std::uint64_t get_missing_length(Range range, std::uint64_t length) const;

  // Appends `writes` with one system call. After an error the log is still `range`.
  Result<Update> append_writes(Range range, std::span<const OverlayWrite> writes);

  // The space before this position has been freed. It lags behind the log's start until a commit
  // has punched a hole. Thread-safe.
  [[nodiscard]] std::uint64_t get_allocated_start() const { return allocated_start_; }

  // Appends a copy of whatever `index` still uses from the oldest `length` bytes of the log, or
  // from fewer if they are very fragmented. The result's range starts after the records that are
  // then unused. It appends at most 2 * `length` plus one block. After an error the log is still
  // `range`.
  Result<Update> append_live_copies(Range range, std::uint64_t length, const ExtentIndex& index);

  // Makes `range` the durable log, and frees the space before it. It succeeds after an earlier
  // failure only if the affected records can be verified and written again. If they are lost, it
  // commits the header anyway, so that replay_records fails after a reboot too.
  // The header then names `link`. `scheduler`, if not null, paces the writing of the records.
  Status commit_records(Range range, std::optional<JournalLink> link = std::nullopt,
                        WritebackScheduler* scheduler = nullptr);

  // Fills `records` from `position` on. Returns false unless they are whole, valid records in the
  // page cache, and the file still has its name. Thread-safe, and it rarely blocks.
  bool read_cached_records(std::uint64_t position, MutableByteSpan records) const;

  // Starts writing the large aligned steps of the file that `range` completes. Thread-safe.
  void start_writeback(Range range) const;

  // Returns kCorruption if a later process would not find `range` at the file's path. Thread-safe.
  Status check_file(Range range) const;

  // Reads and verifies the concatenated bytes of `extents`. It reads each record once.
  Status read_extents(std::span<const OverlayExtent> extents, MutableByteSpan destination,
                      ReadMode mode) const;

 private:
  struct Record;
  struct RecordScratch;
  using RecordVisitor = absl::FunctionRef<Status(const Record&)>;

  Status check_unknown_tail(Range range);
  Status erase_tail(Range range, std::uint64_t max_length);
  void limit_preallocation(Range appended_range);
  Status store_acknowledged_end(Range range);
  Status rewrite_uncommitted_records(Range range);
  Status load_header();
  Result<std::uint64_t> load_journal_content();
  [[nodiscard]] std::optional<Record> parse_record(std::uint64_t position, ByteSpan header_bytes,
                                                   ByteSpan following_bytes) const;
  [[nodiscard]] std::optional<Record> parse_record(std::uint64_t position, ByteSpan bytes) const;
  Result<Record> read_record(std::uint64_t position, RecordScratch& scratch,
                             ReadMode mode = ReadMode::kBlocking) const;
  // Advances `position` over each record that starts before `limit`, until an error.
  Status scan_records(std::uint64_t& position, std::uint64_t limit, RecordVisitor visit) const;
  Status write_records(std::span<const OverlayWrite> writes, Update& update);
  Result<Update> append_atomically(Range range, absl::FunctionRef<Status(Update&)> append);

  std::unique_ptr<File> file_;
  OverlayIdentity identity_;
  std::optional<LocalStorage> journal_storage_;
  bool is_in_memory_ = file_->is_in_memory();
  bool supports_journal_ = !is_in_memory_ && file_->supports_cached_reads();
  // Replaces the flushed records that the file has lost, until a commit has written them again.
  mutable Mutex journal_mutex_;
  std::shared_ptr<const JournalContent> journal_content_ ABSL_GUARDED_BY(journal_mutex_);
  // For append_*.
  std::unique_ptr<VolatileValue> acknowledged_end_;
  bool has_stale_tail_ = false;
  std::uint64_t allocated_end_ = 0;
  std::uint64_t preallocated_end_ = 0;
  // The end of the latest append, which may be in progress.
  std::atomic<std::uint64_t> appended_end_ = 0;
  // For commit_records.
  Range committed_range_;
  std::optional<JournalLink> journal_link_;
  std::atomic<std::uint64_t> allocated_start_ = kFirstRecordPosition;
  bool has_failed_commit_ = false;
  std::uint64_t rewrite_end_ = 0;  // A failed sync may have affected the records before it.
};

}  // namespace bootcache
