#include "cache/write_behind_buffer.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// In evicted blocks. The space above the high watermark is for reads that have already started.
constexpr std::size_t kHighWatermark = 160;
constexpr std::size_t kLowWatermark = 32;
static_assert(kLowWatermark < kHighWatermark &&
              kHighWatermark < WriteBehindBuffer::kMaxEvictedBlockCount);
constexpr std::size_t kMaxBatchBlockCount = 32;

// Lets a block's reply leave before its write competes for a core (journal/thread-handoff.md).
constexpr Duration kWriteDelay = 2ms;
constexpr Duration kRetryInterval = 2s;
constexpr Duration kRecoveryTimeout = 1min;
constexpr Duration kSyncInterval = 2s;
constexpr Duration kSpaceCheckInterval = 5s;
constexpr Duration kFileCheckTimeout = 1s;

}  // namespace

WriteBehindBuffer::WriteBehindBuffer(Runtime runtime, SegmentLog& log,
                                     Function<void(bool)> on_backpressure)
    : loop_(runtime.loop),
      log_(log),
      on_backpressure_(std::move(on_backpressure)),
      block_added_(loop_),
      progress_made_(loop_),
      writes_(runtime.metrics.add_counter("bootcache_disk_writes_total",
                                          "Blocks written to the disk tier.")),
      write_errors_(runtime.metrics.add_counter(
          "bootcache_disk_write_errors_total",
          "Failed writes to the disk tier. The file system is full, or the disk is failing.")),
      dropped_writes_(runtime.metrics.add_counter(
          "bootcache_disk_dropped_writes_total",
          "Blocks that left memory unwritten, because the disk was slow, full or failing.")),
      degraded_gauge_(runtime.metrics.add_gauge(
          "bootcache_disk_degraded", "1 while writes to the disk tier fail or are too slow.")) {}

Task<> WriteBehindBuffer::run_writer() {
  while (true) {
    if (sync_task_.is_empty()) sync_task_.spawn_task(sync_periodically());
    co_await wait_for_blocks();
    if (blocks_.size() < kMaxBatchBlockCount && evicted_block_count_ == 0) {
      co_await sleep_for(loop_, kWriteDelay);
    }
    if (const Status status = co_await write_batch(); !status) {
      write_errors_.Increment();
      mark_degraded(status.error().message);
      co_await sleep_for(loop_, kRetryInterval);
    } else if (evicted_block_count_ <= kLowWatermark) {
      set_backpressure(false);
      if (std::exchange(is_degraded_, false)) {
        log_info("disk_tier_recovered", "unwritten_block_count={}", blocks_.size());
        degraded_gauge_.Set(0);
      }
    }
  }
}

void WriteBehindBuffer::add_block(const Block& block) {
  if (log_.find_location(block.get_fingerprint())) return;
  const auto [entry, is_new] = blocks_.try_emplace(block.get_fingerprint(), block);
  if (!is_new) return;
  cached_queue_.push_back(entry->second);
  block_added_.notify_all();
}

void WriteBehindBuffer::add_evicted_block(const Block& block) {
  add_block(block);
  const auto entry = blocks_.find(block.get_fingerprint());
  if (entry == blocks_.end() || entry->second.is_evicted) return;
  if (evicted_block_count_ == kMaxEvictedBlockCount) {
    dropped_writes_.Increment();
    blocks_.erase(entry);
    return;
  }
  entry->second.is_evicted = true;
  entry->second.unlink();
  evicted_queue_.push_back(entry->second);
  if (++evicted_block_count_ >= kHighWatermark && !is_degraded_) set_backpressure(true);
}

void WriteBehindBuffer::store_encoding(const Block& block) {
  const auto entry = blocks_.find(block.get_fingerprint());
  if (entry != blocks_.end()) entry->second.block = block;
}

std::optional<Block> WriteBehindBuffer::find_block(const Fingerprint& fingerprint) const {
  const auto entry = blocks_.find(fingerprint);
  if (entry == blocks_.end()) return std::nullopt;
  return entry->second.block;
}

std::vector<Fingerprint> WriteBehindBuffer::list_evicted_fingerprints() const {
  std::vector<Fingerprint> fingerprints;
  for (const PendingBlock& pending : evicted_queue_) {
    fingerprints.push_back(pending.block.get_fingerprint());
  }
  return fingerprints;
}

Task<> WriteBehindBuffer::wait_for_space() {
  if (!has_backpressure()) co_return;
  // Backpressure can end and start again before this task resumes.
  const TimePoint deadline = loop_.get_time() + kWriteTimeout;
  while (has_backpressure() && loop_.get_time() < deadline) {
    co_await progress_made_.wait_for_notification();
  }
}

Task<> WriteBehindBuffer::wait_until_written(Fingerprint fingerprint) {
  while (!is_degraded_ && blocks_.contains(fingerprint)) co_await wait_for_progress();
}

Task<> WriteBehindBuffer::wait_for_recovery() {
  while (is_degraded_ && loop_.get_time() < degradation_time_ + kRecoveryTimeout)
    co_await sleep_for(loop_, kDiskCheckInterval);
}

Task<> WriteBehindBuffer::flush_blocks() {
  while (!is_degraded_ && !blocks_.empty()) co_await wait_for_progress();
  if (!is_degraded_) co_await log_.sync_segments();
}

Task<> WriteBehindBuffer::check_files() {
  if (log_.is_empty()) co_return;
  if (!file_check_) file_check_.emplace(loop_);
  const Future<> file_check = *file_check_;
  block_added_.notify_all();
  co_await file_check.wait_until_ready(kFileCheckTimeout);
}

Task<> WriteBehindBuffer::wait_for_blocks() {
  while (true) {
    while (file_check_ || loop_.get_time() >= next_space_check_time_) {
      const std::optional<Future<>> file_check = std::exchange(file_check_, std::nullopt);
      if (file_check) co_await log_.check_segment_sizes();
      if (const Status status = co_await log_.reclaim_space(); !status) {
        log_warning("disk_reclaim_failed", "error={}", status.error().message);
      }
      next_space_check_time_ = loop_.get_time() + kSpaceCheckInterval;
      if (file_check) file_check->set_value();
      if (!blocks_.empty()) co_return;
    }
    if (!blocks_.empty()) co_return;
    // A log that a full file system has emptied must notice when there is space again.
    const bool is_unused = log_.is_empty() && log_.has_full_capacity();
    co_await block_added_.wait_for_notification(
        is_unused ? std::nullopt : std::optional(next_space_check_time_ - loop_.get_time()));
  }
}

Task<Status> WriteBehindBuffer::write_batch() {
  const std::size_t max_block_count = std::min(kMaxBatchBlockCount, log_.get_free_slot_count());
  std::vector<Block> batch;
  for (const auto* queue : {&evicted_queue_, &cached_queue_}) {
    for (const PendingBlock& pending : *queue) {
      if (batch.size() == max_block_count) break;
      batch.push_back(pending.block);
    }
  }
  CO_TRY(co_await log_.append_blocks(batch));
  for (const Block& block : batch) {
    const auto entry = blocks_.find(block.get_fingerprint());
    if (entry == blocks_.end()) continue;
    if (entry->second.is_evicted) --evicted_block_count_;
    blocks_.erase(entry);
  }
  writes_.Increment(batch.size());
  progress_made_.notify_all();
  co_return {};
}

Task<> WriteBehindBuffer::sync_periodically() {
  while (!log_.is_synced()) {
    co_await sleep_for(loop_, kSyncInterval);
    co_await log_.sync_segments();
  }
}

Task<> WriteBehindBuffer::wait_for_progress() {
  const DiskTimeoutTimer timer(loop_, kWriteTimeout,
                               [this] { mark_degraded("a write timed out"); });
  co_await progress_made_.wait_for_notification();
}

void WriteBehindBuffer::set_backpressure(bool is_enabled) {
  if (is_enabled == has_backpressure()) return;
  if (is_enabled) {
    backpressure_timer_.emplace(loop_, kWriteTimeout, [this] {
      mark_degraded("the disk writes too slowly for the evictions");
    });
  } else {
    backpressure_timer_.reset();
    progress_made_.notify_all();
  }
  if (on_backpressure_) on_backpressure_(is_enabled);
}

void WriteBehindBuffer::mark_degraded(std::string_view reason) {
  if (std::exchange(is_degraded_, true)) return;
  log_warning("disk_tier_degraded", "reason={}", reason);
  degradation_time_ = loop_.get_time();
  degraded_gauge_.Set(1);
  progress_made_.notify_all();
  set_backpressure(false);
}

}  // namespace bootcache
