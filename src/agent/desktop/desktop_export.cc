#include "agent/desktop/desktop_export.h"

#include "agent/version/version_reader.h"
#include "cache/read_through_cache.h"
#include "common/async/async.h"
#include "frontend/client_identity.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kCacheBytes = 16 * kMiB;
constexpr std::size_t kFetchConcurrency = 32;
constexpr Priority kPriority = {.is_scan = true, .waiter_count = 1};
constexpr int kMaxOverlayAttemptCount = 4;
constexpr Duration kOverlayRetryDelay = 1s;
constexpr Duration kProgressCheckInterval = 1s;

// Detects a stall of another source. It counts checks instead of time, because a slow output file
// blocks the loop.
class ProgressMonitor final : public BlockSource {
 public:
  ProgressMonitor(BlockSource& source, Duration timeout) : source_(source), timeout_(timeout) {}

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    Result<FetchedBlock> block = co_await source_.fetch_block(request, demand);
    idle_check_count_ = 0;
    co_return block;
  }

  // Call it every kProgressCheckInterval.
  Status check_progress() {
    if (++idle_check_count_ * kProgressCheckInterval <= timeout_) return {};
    return make_error(
        ErrorCode::kTimeout,
        "the desktop's image did not answer in {:g} s; check the array, its mount and "
        "any --no-copy source",
        to_seconds(timeout_));
  }

 private:
  BlockSource& source_;
  Duration timeout_;
  int idle_check_count_ = 0;
};

Status write_unless_zero(File& output, std::uint64_t offset, ByteSpan bytes) {
  return is_all_zero(bytes) ? Status() : output.write_at(offset, bytes);
}

// Copies the bytes of a block that are not in `index`.
Task<Status> copy_base_block(VersionReader& reader, const ExtentIndex& index,
                             std::uint64_t block_index, File& output) {
  const auto fetched = CO_TRY(co_await reader.fetch_data_block(block_index, kPriority));
  if (!fetched) co_return {};
  const std::uint64_t offset = block_index * kBlockSize;
  const ByteSpan bytes = fetched->block.get_bytes();
  std::uint64_t start = offset;
  for (const OverlayExtent& extent : index.find_extents(offset, bytes.size())) {
    CO_TRY(write_unless_zero(output, start, bytes.subspan(start - offset, extent.offset - start)));
    start = extent.get_end();
  }
  co_return write_unless_zero(output, start, bytes.subspan(start - offset));
}

Task<Status> copy_base_image(EventLoop& loop, VersionReader& reader, const ExtentIndex& index,
                             File& output) {
  const std::uint64_t size_bytes = reader.get_geometry().size_bytes;
  for (std::uint64_t offset = 0; offset < size_bytes;) {
    const auto extents =
        CO_TRY(co_await reader.get_allocation({offset, size_bytes - offset}, kPriority));
    for (const AllocationExtent& extent : extents) {
      const std::size_t block_count =
          extent.is_zero ? 0 : divide_rounding_up(extent.length, kBlockSize);
      const auto copy_block = [&](std::size_t task_index) {
        return copy_base_block(reader, index, offset / kBlockSize + task_index, output);
      };
      CO_TRY(co_await run_until_first_error(loop, block_count, kFetchConcurrency, copy_block));
      offset += extent.length;
    }
  }
  co_return {};
}

// Replaces the content of `output` with the writes of `boot`, and returns their overlay.
Task<Result<std::unique_ptr<Overlay>>> copy_overlay(DesktopStore& store, const BootedVersion& boot,
                                                    File& output) {
  auto overlay = CO_TRY(co_await store.open_overlay(boot, OverlayOpenMode::kReadOnly));
  CO_TRY(output.set_size(0));
  CO_TRY(output.set_size(overlay->get_size_bytes()));
  for (const OverlayExtent& extent :
       overlay->get_index().find_extents(0, overlay->get_size_bytes())) {
    if (extent.is_zero) continue;
    // A data extent is part of one record, so it fits one buffer.
    const auto buffers = CO_TRY(co_await overlay->read_ranges({{extent.offset, extent.length}}));
    CO_TRY(write_unless_zero(output, extent.offset, buffers.front().get_bytes()));
  }
  co_return overlay;
}

// A record that the agent's compaction frees during the copy looks damaged.
Task<Result<std::unique_ptr<Overlay>>> copy_overlay_with_retries(EventLoop& loop,
                                                                 DesktopStore& store,
                                                                 const BootedVersion& boot,
                                                                 File& output) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto overlay = co_await copy_overlay(store, boot, output);
    if (overlay || overlay.error().code != ErrorCode::kCorruption) co_return overlay;
    if (attempt_count == kMaxOverlayAttemptCount) {
      co_return make_error(
          ErrorCode::kCorruption,
          "{}; if the agent is compacting the overlay after many writes, try again later",
          overlay.error().message);
    }
    co_await sleep_for(loop, kOverlayRetryDelay);
  }
}

}  // namespace

Task<Result<BootedVersion>> find_exported_boot(DesktopStore& store) {
  const DesktopRecord record = CO_TRY(co_await store.load_record());
  const auto& boot = record.get_effective_boot(is_process_alive(record.ownership.process));
  if (&boot != &record.boot && record.boot) {
    // In record format 2, a write did not confirm a start.
    const auto overlay =
        CO_TRY(co_await store.open_overlay(*record.boot, OverlayOpenMode::kReadOnly));
    if (overlay->get_index().get_extent_count() > 0) co_return *record.boot;
  }
  if (boot) co_return *boot;
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the desktop has not booted since it was created or reset, so it has no "
                       "version and no writes to export");
}

Task<Status> export_desktop(Runtime runtime, DesktopStore& store, BlockSource& block_source,
                            Duration stall_timeout, File& output) {
  const BootedVersion boot = CO_TRY(co_await find_exported_boot(store));
  const auto overlay =
      CO_TRY(co_await copy_overlay_with_retries(runtime.loop, store, boot, output));
  ProgressMonitor monitor(block_source, stall_timeout);
  MemoryCache cache(kCacheBytes, runtime.metrics);
  const auto cached_source =
      make_read_through_cache(runtime, cache, BlockOrigin::kHostCache, monitor);
  VersionReader reader({.host_cache = cache, .block_source = *cached_source}, boot.digest,
                       {boot.overlay.size_bytes});
  CO_TRY(co_await supervise_task(
      runtime.loop, copy_base_image(runtime.loop, reader, overlay->get_index(), output),
      kProgressCheckInterval, kProgressCheckInterval, [&] { return monitor.check_progress(); }));
  co_return {};
}

}  // namespace bootcache
