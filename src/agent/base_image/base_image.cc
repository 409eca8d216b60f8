#include "agent/base_image/base_image.h"

#include "common/async/async.h"
#include "common/byte_range.h"

namespace bootcache {
namespace {

// Desktop threads serve hits faster than the main loop can observe them. Beyond these limits, hits
// go unreported, which only costs predictions.
constexpr int kMaxQueuedReportCount = 4;
constexpr std::size_t kMaxReadsPerReport = 1024;

constexpr Duration kCancellationCheckInterval = 100ms;

// Returns the part of `range` that lies in block `block_index`. A null `buffer` is a zero block.
ReadSegment make_segment(ByteRange range, std::uint64_t block_index, Buffer buffer) {
  const std::uint64_t block_offset = block_index * kBlockSize;
  const std::uint64_t start = std::max(range.offset, block_offset);
  const std::uint64_t length = std::min(range.get_end(), block_offset + kBlockSize) - start;
  if (!buffer) return make_zero_segment(length);
  const ByteSpan bytes = buffer.get_bytes().subspan(start - block_offset, length);
  return {.bytes = bytes, .owner = std::move(buffer)};
}

ReadSource get_read_source(BlockOrigin origin) {
  switch (origin) {
    case BlockOrigin::kHostCache:
      return ReadSource::kHostCache;
    case BlockOrigin::kHostDisk:
      return ReadSource::kHostDisk;
    case BlockOrigin::kNodeMemory:
      return ReadSource::kNodeMemory;
    case BlockOrigin::kNodeDisk:
      return ReadSource::kNodeDisk;
    case BlockOrigin::kArray:
      return ReadSource::kArray;
    case BlockOrigin::kArrayFallback:
      return ReadSource::kArrayFallback;
  }
}

Status check_cancellation(const std::stop_token& stop_token) {
  if (!stop_token.stop_requested()) return {};
  return make_error(ErrorCode::kUnavailable, "the request was cancelled");
}

using FetchResult = Result<std::optional<FetchedBlock>>;

// Runs `report` once `fetches` have started, so that readahead queues behind the demand reads.
Task<Result<std::vector<FetchResult>>> fetch_and_report(EventLoop& loop, BulkMissLimiter& limiter,
                                                        bool is_bulk,
                                                        std::vector<Task<FetchResult>> fetches,
                                                        Callback report) {
  if (is_bulk) {
    for (Task<FetchResult>& fetch : fetches) fetch = limiter.run_miss(std::move(fetch));
  } else {
    limiter.observe_other_miss();
  }
  TaskScope scope;
  const auto results = start_task(loop, scope, gather_results(loop, std::move(fetches)));
  report();
  co_await results.wait_until_ready();
  co_return std::move(results.get_value());
}

}  // namespace

BaseImage::BaseImage(Dependencies dependencies) : dependencies_(std::move(dependencies)) {
  std::unique_ptr<DesktopPrefetcher> prefetcher =
      dependencies_.prefetcher.make_desktop_prefetcher();
  prefetcher_ = prefetcher.get();
  dependencies_.main_loop.post_callback([&version = dependencies_.prefetcher,
                                         prefetcher = std::move(prefetcher),
                                         is_new_boot = dependencies_.boot.is_at_start()]() mutable {
    version.add_desktop(std::move(prefetcher), is_new_boot);
  });
  dependencies_.boot.set_observer([this] { post_read_report(); });
}

BaseImage::~BaseImage() {
  dependencies_.boot.set_observer(nullptr);
  post_read_report();
  dependencies_.main_loop.post_callback([&version = dependencies_.prefetcher,
                                         &prefetcher = *prefetcher_,
                                         on_close = std::move(dependencies_.on_close)]() mutable {
    version.remove_desktop(prefetcher);
    on_close();
  });
}

// A cancelled task only stops waiting. The host cache completes its fetches.
template <typename T>
Task<Result<T>> BaseImage::run_on_main_loop(Task<Result<T>> task, std::stop_token stop_token) {
  return run_on_loop(dependencies_.desktop_loop, dependencies_.main_loop, dependencies_.main_scope,
                     supervise_task(dependencies_.main_loop, std::move(task),
                                    kCancellationCheckInterval, kCancellationCheckInterval,
                                    std::bind_front(check_cancellation, std::move(stop_token))));
}

bool BaseImage::try_read_cached(ByteRange range, ReadSegments& segments) {
  if (!range.is_within(size_bytes_)) return false;
  const std::size_t old_segment_count = segments.size();
  const bool is_scan = prefetcher_->is_scanning();
  const auto indexes = get_block_indexes(range);
  // A lookup counts as a use, and a request that misses is repeated. The first block needs no
  // check.
  const auto is_cached = [this](std::uint64_t index) {
    return dependencies_.reader.is_block_cached(index);
  };
  if (!std::ranges::all_of(indexes | std::views::drop(1), is_cached)) return false;
  std::uint64_t zero_byte_count = 0;
  for (const std::uint64_t index : indexes) {
    std::optional<Buffer> buffer =
        dependencies_.reader.find_data_block(std::max(range.offset, index * kBlockSize), is_scan);
    if (!buffer) {
      segments.resize(old_segment_count);
      return false;
    }
    const ReadSegment& segment =
        segments.emplace_back(make_segment(range, index, std::move(*buffer)));
    if (!segment.owner) zero_byte_count += segment.bytes.size();
  }
  dependencies_.statistics[ReadSource::kZero].byte_count += zero_byte_count;
  dependencies_.statistics[ReadSource::kHostCache].byte_count += range.length - zero_byte_count;
  record_read(range);
  post_read_report_if_due();
  return true;
}

Task<Result<ReadSegments>> BaseImage::read_range(ByteRange range, std::stop_token stop_token) {
  return range.is_within(size_bytes_) ? read_blocks(range, std::move(stop_token))
                                      : read_padded_range(range, std::move(stop_token));
}

void BaseImage::prefetch_range(ByteRange range) {
  for (const std::uint64_t index : get_block_indexes(range)) {
    if (index * kBlockSize >= size_bytes_) return;
    dependencies_.main_loop.post_callback(
        [&version = dependencies_.prefetcher, index] { version.start_optional_fetch(index); });
  }
}

Task<Result<ReadSegments>> BaseImage::read_padded_range(ByteRange range,
                                                        std::stop_token stop_token) {
  const std::uint64_t image_length = size_bytes_ - std::min(size_bytes_, range.offset);
  ReadSegments segments;
  if (image_length > 0)
    segments = CO_TRY(co_await read_blocks({range.offset, image_length}, stop_token));
  segments.push_back(make_zero_segment(range.length - image_length));
  co_return segments;
}

Task<Result<ReadSegments>> BaseImage::read_blocks(ByteRange range, std::stop_token stop_token) {
  ReadStatistics& statistics = dependencies_.statistics;
  const Priority priority = get_demand_priority();
  ReadSegments segments;
  std::vector<std::uint64_t> missing_indexes;
  std::vector<Task<FetchResult>> fetches;
  for (const std::uint64_t index : get_block_indexes(range)) {
    const std::optional<Buffer> buffer = dependencies_.reader.find_data_block(
        std::max(range.offset, index * kBlockSize), priority.is_scan);
    const ReadSegment& segment =
        segments.emplace_back(make_segment(range, index, buffer.value_or(Buffer())));
    if (buffer) {
      statistics[*buffer ? ReadSource::kHostCache : ReadSource::kZero].byte_count +=
          segment.bytes.size();
    } else {
      CO_TRY(check_cancellation(stop_token));
      missing_indexes.push_back(index);
      fetches.push_back(dependencies_.reader.fetch_data_block(index, priority));
    }
  }
  record_read(range);
  if (fetches.empty()) {
    post_read_report_if_due();
    co_return segments;
  }

  EventLoop& desktop_loop = dependencies_.desktop_loop;
  EventLoop& main_loop = dependencies_.main_loop;
  const TimePoint start_time = desktop_loop.get_time();
  auto results = CO_TRY(co_await run_on_main_loop(
      fetch_and_report(main_loop, dependencies_.bulk_miss_limiter,
                       prefetcher_->is_reading_in_bulk(), std::move(fetches), take_read_report()),
      std::move(stop_token)));

  // The blocks were fetched concurrently, so the wait is attributed to the slowest tier.
  ReadSource slowest_source = ReadSource::kZero;
  Duration queue_time{};
  for (std::size_t miss_index = 0; miss_index < results.size(); ++miss_index) {
    std::optional<FetchedBlock> fetched = CO_TRY(std::move(results[miss_index]));
    const ReadSource source = fetched ? get_read_source(fetched->origin) : ReadSource::kZero;
    if (fetched) queue_time = std::max(queue_time, fetched->array_queue_time);
    slowest_source = std::max(slowest_source, source);
    const std::uint64_t block_index = missing_indexes[miss_index];
    ReadSegment& segment = segments[block_index - range.offset / kBlockSize];
    segment = make_segment(range, block_index,
                           fetched ? std::move(fetched->block).take_buffer() : Buffer());
    statistics[source].byte_count += segment.bytes.size();
  }
  const Duration wait_time = desktop_loop.get_time() - start_time;
  wait_time_ += wait_time;
  queue_time = std::min(queue_time, wait_time);
  statistics[ReadSource::kArrayQueue].wait_time += queue_time;
  statistics[slowest_source].wait_time += wait_time - queue_time;
  co_return segments;
}

Task<Result<std::vector<AllocationExtent>>> BaseImage::get_allocation(ByteRange range,
                                                                      std::stop_token stop_token) {
  // A partial last sector counts as data, because QEMU expects extents of whole sectors.
  const std::uint64_t aligned_size = size_bytes_ / kSectorSize * kSectorSize;
  using Extents = std::vector<AllocationExtent>;
  if (range.offset >= aligned_size)
    return make_ready_task<Result<Extents>>(Extents{{range.length}});
  range.length = std::min(range.length, aligned_size - range.offset);
  return run_on_main_loop(dependencies_.reader.get_allocation(range, get_demand_priority()),
                          std::move(stop_token));
}

void BaseImage::record_read(ByteRange range) {
  const bool is_sequential = range.offset == std::exchange(last_read_end_, range.get_end());
  const std::uint64_t first_new_index =
      is_sequential ? divide_rounding_up(range.offset, kBlockSize) : range.offset / kBlockSize;
  unreported_block_count_ += divide_rounding_up(range.get_end(), kBlockSize) - first_new_index;
  if (is_sequential && !unreported_reads_.empty()) {
    unreported_reads_.back().length += range.length;
  } else if (unreported_reads_.size() < kMaxReadsPerReport) {
    unreported_reads_.push_back(range);
  }
}

void BaseImage::post_read_report() { dependencies_.main_loop.post_callback(take_read_report()); }

void BaseImage::post_read_report_if_due() {
  if (unreported_block_count_ >= prefetcher_->get_report_interval() &&
      *queued_report_count_ < kMaxQueuedReportCount)
    post_read_report();
}

Callback BaseImage::take_read_report() {
  ++*queued_report_count_;
  const BootState& boot = dependencies_.boot;
  // The copy leaves unreported_reads_ its capacity, so record_read does not allocate.
  Callback report = [&version = dependencies_.prefetcher, &prefetcher = *prefetcher_,
                     queued_count = queued_report_count_,
                     report = ReadReport{unreported_reads_, boot.get_phase(),
                                         boot.get_age(dependencies_.desktop_loop.get_time()),
                                         wait_time_}] {
    version.observe_reads(prefetcher, report);
    --*queued_count;
  };
  unreported_reads_.clear();
  unreported_block_count_ = 0;
  return report;
}

Priority BaseImage::get_demand_priority() const {
  return {.is_scan = prefetcher_->is_scanning(),
          .waiter_count = 1,
          .boot_age = dependencies_.boot.get_age(dependencies_.desktop_loop.get_time())};
}

}  // namespace bootcache
