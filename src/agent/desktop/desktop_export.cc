#include "agent/desktop/desktop_export.h"

#include "agent/version/version_reader.h"
#include "cache/read_through_cache.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kCacheBytes = 16 * kMiB;
constexpr std::size_t kFetchConcurrency = 32;
constexpr Priority kPriority = {.read_class = ReadClass::kScan, .waiter_count = 1};

Status write_unless_zero(File& output, std::uint64_t offset, ByteSpan bytes) {
  return is_all_zero(bytes) ? Status() : output.write_at(offset, bytes);
}

// Copies the bytes of a block that are not in `index`.
Task<Status> copy_base_block(VersionReader& reader, const ExtentIndex& index,
                             std::uint64_t block_index, File& output) {
  const auto fetched = CO_TRY(co_await reader.fetch_data_block(block_index, kPriority));
  if (!fetched) co_return {};
  const std::uint64_t offset = block_index * kBlockSize;
  Buffer buffer = Buffer::copy_bytes(fetched->block.get_bytes());
  const MutableByteSpan bytes = buffer.get_mutable_bytes();
  for (const OverlayExtent& extent : index.find_extents(offset, bytes.size())) {
    std::ranges::fill(bytes.subspan(extent.offset - offset, extent.length), std::byte{});
  }
  co_return write_unless_zero(output, offset, bytes);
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

Task<Status> copy_overlay(Overlay& overlay, File& output) {
  for (const OverlayExtent& extent :
       overlay.get_index().find_extents(0, overlay.get_size_bytes())) {
    if (extent.is_zero) continue;
    // A data extent is part of one record, so it fits one buffer.
    const auto buffers = CO_TRY(co_await overlay.read_ranges({{extent.offset, extent.length}}));
    CO_TRY(write_unless_zero(output, extent.offset, buffers.front().get_bytes()));
  }
  co_return {};
}

}  // namespace

Task<Status> export_desktop(Runtime runtime, DesktopStore& store, BlockSource& block_source,
                            File& output) {
  const DesktopRecord record = CO_TRY(co_await store.load_record());
  if (!record.boot) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the desktop has not booted since it was created or reset, so it has no "
                         "version and no writes to export");
  }
  const auto overlay =
      CO_TRY(co_await store.open_overlay(*record.boot, OverlayOpenMode::kReadOnly));
  MemoryCache cache(kCacheBytes, runtime.metrics);
  const auto cached_source =
      make_read_through_cache(runtime, cache, BlockOrigin::kHostCache, block_source);
  VersionReader reader({.host_cache = cache, .block_source = *cached_source}, record.boot->digest,
                       {record.boot->overlay.size_bytes});
  // The file grows if the guest has written past the image's end, in its last sector.
  CO_TRY(output.set_size(record.boot->overlay.size_bytes));
  CO_TRY(co_await copy_base_image(runtime.loop, reader, overlay->get_index(), output));
  CO_TRY(co_await copy_overlay(*overlay, output));
  co_return output.sync_data();
}

}  // namespace bootcache
