#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>

#include "common/async/future.h"
#include "common/mutex.h"
#include "overlay/overlay_log.h"

namespace bootcache {

// Makes the flushes of all overlays of a host durable together. One thread copies the waiting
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
  };

  CommitJournal(BlockingExecutor& executor, std::unique_ptr<File> file, std::uint32_t journal_id,
                std::uint64_t size_bytes);

  void run_writer();
  void wait_for_requests(std::size_t request_count, Duration timeout);
  std::vector<QueuedRequest> take_next_group();
  bool start_next_segment() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool write_group(std::vector<QueuedRequest> group);
  Status write_sectors(JournalEncoder& encoder);

  BlockingExecutor& executor_;
  std::unique_ptr<File> file_;
  std::uint32_t journal_id_;
  std::uint64_t size_bytes_;
  std::atomic<std::uint64_t> entry_size_limit_;
  std::atomic<std::uint16_t> next_session_number_ = 0;
  std::atomic<bool> is_retired_ = false;
  Mutex mutex_;
  std::deque<QueuedRequest> queue_ ABSL_GUARDED_BY(mutex_);
  bool is_writer_running_ ABSL_GUARDED_BY(mutex_) = false;
  std::size_t awaited_queue_size_ ABSL_GUARDED_BY(mutex_) = 0;
  std::condition_variable queue_filled_;
  // For run_writer.
  std::shared_ptr<Segment> segment_ = std::make_shared<Segment>();
  std::weak_ptr<Segment> previous_segment_;
  std::vector<std::pair<EventLoop*, std::weak_ptr<WaitQueue>>> seal_observers_;
  std::uint64_t write_offset_ = 0;
  std::uint64_t segment_end_;
  Bytes records_;
};

}  // namespace bootcache
