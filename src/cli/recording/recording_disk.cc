#include "cli/recording/recording_disk.h"

#include <absl/cleanup/cleanup.h>

#include "array/array_source.h"
#include "cache/read_through_cache.h"
#include "frontend/unwritable_device.h"
#include "repository/source/disk_layout.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kRecordingCacheBytes = 256 * kMiB;

class RecordingDevice final : public UnwritableDevice {
 public:
  explicit RecordingDevice(RecordingDisk& disk) : disk_(disk) {}

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return disk_.get_size_bytes(); }
  Task<Result<ReadSegments>> read_range(ByteRange range, std::stop_token /*stop_token*/) override {
    return disk_.read_range(range);
  }

  Task<Result<std::vector<AllocationExtent>>> get_allocation(
      ByteRange range, std::stop_token /*stop_token*/) override {
    co_return std::vector<AllocationExtent>{{.length = range.length}};
  }

 private:
  RecordingDisk& disk_;
};

}  // namespace

Task<Result<std::unique_ptr<BlockSource>>> open_array_source(CommandContext& context) {
  Array* array = CO_TRY(context.get_array());
  CatalogReader* catalog = CO_TRY(co_await context.get_catalog_reader());
  CO_TRY(co_await context.apply_array_timeout(catalog->refresh_catalog()));
  co_return make_array_source(context.get_runtime(), *array, *catalog);
}

RecordingDisk::RecordingDisk(Runtime runtime, BlockSource& array_source,
                             const ImageVersion& version)
    : cache_(kRecordingCacheBytes, runtime.metrics),
      block_source_(
          make_read_through_cache(runtime, cache_, BlockOrigin::kHostCache, array_source)),
      reader_({cache_, *block_source_}, version.digest, {version.size_bytes}) {}

Task<Result<std::unique_ptr<BlockDevice>>> RecordingDisk::open_device(ClientIdentity /*client*/) {
  co_return std::make_unique<RecordingDevice>(*this);
}

std::uint64_t RecordingDisk::get_size_bytes() const {
  return divide_rounding_up(reader_.get_geometry().size_bytes, kSectorSize) * kSectorSize;
}

Task<Result<std::string>> RecordingDisk::read_header() {
  const ReadSegments segments =
      CO_TRY(co_await read_range({0, std::min(kDiskHeaderSize, get_size_bytes())}));
  std::string header;
  for (const ReadSegment& segment : segments) header += to_text(segment.bytes);
  co_return header;
}

// One block at a time, so that the array's other users do not notice.
Task<Result<ReadSegments>> RecordingDisk::read_range(ByteRange range) {
  ++pending_read_count_;
  const absl::Cleanup end_read = [this] { --pending_read_count_; };
  ReadSegments segments;
  for (const std::uint64_t block_index : get_block_indexes(range)) {
    recording_.append_block(block_index);
    Result<std::optional<FetchedBlock>> fetched = co_await reader_.fetch_data_block(
        block_index, {.is_scan = true, .retention = Retention::kRead, .waiter_count = 1});
    if (!fetched) {
      read_status_ = Failure(fetched.error());
      co_return Failure(fetched.error());
    }
    const std::uint64_t block_offset = block_index * kBlockSize;
    const std::uint64_t start = std::max(range.offset, block_offset) - block_offset;
    const std::uint64_t end = std::min(range.get_end() - block_offset, kBlockSize);
    if (*fetched) {
      const Block& block = (*fetched)->block;
      Buffer buffer =
          (end > block.get_bytes().size() ? make_padded_block(block.get_bytes()) : Block(block))
              .take_buffer();
      const ByteSpan bytes = buffer.get_bytes().subspan(start, end - start);
      segments.push_back({bytes, std::move(buffer)});
    } else {
      segments.push_back(make_zero_segment(end - start));
    }
  }
  co_return segments;
}

}  // namespace bootcache
