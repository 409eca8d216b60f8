#include "agent/desktop/desktop_device.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// Bounds the work of one get_allocation call.
constexpr std::size_t kMaxAllocationExtentCount = 4096;
// A read of several layers is assembled in buffers, in steps of bounded size.
constexpr std::size_t kMaxReadExtentCount = 2 * kSectorSize;
constexpr std::size_t kMaxBaseRunCount = 16;
constexpr std::size_t kAssembledBlockConcurrency = 8;

enum class Layer { kBase, kOverlayData, kOverlayZero, kOverlayReserved };

Layer get_layer(const OverlayExtent& extent) {
  if (extent.is_reserved) return Layer::kOverlayReserved;
  return extent.is_zero ? Layer::kOverlayZero : Layer::kOverlayData;
}

// A maximal range whose bytes all come from one layer.
struct Run {
  ByteRange range;
  Layer layer;
};

// `extents` are all of the overlay's extents in `range`.
std::vector<Run> split_into_runs(ByteRange range, const std::vector<OverlayExtent>& extents) {
  std::vector<Run> runs;
  std::uint64_t offset = range.offset;
  const auto extend_runs = [&](std::uint64_t end, Layer layer) {
    if (end == offset) return;
    if (runs.empty() || runs.back().layer != layer) runs.push_back({{.offset = offset}, layer});
    runs.back().range.length += end - std::exchange(offset, end);
  };
  for (const OverlayExtent& extent : extents) {
    extend_runs(extent.offset, Layer::kBase);
    extend_runs(extent.get_end(), get_layer(extent));
  }
  extend_runs(range.get_end(), Layer::kBase);
  return runs;
}

class DesktopDevice final : public BlockDevice {
 public:
  explicit DesktopDevice(DesktopDeviceParts parts) : parts_(std::move(parts)) {}

  [[nodiscard]] std::uint64_t get_size_bytes() const override {
    return parts_.overlay.get_size_bytes();
  }

  [[nodiscard]] ReservationCounters get_reservation_counters() const override {
    return parts_.base_image->get_reservation_counters();
  }

  [[nodiscard]] bool is_read_only() const override {
    return parts_.connection && parts_.connection->is_read_only;
  }

  bool try_read_cached(ByteRange range, ReadSegments& segments) override {
    if (get_index().intersects_range(range.offset, range.length)) return false;
    if (!parts_.base_image->try_read_cached(range, segments)) return false;
    ++parts_.statistics.read_count;
    return true;
  }

  void prefetch_range(ByteRange range) override { parts_.base_image->prefetch_range(range); }

  Task<Result<ReadSegments>> read_range(ByteRange range, std::stop_token stop_token) override {
    IoStatistics& statistics = parts_.statistics;
    const TimePoint start_time = parts_.loop.get_time();
    ++statistics.pending_read_count;
    Task<Result<ReadSegments>> read = get_index().intersects_range(range.offset, range.length)
                                          ? read_layers(range, stop_token)
                                          : parts_.base_image->read_range(range, stop_token);
    Result<ReadSegments> segments = co_await read;
    const Duration wait_time = parts_.loop.get_time() - start_time;
    --statistics.pending_read_count;
    if (!segments && stop_token.stop_requested()) co_return segments;
    statistics.add_read(wait_time);
    if (!segments) report_error("read", segments.error());
    co_return segments;
  }

  Task<Status> write_bytes(std::uint64_t offset, ByteSpan bytes) override {
    return apply_write({.offset = offset, .length = bytes.size(), .bytes = bytes});
  }

  Task<Status> write_zeroes(ByteRange range, bool must_allocate) override {
    return apply_write(
        {.offset = range.offset, .length = range.length, .is_reserved = must_allocate});
  }

  Task<Status> trim_range(ByteRange range) override {
    return apply_write({.offset = range.offset, .length = range.length});
  }

  Task<> wait_for_writes() override { return parts_.overlay.wait_for_writes(); }

  Task<Status> flush_writes() override {
    ++parts_.statistics.flush_count;
    return measure_write("flush", 0, parts_.overlay.flush_writes());
  }

  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range,
                                                             std::stop_token stop_token) override {
    const auto extents =
        get_index().find_extents(range.offset, range.length, kMaxAllocationExtentCount);
    if (extents.size() == kMaxAllocationExtentCount) {
      range.length = extents.back().get_end() - range.offset;
    }
    std::vector<AllocationExtent> allocation;
    for (Run run : split_into_runs(range, extents)) {
      if (run.layer != Layer::kBase) {
        append_extent(allocation, {.length = run.range.length,
                                   .is_zero = run.layer != Layer::kOverlayData,
                                   .is_reserved = run.layer == Layer::kOverlayReserved});
        continue;
      }
      const auto base_allocation =
          CO_TRY(co_await parts_.base_image->get_allocation(run.range, stop_token));
      for (const AllocationExtent& extent : base_allocation) {
        append_extent(allocation, extent);
        run.range.length -= extent.length;
      }
      if (run.range.length > 0) break;  // The base image described only a prefix.
    }
    co_return allocation;
  }

 private:
  [[nodiscard]] const ExtentIndex& get_index() const { return parts_.overlay.get_index(); }

  Task<Result<ReadSegments>> read_layers(ByteRange range, const std::stop_token& stop_token) {
    const Run run = find_leading_runs(range).front();
    const bool has_only_writes =
        run.layer == Layer::kOverlayData && run.range.length == range.length;
    return has_only_writes ? read_overlay({range}) : assemble_range(range, stop_token);
  }

  // Returns the runs of `range`, or of a prefix that ends at a sector boundary if there are many.
  [[nodiscard]] std::vector<Run> find_leading_runs(ByteRange range) const {
    auto extents = get_index().find_extents(range.offset, range.length, kMaxReadExtentCount + 1);
    if (extents.size() > kMaxReadExtentCount) {
      range.length = extents.back().offset / kSectorSize * kSectorSize - range.offset;
      extents = get_index().find_extents(range.offset, range.length);
    }
    return split_into_runs(range, extents);
  }

  Task<Result<ReadSegments>> assemble_range(ByteRange range, const std::stop_token& stop_token) {
    std::vector<Task<Result<Buffer>>> reads;
    while (range.length > 0) {
      const std::uint64_t length = std::min(range.length, kBlockSize - range.offset % kBlockSize);
      reads.push_back(assemble_block({range.offset, length}, stop_token));
      range = remove_range_prefix(range, length);
    }
    auto results =
        co_await gather_results(parts_.loop, std::move(reads), kAssembledBlockConcurrency);
    ReadSegments segments;
    for (Result<Buffer>& result : results) {
      const Buffer buffer = CO_TRY(std::move(result));
      segments.push_back({.bytes = buffer.get_bytes(), .owner = buffer});
    }
    co_return segments;
  }

  // Among many runs, it reads the base image in one range, and copies the overlay's bytes over it.
  Task<Result<Buffer>> assemble_block(ByteRange range, const std::stop_token& stop_token) {
    Buffer buffer = Buffer::allocate_bytes(range.length);
    const auto copy_bytes = [&](std::uint64_t offset, ByteSpan bytes) {
      std::ranges::copy(bytes, &buffer.get_mutable_bytes()[offset - range.offset]);
    };
    for (ByteRange remaining = range; remaining.length > 0;) {
      std::vector<ByteRange> base_ranges;
      std::vector<ByteRange> overlay_ranges;
      ByteRange step{.offset = remaining.offset};
      for (const Run& run : find_leading_runs(remaining)) {
        (run.layer == Layer::kBase ? base_ranges : overlay_ranges).push_back(run.range);
        step.length += run.range.length;
      }
      if (base_ranges.size() > kMaxBaseRunCount) base_ranges = {step};
      const ReadSegments segments = CO_TRY(co_await read_overlay(overlay_ranges));
      for (ByteRange base_range : base_ranges) {
        const ReadSegments base =
            CO_TRY(co_await parts_.base_image->read_range(base_range, stop_token));
        for (const ReadSegment& segment : base) {
          copy_bytes(base_range.offset, segment.bytes);
          base_range.offset += segment.bytes.size();
        }
      }
      ByteReader reader(segments.empty() ? ByteSpan() : segments.front().bytes);
      for (const auto& [offset, length] : overlay_ranges) {
        copy_bytes(offset, reader.read_bytes(length));
      }
      remaining = remove_range_prefix(remaining, step.length);
    }
    co_return buffer;
  }

  Task<Result<ReadSegments>> read_overlay(std::vector<ByteRange> ranges) {
    const TimePoint start_time = parts_.loop.get_time();
    const std::vector<Buffer> buffers =
        CO_TRY(co_await parts_.overlay.read_ranges(std::move(ranges)));
    ReadStatistics::Totals& totals = parts_.statistics.sources[ReadSource::kOverlay];
    totals.wait_time += parts_.loop.get_time() - start_time;
    ReadSegments segments;
    for (const Buffer& buffer : buffers) {
      totals.byte_count += buffer.get_bytes().size();
      segments.push_back({.bytes = buffer.get_bytes(), .owner = buffer});
    }
    co_return segments;
  }

  Task<Status> apply_write(const OverlayWrite& write) {
    ++parts_.statistics.write_count;
    return measure_write("write", write.bytes.size(),
                         !is_read_only() && parts_.is_writable() ? parts_.overlay.apply_write(write)
                                                                 : apply_first_write(write));
  }

  Task<Status> apply_first_write(OverlayWrite write) {
    if (is_read_only()) {
      co_return make_error(ErrorCode::kPermissionDenied,
                           "a hidden client cannot write while the desktop may have another guest");
    }
    CO_TRY(co_await parts_.make_writable());
    co_return co_await parts_.overlay.apply_write(write);
  }

  Task<Status> measure_write(std::string_view operation, std::uint64_t byte_count,
                             Task<Status> task) {
    const TimePoint start_time = parts_.loop.get_time();
    ++parts_.statistics.pending_write_count;
    Status status = co_await task;
    --parts_.statistics.pending_write_count;
    parts_.statistics.write_wait_time += parts_.loop.get_time() - start_time;
    if (status) {
      parts_.statistics.written_bytes += byte_count;
    } else {
      report_error(operation, status.error());
    }
    co_return status;
  }

  void report_error(std::string_view operation, const Error& error) {
    ++parts_.statistics.error_count;
    log_error("desktop_io_failed", "desktop={} operation={} error=\"{}\"", parts_.desktop_id,
              operation, error.message);
  }

  DesktopDeviceParts parts_;
};

}  // namespace

std::unique_ptr<BlockDevice> make_desktop_device(DesktopDeviceParts parts) {
  return std::make_unique<DesktopDevice>(std::move(parts));
}

}  // namespace bootcache
