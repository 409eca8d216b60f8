#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <optional>

#include "common/async/future.h"
#include "common/mutex.h"
#include "overlay/overlay_log.h"

namespace bootcache {

// Makes the flushes of all overlays of a host durable together. A writer thread copies the waiting
// records into a prewritten file, with one write and one sync, while the next flushes queue
// (journal/group-commit.md). The file is a ring of two segments.
//
// Thread-safe.
class CommitJournal : public std::enable_shared_from_this<CommitJournal> {
 public:
  // A segment is not overwritten while a reference to it exists.
  struct Segment {
    // Whether it is full. Its holders must then commit their own files, and release it.
    std::atomic<bool> is_sealed = false;
  };
  using Lease = std::shared_ptr<const Segment>;

  struct Request {
    EventLoop* loop;
    const OverlayLog* log;
    JournalLink link;
    LogRange range;
    const Segment* held_segment;  // The caller's latest, or null.
    // It is notified on `loop` when the entry's segment is sealed, unless that is `held_segment`.
    std::weak_ptr<WaitQueue> seal_observer;
  };

  // Durably creates the file, which takes as long as writing `size_bytes`, a multiple of twice
  // kBlockSize.
  static Result<std::shared_ptr<CommitJournal>> create_journal(const LocalStorage& storage,
                                                               std::uint32_t journal_id,
                                                               std::uint64_t size_bytes);

  // Returns a link that differs from the previous 65,535.
  JournalLink make_link() { return {journal_id_, next_session_number_++}; }

  // The result is null unless the records have become durable. That is normal if they are very long
  // or not in the page cache, or if the journal is full.
  Future<Lease> append_entry(Request request);

  // Ends all writes to the file, which therefore keeps the entries that have no lease.
  void retire_journal();
  [[nodiscard]] bool is_retired() const { return is_retired_; }

 private:
  struct QueuedRequest : Request {
    Future<Lease> result;
    bool is_intact = false;  // Its records have been read and verified.
  };

  // Requests whose entries have space in `segment`, from `offset` of the file on.
  struct Group {
    std::vector<QueuedRequest> requests;
    Lease segment;
    std::uint64_t offset = 0;
  };

  struct Writer {
    // The kernel reports a writeback error once per open file, so writers do not share one.
    std::unique_ptr<File> file;
    Bytes records;
  };

  CommitJournal(BlockingExecutor& executor, std::vector<Writer> writers, std::uint32_t journal_id,
                std::uint64_t size_bytes);

  [[nodiscard]] bool is_disk_fast() const;
  [[nodiscard]] bool allows_more_writers() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] std::uint64_t get_entry_size_limit() const;
  void run_writer();
  Group take_next_group() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool start_next_segment() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<Duration> write_group(Writer& writer, Group group);
  Status write_sectors(File& file, JournalEncoder& encoder, std::uint64_t offset);

  BlockingExecutor& executor_;
  std::uint32_t journal_id_;
  std::uint64_t size_bytes_;
  std::atomic<Duration> shortest_write_duration_ = Duration(1h);
  std::atomic<std::uint16_t> next_session_number_ = 0;
  std::atomic<bool> is_retired_ = false;
  Mutex mutex_;
  std::deque<QueuedRequest> queue_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t queued_size_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<Writer> idle_writers_ ABSL_GUARDED_BY(mutex_);
  bool is_writer_starting_ ABSL_GUARDED_BY(mutex_) = false;
  std::size_t awaited_queue_size_ ABSL_GUARDED_BY(mutex_) = 0;
  std::condition_variable queue_filled_;
  std::shared_ptr<Segment> segment_ ABSL_GUARDED_BY(mutex_) = std::make_shared<Segment>();
  std::weak_ptr<Segment> previous_segment_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::pair<EventLoop*, std::weak_ptr<WaitQueue>>> seal_observers_
      ABSL_GUARDED_BY(mutex_);
  std::uint64_t write_offset_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t segment_end_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace bootcache
