#include "cache/disk_tier.h"

#include "common/async/async.h"
#include "common/async/hedge.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr const char* kBlockDirectoryName = "blocks";
constexpr std::uint64_t kMinCapacityBytes = kMiB;
// If that many segments take longer to load, the disk is too slow to wait for, and lookups use the
// part of the index that is loaded.
constexpr Duration kLoadTimeout = 4s;
constexpr std::size_t kSegmentsPerLoadTimeout = 64;
constexpr Duration kLoadRetryInterval = 10s;
constexpr Duration kReadTimeout = 4s;
constexpr Duration kDiskPollInterval = 500ms;
// The total time for which one listing repeats failed reads.
constexpr Duration kListingRetryDuration = 30s;
// Bounds the read queue, which keeps the reads that have timed out.
constexpr std::size_t kMaxPendingReadCount = 16384;
// Bounds the buffers that a fast disk fills before the main loop has charged them to the cache.
constexpr std::size_t kMaxReadConcurrency = 64;
// The reads of boots wait behind these.
constexpr std::size_t kMaxVerificationConcurrency = 4;
constexpr Duration kVerificationRetryDuration = 10s;

}  // namespace

// A daemon may exceed --memory by 5% plus 64 MiB. The disk index gets 4% plus 12 MiB of that.
DiskTierOptions limit_disk_capacity(DiskTierOptions options, std::uint64_t memory_bytes) {
  const std::uint64_t index_bytes = memory_bytes / 25 + 12 * kMiB;
  const std::uint64_t max_capacity_bytes = index_bytes / DiskIndex::kBytesPerBlock * kBlockSize;
  if (options.capacity_bytes > max_capacity_bytes) {
    log_info("disk_capacity_limited", "requested_bytes={} effective_bytes={} fix='raise --memory'",
             options.capacity_bytes, max_capacity_bytes);
    options.capacity_bytes = max_capacity_bytes;
  }
  return options;
}

DiskTier::DiskTier(Runtime runtime, const LocalStorage& storage, DiskTierOptions options,
                   BlockSource& next_source)
    : loop_(runtime.loop),
      is_enabled_(options.capacity_bytes >= kMinCapacityBytes),
      next_source_(next_source),
      log_(runtime, storage.get_subdirectory(kBlockDirectoryName),
           is_enabled_ ? options.capacity_bytes : 0),
      write_buffer_(runtime, log_, std::move(options.on_backpressure)),
      read_monitor_(loop_),
      load_progressed_(loop_),
      verification_slots_(loop_, kMaxVerificationConcurrency),
      hits_(runtime.metrics.add_counter("bootcache_disk_hits_total",
                                        "Blocks served by the disk tier.")),
      read_errors_(runtime.metrics.add_counter(
          "bootcache_disk_read_errors_total",
          "Unreadable or damaged blocks in the disk tier: a power loss, or a failing disk.")),
      bypassed_reads_(runtime.metrics.add_counter(
          "bootcache_disk_bypassed_reads_total",
          "Blocks that the disk tier had but did not serve, because the disk was slow or hung.")),
      read_queue_(kMaxReadConcurrency,
                  [this](PendingRead read) { return read_block(std::move(read)); }) {
  if (!is_enabled_) {
    tasks_.spawn_task(log_.delete_files());
    return;
  }
  start_load_timer();
  tasks_.spawn_task(load_and_write());
}

Task<Result<FetchedBlock>> DiskTier::fetch_block(BlockRequest request, Demand& demand) {
  co_await write_buffer_.wait_for_space();
  if (std::optional<FetchedBlock> fetched = co_await find_block(request.fingerprint)) {
    co_return std::move(*fetched);
  }
  FetchedBlock fetched =
      CO_TRY(co_await fetch_from_next_source(request, demand, BlockOrigin::kNodeDisk));
  store_block(fetched.block);
  co_return fetched;
}

Task<Result<FetchedBlock>> DiskTier::fetch_from_next_source(BlockRequest request, Demand& demand,
                                                            BlockOrigin disk_origin) {
  if (!may_contain_block(request.fingerprint)) return next_source_.fetch_block(request, demand);
  return run_hedged(loop_, {.delay = kDiskPollInterval, .is_first_error_final = true},
                    [=, this, &demand](std::size_t index) {
                      return index == 0 ? next_source_.fetch_block(request, demand)
                                        : poll_disk(request.fingerprint, disk_origin);
                    });
}

Task<Result<FetchedBlock>> DiskTier::poll_disk(Fingerprint fingerprint, BlockOrigin origin) {
  while (may_contain_block(fingerprint)) {
    if (!read_monitor_.is_slow()) {
      if (std::optional<FetchedBlock> fetched = co_await find_block(fingerprint))
        co_return FetchedBlock{.block = std::move(fetched->block), .origin = origin};
    }
    co_await sleep_for(loop_, kDiskPollInterval);
  }
  co_return make_error(ErrorCode::kNotFound, "the block is not on the disk");
}

Task<std::optional<FetchedBlock>> DiskTier::find_block(Fingerprint fingerprint) {
  if (is_loading()) co_await wait_until_indexed(fingerprint);
  std::optional<Block> block = write_buffer_.find_block(fingerprint);
  if (!block) {
    if (const std::optional<DiskLocation> location = log_.find_location(fingerprint)) {
      block = co_await read_with_timeout(*location);
    }
  }
  if (!block) co_return std::nullopt;
  hits_.Increment();
  co_return FetchedBlock{.block = std::move(*block), .origin = BlockOrigin::kNodeDisk};
}

Task<bool> DiskTier::contains_block(Fingerprint fingerprint) {
  if (is_loading()) co_await wait_until_indexed(fingerprint);
  co_return write_buffer_.find_block(fingerprint) || log_.find_location(fingerprint);
}

Task<bool> DiskTier::verify_block(Fingerprint fingerprint) {
  if (!co_await contains_block(fingerprint)) co_return false;
  const AsyncSemaphore::Lock slot = co_await verification_slots_.acquire_lock();
  while (const std::optional<DiskLocation> location = log_.find_location(fingerprint)) {
    if (co_await read_with_timeout(*location)) co_return true;
    if (!is_block_stored(fingerprint)) break;
    if (!verification_deadline_)
      verification_deadline_ = loop_.get_time() + kVerificationRetryDuration;
    if (loop_.get_time() >= *verification_deadline_) break;
    co_await sleep_for(loop_, kDiskPollInterval);
  }
  co_return write_buffer_.find_block(fingerprint).has_value();
}

Task<bool> DiskTier::is_empty() {
  co_await wait_until_loaded();
  co_return log_.is_empty();
}

Task<> DiskTier::visit_fingerprints(FingerprintVisitor& visit_batch) {
  co_await visit_batch(write_buffer_.list_evicted_fingerprints());
  co_await wait_until_loaded();
  Duration retry_duration = kListingRetryDuration;
  while (is_enabled_ && !is_index_loaded_ && retry_duration > 0s) {
    co_await sleep_for(loop_, kDiskPollInterval);
    if (has_load_failed_) retry_duration -= kDiskPollInterval;
  }
  for (const std::uint32_t segment_number : log_.list_segments()) {
    auto entries = co_await log_.list_entries(segment_number);
    for (; !entries && retry_duration > 0s; retry_duration -= kDiskPollInterval) {
      co_await sleep_for(loop_, kDiskPollInterval);
      entries = co_await log_.list_entries(segment_number);
    }
    if (!entries) continue;
    std::vector<Fingerprint> fingerprints;
    for (const SegmentEntry& entry : *entries) fingerprints.push_back(entry.fingerprint);
    co_await visit_batch(std::move(fingerprints));
  }
}

void DiskTier::store_block(const Block& block) {
  if (is_enabled_) write_buffer_.add_block(block);
}

void DiskTier::store_evicted_block(const Block& block) {
  if (is_enabled_) write_buffer_.add_evicted_block(block);
}

Task<> DiskTier::erase_unmarked_blocks(double max_garbage_fraction) {
  // Segments that need few copies are first, so that copies on a full disk displace nothing.
  for (const double fraction : {0.9, max_garbage_fraction}) {
    for (const std::uint32_t segment_number : log_.list_segments())
      co_await compact_segment(segment_number, fraction);
  }
}

Task<> DiskTier::compact_segment(std::uint32_t segment_number, double max_garbage_fraction) {
  if (is_degraded() || log_.is_active(segment_number)) co_return;
  const std::vector<SegmentEntry> entries =
      (co_await log_.list_entries(segment_number)).value_or(std::vector<SegmentEntry>());
  const auto is_live = [&](const SegmentEntry& entry) {
    const std::optional<DiskLocation> location = log_.find_location(entry.fingerprint);
    return location && location->segment_number == segment_number && location->is_marked;
  };
  const std::size_t garbage_count = std::ranges::count_if(entries, std::not_fn(is_live));
  if (garbage_count <= max_garbage_fraction * entries.size()) co_return;
  for (const SegmentEntry& entry : entries) {
    std::optional<Block> block;
    if (is_live(entry)) {
      block = co_await read_with_timeout({segment_number, entry});
      if (!block || is_degraded()) co_return;
    }
    log_.get_index().erase_location({segment_number, entry});
    if (!block) continue;
    store_block(*block);
    co_await wait_until_written(entry.fingerprint);
  }
  log_.discard_segment(segment_number);
}

bool DiskTier::delete_oldest_blocks(const LocalStorage& storage, std::uint64_t byte_count) {
  return SegmentLog::delete_oldest_segments(storage.get_subdirectory(kBlockDirectoryName),
                                            byte_count);
}

Task<> DiskTier::load_and_write() {
  while (true) {
    const Status status =
        co_await log_.load_segments(std::bind_front(&DiskTier::record_load_progress, this));
    is_index_loaded_ = status.has_value();
    unblock_lookups();
    if (status) break;
    has_load_failed_ = true;
    log_warning("disk_tier_load_failed", "error={}", status.error().message);
    co_await sleep_for(loop_, kLoadRetryInterval);
  }
  co_await write_buffer_.run_writer();
}

void DiskTier::start_load_timer() {
  load_timer_.emplace(loop_, kLoadTimeout, [this] { unblock_lookups(); });
}

void DiskTier::record_load_progress(std::size_t segment_count) {
  if (!is_loading() || segment_count % kSegmentsPerLoadTimeout != 0) return;
  start_load_timer();
  load_progressed_.notify_all();
}

Task<> DiskTier::wait_until_indexed(Fingerprint fingerprint) {
  while (is_loading() && !is_block_stored(fingerprint))
    co_await load_progressed_.wait_for_notification();
}

Task<> DiskTier::wait_until_loaded() {
  while (is_loading()) co_await load_progressed_.wait_for_notification();
}

void DiskTier::unblock_lookups() {
  load_timer_.reset();
  load_progressed_.notify_all();
}

Task<std::optional<Block>> DiskTier::read_with_timeout(DiskLocation location) {
  if (!read_monitor_.is_slow() && read_monitor_.get_outstanding_count() < kMaxPendingReadCount) {
    const Future<std::optional<Block>> result(loop_);
    Duration remaining_time = kReadTimeout;
    read_monitor_.record_start();
    read_queue_.enqueue_item({location, result});
    do {
      if (co_await result.wait_until_ready(kDiskCheckInterval)) {
        co_return std::move(result.get_value());
      }
      remaining_time -= kDiskCheckInterval;
    } while (!read_monitor_.is_slow() && remaining_time > 0s);
    log_warning("disk_read_timed_out", "outstanding_read_count={}",
                read_monitor_.get_outstanding_count());
  }
  bypassed_reads_.Increment();
  co_return std::nullopt;
}

Task<> DiskTier::read_block(PendingRead read) {
  Result<Block> block = co_await log_.read_block(read.location);
  read_monitor_.record_completion();
  if (read_monitor_.has_recovered()) verification_deadline_.reset();
  // kNotFound is normal: the segment was reclaimed after the lookup.
  if (!block && block.error().code != ErrorCode::kNotFound) {
    read_errors_.Increment();
    log_warning("disk_read_failed", "error={}", block.error().message);
  }
  read.result.set_value(block ? std::optional(block.take_value()) : std::nullopt);
}

}  // namespace bootcache
