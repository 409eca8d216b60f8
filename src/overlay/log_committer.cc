#include "overlay/log_committer.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kBackgroundCommitLength = 16 * kMiB;

}  // namespace

FlushTarget FlushPolicy::select_target(const OverlayLog& log) const {
  if (is_volatile) return {.link = kVolatileLink};
  if (journal_provider == nullptr || !log.supports_journal()) return {};
  const std::shared_ptr<CommitJournal> journal = journal_provider->request_journal();
  return journal ? FlushTarget{journal, journal->make_link()} : FlushTarget{};
}

LogCommitter::LogCommitter(const Dependencies& dependencies, FlushTarget target)
    : parts_(dependencies),
      committed_range_(parts_.log.get_committed_range()),
      flushed_end_(committed_range_.end),
      target_(std::move(target)),
      is_link_committed_(parts_.log.get_journal_link() == target_.link),
      progress_(parts_.loop),
      checkpoint_requests_(std::make_shared<WaitQueue>(parts_.loop)) {
  checkpoint_scope_.spawn_task(run_checkpoints());
}

LogCommitter::~LogCommitter() {
  // The next recovery of this overlay needs its entries.
  for (const HeldSegment& segment : held_segments_) segment.journal->retire_journal();
}

Task<Status> LogCommitter::flush_records() {
  if (target_.link == kVolatileLink && is_link_committed_) co_return {};
  for (const std::uint64_t required_end = parts_.range.end; flushed_end_ < required_end;) {
    if (is_appending_) {
      co_await progress_.wait_for_notification();
    } else if (!target_.journal || !is_link_committed_ || !co_await append_journal_entry()) {
      CO_TRY(co_await commit_records());
    }
  }
  co_return {};
}

Task<Status> LogCommitter::commit_records() {
  const LogRange required_range = parts_.range;
  while (committed_range_.end < required_range.end ||
         committed_range_.start < required_range.start) {
    if (running_commit_) {
      CO_TRY(co_await *running_commit_);
    } else {
      CO_TRY(co_await run_commit());
    }
  }
  co_return {};
}

Task<Status> LogCommitter::force_commit() {
  while (running_commit_) CO_TRY(co_await *running_commit_);
  co_return co_await run_commit();
}

// After a failure, a commit writes every uncommitted record again, so only flushes repeat it.
bool LogCommitter::is_writeback_paced() const {
  return parts_.policy.writeback_scheduler != nullptr && !parts_.policy.is_volatile &&
         !parts_.log.is_in_memory() && !has_commit_failed_;
}

void LogCommitter::observe_append() {
  if (parts_.range.end - flushed_end_ < kBackgroundCommitLength || running_commit_ || is_closed_ ||
      !is_writeback_paced())
    return;
  background_commit_scope_.spawn_task(run_commit(), [this](const Status& status) {
    if (!status) log_warning("overlay_checkpoint_failed", "error=\"{}\"", status.error().message);
    progress_.notify_all();
  });
}

bool LogCommitter::exceeds_unflushed_limit() const {
  return is_writeback_paced() &&
         parts_.range.end - flushed_end_ > parts_.policy.writeback_scheduler->get_unflushed_limit();
}

Task<> LogCommitter::stop_checkpoints() {
  is_closed_ = true;
  checkpoint_requests_->notify_all();
  while (!checkpoint_scope_.is_empty() || !background_commit_scope_.is_empty() || is_appending_)
    co_await progress_.wait_for_notification();
}

Task<> LogCommitter::discard_log() {
  co_await stop_checkpoints();
  held_segments_.clear();
}

Task<Status> LogCommitter::close_log(bool commits_all_records) {
  co_await stop_checkpoints();
  const bool is_linked = target_.link || !is_link_committed_;
  if (has_journal_entries() || (commits_all_records && is_linked)) {
    co_return co_await force_commit();
  }
  if (commits_all_records) co_return co_await commit_records();
  co_return {};
}

// Returns false if the records need a commit instead.
Task<bool> LogCommitter::append_journal_entry() {
  const LogRange range{flushed_end_, parts_.range.end};
  is_appending_ = true;
  CommitJournal::Lease lease = co_await target_.journal->append_entry(
      {.loop = &parts_.loop,
       .log = &parts_.log,
       .link = *target_.link,
       .range = range,
       .held_segment = has_journal_entries() ? held_segments_.back().lease.get() : nullptr,
       .seal_observer = checkpoint_requests_});
  is_appending_ = false;
  progress_.notify_all();
  if (!lease || range.end <= committed_range_.end) co_return lease != nullptr;
  if (!has_journal_entries() || held_segments_.back().lease != lease) {
    held_segments_.push_back({.journal = target_.journal, .lease = std::move(lease)});
  }
  // Another writer of the journal may have sealed the segment during this write.
  if (held_segments_.back().lease->is_sealed) checkpoint_requests_->notify_all();
  held_segments_.back().records_end = range.end;
  flushed_end_ = std::max(flushed_end_, range.end);
  co_return true;
}

// The commit that stores another link covers all entries of the previous one.
void LogCommitter::update_target(bool uses_journal) {
  if (is_appending_ || (uses_journal && target_.journal && !target_.journal->is_retired())) return;
  const FlushTarget previous_target = std::exchange(
      target_, uses_journal ? parts_.policy.select_target(parts_.log) : FlushTarget{});
  is_link_committed_ &= target_.link == previous_target.link;
  if (target_.journal && checkpoint_scope_.is_empty())
    checkpoint_scope_.spawn_task(run_checkpoints());
}

// Precondition: no commit is running.
Task<Status> LogCommitter::run_commit(bool uses_journal) {
  running_commit_.emplace(parts_.loop);
  update_target(uses_journal && !is_closed_);
  const LogRange range = parts_.range;
  const bool is_short = parts_.log.is_in_memory() && range.start == committed_range_.start;
  const Status status = co_await run_blocking(
      parts_.loop, is_short ? parts_.short_call_executor : parts_.executor,
      [this, range, link = target_.link] {
        return parts_.log.commit_records(range, link, parts_.policy.writeback_scheduler);
      });
  // After a failure, each flush is a commit, which repairs the file or reports the error.
  is_link_committed_ = status.has_value();
  has_commit_failed_ = !status;
  if (status) {
    committed_range_ = range;
    flushed_end_ = std::max(flushed_end_, range.end);
    std::erase_if(held_segments_,
                  [&](const HeldSegment& segment) { return segment.records_end <= range.end; });
  }
  std::exchange(running_commit_, std::nullopt)->set_value(status);
  co_return status;
}

Task<> LogCommitter::run_checkpoints() {
  const auto holds_sealed_segment = [this] {
    return has_journal_entries() && held_segments_.front().lease->is_sealed;
  };
  // A failed commit is repeated at once, because that writes the records again, and then slowly.
  for (int failure_count = 0; !is_closed_ && (target_.journal || has_journal_entries());) {
    const std::uint64_t previous_end = flushed_end_;
    bool is_idle = false;
    if (!holds_sealed_segment() || failure_count > 1) {
      is_idle = !co_await checkpoint_requests_->wait_for_notification(kIdleTimeout) &&
                flushed_end_ == previous_end;
    }
    while (running_commit_) std::ignore = co_await *running_commit_;
    if (is_closed_ || (!is_idle && !holds_sealed_segment())) continue;
    const Status status = co_await run_commit(/*uses_journal=*/!is_idle);
    failure_count = status ? 0 : failure_count + 1;
    if (!status) log_warning("overlay_checkpoint_failed", "error=\"{}\"", status.error().message);
  }
  progress_.notify_all();
}

}  // namespace bootcache
