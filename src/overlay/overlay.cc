#include "overlay/overlay.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <semaphore>

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kMaxShortAppendLength = 128 * kKiB;
constexpr std::uint64_t kGuestPageSize = 4 * kKiB;
// An overlay that is out of space is compacted if more than this fraction of its log is dead.
// Freeing one byte therefore copies at most this many.
constexpr std::uint64_t kMaxLogBytesPerDeadByte = 16;
// A write that lacks space waits for this many compaction steps. Compaction continues without it.
constexpr int kMaxAwaitedCompactionStepCount = 64;
// Bounds a read's time on the loop: each extent can take the verification of a whole block.
constexpr std::size_t kMaxInlineReadExtentCount = 32;
// A read that waits for the disk holds two buffers, which no budget limits for a connection's first
// block. The overlays of a process share this many such reads, besides one of their own each.
constexpr std::ptrdiff_t kSharedReadPermitCount = 64;

// Returns the log space for `length` guest bytes, even if each sector is written separately.
std::uint64_t compute_log_length(std::uint64_t length) {
  return length + divide_rounding_up(length, kSectorSize) * OverlayLog::kRecordHeaderSize;
}

Result<std::unique_ptr<VolatileValue>> open_acknowledged_end(FileSystem& file_system,
                                                             const std::string& path,
                                                             OverlayOpenMode mode) {
  if (path.empty()) return nullptr;
  if (mode != OverlayOpenMode::kReadOnly) {
    return file_system.open_volatile_value(path, OpenMode::kCreateIfMissing);
  }
  auto value = file_system.open_volatile_value(path, OpenMode::kReadOnly);
  if (!value && value.error().code == ErrorCode::kNotFound) return nullptr;
  return value;
}

bool is_no_space_error(const Status& status) {
  return !status && status.error().code == ErrorCode::kNoSpace;
}

// The extents whose concatenated bytes fill one buffer.
struct BufferLayout {
  std::vector<OverlayExtent> extents;
  std::uint64_t length = 0;
};

std::vector<BufferLayout> plan_buffers(const ExtentIndex& index,
                                       const std::vector<ByteRange>& ranges) {
  std::vector<BufferLayout> layouts;
  for (ByteRange remainder : ranges) {
    while (remainder.length > 0) {
      if (layouts.empty() || layouts.back().length == kBlockSize) layouts.emplace_back();
      BufferLayout& layout = layouts.back();
      const std::uint64_t length = std::min(remainder.length, kBlockSize - layout.length);
      std::ranges::copy(index.find_extents(remainder.offset, length),
                        std::back_inserter(layout.extents));
      layout.length += length;
      remainder = remove_range_prefix(remainder, length);
    }
  }
  return layouts;
}

Result<std::vector<Buffer>> read_buffers(const OverlayLog& log,
                                         const std::vector<BufferLayout>& layouts,
                                         OverlayLog::ReadMode mode) {
  std::vector<Buffer> buffers;
  for (const BufferLayout& layout : layouts) {
    Buffer& buffer = buffers.emplace_back(Buffer::allocate_bytes(layout.length));
    TRY(log.read_extents(layout.extents, buffer.get_mutable_bytes(), mode));
  }
  return buffers;
}

}  // namespace

Overlay::Overlay(EventLoop& loop, BlockingExecutor& executor, OverlayOptions options)
    : loop_(loop), executor_(executor), options_(std::move(options)) {}

Task<Result<std::unique_ptr<Overlay>>> Overlay::open_overlay(EventLoop& loop, LocalStorage storage,
                                                             OverlayOptions options,
                                                             OverlayOpenMode mode) {
  std::unique_ptr<Overlay> overlay(new Overlay(loop, storage.executor, options));
  Result<FlushTarget> target = co_await run_blocking(
      loop, storage.executor, [&] { return overlay->load_file(storage, mode); });
  if (!target) {
    co_return make_error(target.error().code, "cannot use overlay '{}': {}",
                         storage.get_path(options.file_name), target.error().message);
  }
  overlay->committer_.emplace(
      LogCommitter::Dependencies{.loop = loop,
                                 .executor = storage.executor,
                                 .short_call_executor = overlay->select_executor(true),
                                 .log = *overlay->log_,
                                 .range = overlay->range_,
                                 .policy = options.flush_policy},
      target.take_value());
  // The writer resumes a compaction that the previous process did not finish.
  overlay->is_compaction_stopped_ = mode == OverlayOpenMode::kReadOnly;
  overlay->writer_scope_.spawn_task(overlay->run_writer());
  co_return overlay;
}

Result<FlushTarget> Overlay::load_file(const LocalStorage& storage, OverlayOpenMode mode) {
  const auto open_log = [&](OpenMode file_mode) -> Status {
    auto file = TRY(storage.file_system.open_file(storage.get_path(options_.file_name), file_mode));
    auto acknowledged_end =
        TRY(open_acknowledged_end(storage.file_system, options_.acknowledged_end_path, mode));
    log_.emplace(std::move(file), options_.identity, std::move(acknowledged_end), storage);
    return {};
  };
  if (mode == OverlayOpenMode::kCreate) {
    TRY(open_log(OpenMode::kCreateOrTruncate));
    FlushTarget target = options_.flush_policy.select_target(*log_);
    TRY(log_->format_file(target.link));
    TRY(storage.file_system.sync_directory(storage.directory));
    return target;
  }
  const bool is_read_only = mode == OverlayOpenMode::kReadOnly;
  TRY(open_log(is_read_only ? OpenMode::kReadOnly : OpenMode::kReadWrite));
  range_ = TRY(log_->replay_records(index_));
  if (is_read_only) return {};
  const std::uint64_t reserved_length = compute_log_length(index_.get_reserved_bytes());
  // The desktop may stay unused, so only its first flush links it to a journal.
  FlushTarget target =
      FlushPolicy{.is_volatile = options_.flush_policy.is_volatile}.select_target(*log_);
  TRY(log_->repair_tail(range_, reserved_length, target.link));
  // Reads need no space, and the next write tries again.
  lacks_reservation_ = !log_->reserve_space(range_, reserved_length);
  return target;
}

Status Overlay::allocate_log_space(std::uint64_t length) {
  // An allocation that fails takes all free space from the other overlays until it is released.
  if (lacks_reservation_ && options_.space_policy &&
      !options_.space_policy->has_free_space(log_->get_missing_length(range_, length))) {
    return make_error(ErrorCode::kNoSpace, "the reserved ranges do not fit: length={}", length);
  }
  TRY(log_->reserve_space(range_, length));
  lacks_reservation_ = false;
  return {};
}

std::uint64_t Overlay::get_allocated_bytes() const {
  return range_.end - log_->get_allocated_start() + compute_log_length(index_.get_reserved_bytes());
}

Task<Result<std::vector<Buffer>>> Overlay::read_ranges(std::vector<ByteRange> ranges) {
  using ReadMode = OverlayLog::ReadMode;
  // Per process, like the buffer arena.
  static std::counting_semaphore<> shared_permits(kSharedReadPermitCount);
  if (ranges.empty()) co_return {};
  for (bool has_tried_repair = false;;) {
    const std::vector<BufferLayout> layouts = plan_buffers(index_, ranges);
    std::size_t extent_count = 0;
    for (const BufferLayout& layout : layouts) extent_count += layout.extents.size();
    const std::uint64_t log_start = range_.start;
    if (options_.short_call_executor && extent_count <= kMaxInlineReadExtentCount) {
      // tmpfs does not support kCachedOnly.
      const ReadMode mode = log_->is_in_memory() ? ReadMode::kBlocking : ReadMode::kCachedOnly;
      auto result = co_await run_blocking(loop_, *options_.short_call_executor,
                                          [&] { return read_buffers(*log_, layouts, mode); });
      if (result) co_return result;
    }
    // A read waits only for this overlay's reads, and occupies no thread meanwhile.
    while (is_own_permit_used_ && !shared_permits.try_acquire()) {
      co_await read_completions_.wait_for_notification();
    }
    const absl::Cleanup release_permit = [this,
                                          is_shared = std::exchange(is_own_permit_used_, true)] {
      if (is_shared) shared_permits.release();
      is_own_permit_used_ &= is_shared;
      read_completions_.notify_all();
    };
    auto result = co_await run_blocking(
        loop_, executor_, [&] { return read_buffers(*log_, layouts, ReadMode::kBlocking); });
    // Compaction may have freed the records during the read. The index then has their copies.
    if (!result && range_.start != log_start) continue;
    if (result || !committer_->has_journal_entries() || std::exchange(has_tried_repair, true)) {
      co_return result;
    }
    // A commit learns of a failed writeback, and restores the flushed records from the journal.
    std::ignore = co_await committer_->force_commit();
  }
}

Task<Status> Overlay::apply_write(OverlayWrite write) {
  BOOTCACHE_ASSERT(write.length > 0 && write.offset + write.length <= get_size_bytes());
  PendingWrite pending_write{{}, write, started_write_count_++, WaitQueue(loop_), {}};
  pending_writes_.push_back(pending_write);
  // The writer resumes after the current callback, so writes that arrive together form one batch.
  if (std::exchange(is_writer_idle_, false)) loop_.post_callback(make_writer_resumption());
  co_await pending_write.completion.wait_for_notification();
  co_return std::move(pending_write.result);
}

Task<> Overlay::wait_for_writes() {
  const std::uint64_t write_count = started_write_count_;
  while (finished_write_count_ < write_count) co_await writer_progress_.wait_for_notification();
}

Task<Status> Overlay::check_file() {
  return run_blocking(loop_, executor_, [this, range = range_] { return log_->check_file(range); });
}

BlockingExecutor& Overlay::select_executor(bool is_short_call) const {
  return is_short_call && options_.short_call_executor ? *options_.short_call_executor : executor_;
}

Task<> Overlay::stop_compaction() {
  is_compaction_stopped_ = true;
  while (!is_writer_idle_) co_await writer_progress_.wait_for_notification();
}

Task<> Overlay::close_overlay() {
  co_await stop_compaction();
  if (is_discarded_) co_return co_await committer_->discard_log();
  // After a failure, the journal keeps the flushed records.
  std::ignore = co_await committer_->close_log(/*commits_all_records=*/false);
}

Task<Status> Overlay::run_final_flush() {
  co_await stop_compaction();
  if (co_await committer_->close_log(/*commits_all_records=*/true)) co_return {};
  // The second commit writes the records again, or stores that they are lost.
  const Status status = co_await committer_->close_log(/*commits_all_records=*/true);
  if (status) co_return {};
  co_return make_error(status.error().code, "cannot flush overlay '{}': {}", options_.file_name,
                       status.error().message);
}

// Alternates between appending and compacting. An ordinary append starts no other task.
Task<> Overlay::run_writer() {
  while (true) {
    is_writer_idle_ = pending_writes_.empty() && !needs_compaction();
    writer_progress_.notify_all();
    if (is_writer_idle_) co_await suspended_writer_->wait_for_notification();
    const std::uint64_t old_end = range_.end;
    IntrusiveList<PendingWrite> batch = take_next_batch();
    for (int step_count = 0; !batch.empty(); ++step_count) {
      Status status;
      if (exceeds_uncommitted_limit() || log_->has_stale_tail()) status = co_await prepare_append();
      if (status) {
        start_append();
        co_await suspended_writer_->wait_for_notification();
        status = apply_update(append_result_);
      }
      if (step_count == 0) update_space_state(status);
      if (is_no_space_error(status) && step_count < kMaxAwaitedCompactionStepCount &&
          needs_compaction()) {
        co_await run_compaction_step();
      } else {
        complete_batch(batch, status);
      }
    }
    committer_->observe_append();
    finished_write_count_ =
        pending_writes_.empty() ? started_write_count_ : pending_writes_.front().write_index;
    if (needs_compaction()) co_await compact_after_append(range_.end - old_end);
  }
}

// Compaction processes at least four times as many bytes as were appended, so it outpaces any
// writer, and it delays a write by a bounded time.
Task<> Overlay::compact_after_append(std::uint64_t appended_length) {
  writer_progress_.notify_all();
  for (std::uint64_t length = 0; length <= 4 * appended_length && needs_compaction();) {
    const OverlayLog::Range old_range = range_;
    co_await run_compaction_step();
    length += std::max(range_.start - old_range.start, range_.end - old_range.end);
  }
}

// The sync is a commit, because the kernel reports a writeback error to only one sync.
Task<Status> Overlay::remove_stale_tail() {
  CO_TRY(co_await run_blocking(loop_, executor_, [&] { return log_->truncate_tail(range_); }));
  CO_TRY(co_await committer_->force_commit());
  log_->clear_stale_tail();
  co_return {};
}

// Btrfs counts written bytes as used only after their writeback.
bool Overlay::exceeds_uncommitted_limit() const {
  return range_.end - committer_->get_committed_range().end > get_slack_limit() ||
         committer_->exceeds_unflushed_limit();
}

Task<Status> Overlay::prepare_append() {
  // The next flush repeats a failure.
  if (exceeds_uncommitted_limit()) std::ignore = co_await committer_->commit_records();
  if (log_->has_stale_tail()) co_return co_await remove_stale_tail();
  co_return {};
}

Callback Overlay::make_writer_resumption() const {
  return [queue = suspended_writer_] { queue->resume_all(); };
}

// Appends `batch_writes_`, sets `append_result_`, and resumes the writer.
void Overlay::start_append() {
  std::uint64_t payload_length = 0;
  for (const OverlayWrite& write : batch_writes_) payload_length += write.bytes.size();
  select_executor(payload_length <= kMaxShortAppendLength)
      .submit_work_with_completion(loop_, [this] {
        append_result_ = [&]() -> Result<OverlayLog::Update> {
          const SpacePolicy::Reservation reservation = TRY(reserve_space(batch_writes_));
          return log_->append_writes(range_, batch_writes_);
        }();
        return make_writer_resumption();
      });
}

// `status` is of the first attempt to append `batch_writes_`.
void Overlay::update_space_state(const Status& status) {
  // The log may not grow any further, and a hole can have removed the cause of the last failure.
  if (is_no_space_error(status) || batch_writes_.front().is_hole()) compaction_retry_position_ = 0;
  if (is_no_space_error(status)) out_of_space_start_ = range_.start;
}

void Overlay::complete_batch(IntrusiveList<PendingWrite>& batch, const Status& status) {
  if (status && !batch_writes_.front().is_hole() && out_of_space_start_ != range_.start) {
    out_of_space_start_.reset();
  }
  while (!batch.empty()) {
    PendingWrite& pending_write = batch.front();
    batch.pop_front();
    pending_write.result = status;
    pending_write.completion.resume_all();
  }
}

// Also fails the writes that exceed a limit. While space is reserved, a batch has one write, so
// that a write without a reservation cannot make another fail. For the same reason, a hole or a
// reservation is a batch by itself.
IntrusiveList<Overlay::PendingWrite> Overlay::take_next_batch() {
  IntrusiveList<PendingWrite> batch;
  batch_writes_.clear();
  std::uint64_t data_bytes = index_.get_data_bytes() + index_.get_reserved_bytes();
  while (!pending_writes_.empty()) {
    PendingWrite& next = pending_writes_.front();
    if (!batch.empty() && (index_.get_reserved_bytes() > 0 || batch.front().write.bytes.empty() ||
                           next.write.bytes.empty())) {
      break;
    }
    const std::uint64_t growth = options_.limit_bytes ? compute_growth(next.write) : 0;
    Status status = check_extent_limit(next.write);
    if (status && growth > 0 && data_bytes + growth > *options_.limit_bytes) {
      // The batch may overlap this write, so `growth` is only an upper bound.
      if (!batch.empty()) break;
      status = make_error(ErrorCode::kNoSpace,
                          "overlay limit exceeded: limit_bytes={} used_bytes={} new_bytes={}",
                          *options_.limit_bytes, data_bytes, growth);
    }
    pending_writes_.pop_front();
    if (status) {
      data_bytes += growth;
      batch.push_back(next);
      batch_writes_.push_back(next.write);
    } else {
      next.result = std::move(status);
      next.completion.notify_all();
    }
  }
  return batch;
}

std::uint64_t Overlay::compute_growth(const OverlayWrite& write) const {
  if (write.is_hole()) return 0;
  const OverlayUsage replaced = index_.measure_range(write.offset, write.length);
  return write.length - replaced.data_bytes - replaced.reserved_bytes;
}

Status Overlay::check_extent_limit(const OverlayWrite& write) const {
  const std::uint64_t limit = options_.extra_extent_count + get_size_bytes() / kGuestPageSize;
  if (index_.get_extent_count() < limit) return {};
  // The write replaces all extents that it overlaps, except possibly the first and the last.
  const std::uint64_t record_count =
      write.bytes.empty() ? 1 : count_touched_blocks({write.offset, write.length});
  const std::uint64_t overlap_count = record_count + 2;
  if (index_.find_extents(write.offset, write.length, overlap_count).size() == overlap_count)
    return {};
  return make_error(
      ErrorCode::kNoSpace,
      "the overlay has too many extents; trim the disk or reset the desktop: limit={}", limit);
}

// Asks the space policy for `writes`, a batch. If ranges are or were reserved, it also allocates
// space for the batch and for the ranges that are reserved after it.
Result<SpacePolicy::Reservation> Overlay::reserve_space(std::span<const OverlayWrite> writes) {
  const OverlayWrite& first = writes.front();
  const std::uint64_t old_reserved_bytes = index_.get_reserved_bytes();
  const OverlayUsage replaced = old_reserved_bytes > 0 || first.is_hole()
                                    ? index_.measure_range(first.offset, first.length)
                                    : OverlayUsage();
  std::uint64_t length = compute_log_length(old_reserved_bytes - replaced.reserved_bytes +
                                            (first.is_reserved ? first.length : 0));
  for (const OverlayWrite& write : writes) {
    length += std::max(OverlayLog::kRecordHeaderSize, compute_log_length(write.bytes.size()));
  }
  const std::uint64_t old_length = compute_log_length(old_reserved_bytes);
  SpacePolicy::Reservation reservation;
  // A hole that lets compaction free a sector is exempt. All such holes add at most 1/16 to the
  // log.
  const bool frees_space = first.is_hole() && replaced.data_bytes >= kSectorSize;
  if (options_.space_policy && !frees_space && length > old_length) {
    // Compaction adds a header for each extent that was split, which is at most every second one.
    // This charge makes the policy keep that much space free.
    std::uint64_t charged_bytes = get_allocated_bytes() + index_.get_extent_count() / 2 *
                                                              OverlayLog::kRecordHeaderSize *
                                                              SpacePolicy::kMaxSizeRatio;
    // Holes stop later than writes, because a guest trims unwritten ranges before written ones too.
    if (first.is_hole()) charged_bytes -= charged_bytes / 8;
    reservation = TRY(options_.space_policy->reserve_growth(charged_bytes, length - old_length));
  }
  if (old_reserved_bytes > 0 || first.is_reserved) {
    const Status status = allocate_log_space(length);
    // Without a reservation, a hole takes no space from it.
    if (!lacks_reservation_ || !first.is_hole()) TRY(status);
  }
  return reservation;
}

SpacePolicy::ScratchSpace Overlay::reserve_scratch_space(std::uint64_t max_bytes) const {
  if (!options_.space_policy) return {.byte_count = max_bytes};
  return options_.space_policy->reserve_scratch_space(max_bytes);
}

bool Overlay::needs_compaction() const {
  if (is_compaction_stopped_ || range_.end < compaction_retry_position_) return false;
  const std::uint64_t length = range_.end - range_.start;
  const std::uint64_t live_bytes =
      index_.get_data_bytes() + index_.get_extent_count() * OverlayLog::kRecordHeaderSize;
  if (out_of_space_start_)
    return length - length / kMaxLogBytesPerDeadByte > live_bytes + kBlockSize;
  return length > 2 * live_bytes + std::min(options_.compaction_slack_bytes, get_slack_limit());
}

std::uint64_t Overlay::get_slack_limit() const {
  return options_.space_policy ? options_.space_policy->get_slack_limit() : UINT64_MAX;
}

Task<> Overlay::run_compaction_step() {
  const Status status = co_await compact_oldest_records();
  if (status) co_return;
  log_warning("overlay_compaction_failed", "file={} error=\"{}\"", options_.file_name,
              status.error().message);
  compaction_retry_position_ = range_.end + options_.compaction_slack_bytes / 4;
}

Task<Status> Overlay::compact_oldest_records() {
  if (log_->has_stale_tail()) CO_TRY(co_await remove_stale_tail());
  // More copies would only fill the file system, so the commit that frees space is repeated first.
  if (log_->get_allocated_start() != range_.start) {
    CO_TRY(co_await committer_->force_commit());
    if (log_->get_allocated_start() != range_.start) {
      co_return make_error(ErrorCode::kUnsupported, "the file system does not punch holes");
    }
  }
  const Result<OverlayLog::Update> update =
      co_await run_blocking(loop_, executor_, [&]() -> Result<OverlayLog::Update> {
        const SpacePolicy::ScratchSpace scratch =
            reserve_scratch_space(options_.compaction_slack_bytes / 4);
        // Even on a full file system, a step can free one dead record.
        const std::uint64_t length = std::max<std::uint64_t>(scratch.byte_count, 1);
        if (const std::uint64_t reserved_bytes = index_.get_reserved_bytes()) {
          TRY(allocate_log_space(compute_log_length(2 * length + kBlockSize + reserved_bytes)));
        }
        return log_->append_live_copies(range_, length, index_);
      });
  CO_TRY(apply_update(update));
  co_return co_await committer_->commit_records();
}

Status Overlay::apply_update(const Result<OverlayLog::Update>& update) {
  if (!update) return Failure(update.error());
  for (const OverlayExtent& extent : update->extents) index_.insert_extent(extent);
  range_ = update->range;
  return {};
}

}  // namespace bootcache
