#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "common/async/future.h"
#include "overlay/journal_provider.h"
#include "overlay/overlay_log.h"

namespace bootcache {

// Where an overlay's flushes go. If both members are null, each one commits the overlay's file.
struct FlushTarget {
  std::shared_ptr<CommitJournal> journal;
  std::optional<JournalLink> link;  // Names `journal`, or is kVolatileLink.
};

struct FlushPolicy {
  JournalProvider* journal_provider = nullptr;
  // If null, only the kernel limits and paces the writing of uncommitted records.
  WritebackScheduler* writeback_scheduler = nullptr;
  // Flushes do nothing, and recovery after a host crash fails. It is off by default, because it
  // gives up the guarantee for power loss. It saves all waiting for flushes, so turn it on where
  // every disk is discarded after a crash anyway (journal/group-commit.md).
  bool is_volatile = false;

  // Thread-safe.
  [[nodiscard]] FlushTarget select_target(const OverlayLog& log) const;
};

// Makes one overlay's records durable. A "commit" syncs the overlay's own file twice. A "flush"
// uses the host's journal instead if it can, and a "checkpoint" is the commit that later frees the
// journal's space.
//
// Destroy it when no task of a caller is in progress and close_log has completed, or after the
// executor has stopped.
class LogCommitter {
 public:
  struct Dependencies {
    EventLoop& loop;
    BlockingExecutor& executor;
    BlockingExecutor& short_call_executor;
    OverlayLog& log;
    const LogRange& range;  // Of the completed writes.
    FlushPolicy policy;
  };

  // An overlay stops using the journal after this long without a flush, so that the files of
  // stopped and saved guests are complete by themselves.
  static constexpr Duration kIdleTimeout = 30s;

  LogCommitter(const Dependencies& dependencies, FlushTarget target);
  ~LogCommitter();

  // Both cover the log as it is when they start. Concurrent calls share a sync.
  Task<Status> flush_records();
  Task<Status> commit_records();
  // Like commit_records, but it always starts a new commit.
  Task<Status> force_commit();

  // Starts a commit in the background if many records are unflushed. Call it after each append.
  void observe_append();
  // Returns whether so many are unflushed that appends should wait for a commit.
  [[nodiscard]] bool exceeds_unflushed_limit() const;

  // Ends the use of the journal and commits the flushed records. With `commits_all_records`, it
  // commits the others too, and the file then needs no journal.
  Task<Status> close_log(bool commits_all_records);
  // Like close_log, but the flushed records need not survive.
  Task<> discard_log();

  [[nodiscard]] const LogRange& get_committed_range() const { return committed_range_; }
  [[nodiscard]] bool has_journal_entries() const { return !held_segments_.empty(); }

 private:
  struct HeldSegment {
    std::shared_ptr<CommitJournal> journal;
    CommitJournal::Lease lease;
    std::uint64_t records_end;
  };

  [[nodiscard]] bool is_writeback_paced() const;
  Task<bool> append_journal_entry();
  void update_target(bool uses_journal);
  Task<Status> run_commit(bool uses_journal = true);
  Task<> run_checkpoints();
  Task<> stop_checkpoints();

  Dependencies parts_;
  LogRange committed_range_;
  std::uint64_t flushed_end_;
  std::optional<Future<Status>> running_commit_;
  FlushTarget target_;
  bool is_link_committed_;  // The last commit stored the target's link, and succeeded.
  bool has_commit_failed_ = false;
  bool is_appending_ = false;
  bool is_closed_ = false;
  std::deque<HeldSegment> held_segments_;
  WaitQueue progress_;
  std::shared_ptr<WaitQueue> checkpoint_requests_;
  TaskScope checkpoint_scope_;
  TaskScope background_commit_scope_;
};

}  // namespace bootcache
