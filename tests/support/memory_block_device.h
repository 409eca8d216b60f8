#pragma once

#include <algorithm>
#include <optional>

#include "common/async/future.h"
#include "frontend/frontend.h"

namespace bootcache {

// A desktop's disk in a byte vector, with injectable delays and errors. It belongs to one loop.
class MemoryDisk final : public DeviceProvider {
 public:
  MemoryDisk(EventLoop& loop, Bytes initial_content)
      : content(std::move(initial_content)), resumptions_(loop) {}

  Task<Result<std::uint64_t>> get_device_size() override { co_return content.size(); }
  Task<Result<std::unique_ptr<BlockDevice>>> open_device(ClientIdentity client) override;

  // While paused, every operation except a cache hit waits.
  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    resumptions_.notify_all();
  }

  // Asserts the precondition of BlockDevice.
  MutableByteSpan get_range(ByteRange range) {
    BOOTCACHE_ASSERT(range.length > 0 && range.is_within(content.size()));
    return MutableByteSpan(content).subspan(range.offset, range.length);
  }

  // Applies the injected delay and error to an operation that ends at `end_offset`.
  Task<Status> start_operation(std::uint64_t end_offset) {
    ++operation_count;
    while (is_paused_) co_await resumptions_.wait_for_notification();
    if (io_error && end_offset > io_error_offset) co_return Failure(*io_error);
    co_return {};
  }

  Task<Status> wait_for_source(ByteRange range, const std::stop_token& stop_token) {
    while (range.get_end() > outage_offset) {
      co_await resumptions_.wait_for_notification(10ms);
      if (stop_token.stop_requested()) co_return make_error(ErrorCode::kUnavailable, "cancelled");
    }
    co_return {};
  }

  Bytes content;
  std::uint64_t outage_offset = UINT64_MAX;  // Reads of later bytes wait, as in an array outage.
  std::uint64_t cached_prefix_bytes = 0;     // Reads within this prefix are hits.
  std::optional<Error> open_error;
  std::optional<Error> io_error;  // For flushes, and for bytes from io_error_offset on.
  std::uint64_t io_error_offset = 0;

  ReservationCounters reservation_counters;
  ClientIdentity last_client;
  std::size_t open_count = 0;
  std::size_t handle_count = 0;
  std::size_t operation_count = 0;  // Without hits.
  std::size_t flush_count = 0;
  std::uint64_t read_byte_count = 0;

 private:
  bool is_paused_ = false;
  WaitQueue resumptions_;
};

class MemoryBlockDevice : public BlockDevice {
 public:
  explicit MemoryBlockDevice(MemoryDisk& disk) : disk_(disk) { ++disk_.handle_count; }
  ~MemoryBlockDevice() override { --disk_.handle_count; }

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return disk_.content.size(); }

  [[nodiscard]] ReservationCounters get_reservation_counters() const override {
    return disk_.reservation_counters;
  }

  bool try_read_cached(ByteRange range, ReadSegments& segments) override {
    if (range.get_end() > disk_.cached_prefix_bytes) return false;
    append_segments(range, segments);
    return true;
  }

  Task<Result<ReadSegments>> read_range(ByteRange range, std::stop_token stop_token) override {
    CO_TRY(co_await disk_.start_operation(range.get_end()));
    CO_TRY(co_await disk_.wait_for_source(range, stop_token));
    ReadSegments segments;
    append_segments(range, segments);
    co_return segments;
  }

  Task<Status> write_bytes(std::uint64_t offset, ByteSpan bytes) override {
    CO_TRY(co_await disk_.start_operation(offset + bytes.size()));
    std::ranges::copy(bytes, disk_.get_range({offset, bytes.size()}).begin());
    co_return {};
  }

  Task<Status> write_zeroes(ByteRange range, bool /*must_allocate*/) override {
    CO_TRY(co_await disk_.start_operation(range.get_end()));
    std::memset(disk_.get_range(range).data(), 0, range.length);
    co_return {};
  }

  Task<Status> trim_range(ByteRange range) override { return write_zeroes(range, false); }

  Task<> wait_for_writes() override { co_return; }

  Task<Status> flush_writes() override {
    CO_TRY(co_await disk_.start_operation(get_size_bytes()));
    ++disk_.flush_count;
    co_return {};
  }

  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range,
                                                             std::stop_token stop_token) override {
    const ReadSegments segments = CO_TRY(co_await read_range(range, stop_token));
    std::vector<AllocationExtent> extents;
    for (const ReadSegment& segment : segments) {
      append_extent(extents, {segment.bytes.size(), is_all_zero(segment.bytes)});
    }
    co_return extents;
  }

 private:
  void append_segments(ByteRange range, ReadSegments& segments) {
    disk_.read_byte_count += disk_.get_range(range).size();
    for (std::uint64_t offset = range.offset; offset < range.get_end();) {
      const std::uint64_t length =
          std::min(range.get_end() - offset, kBlockSize - offset % kBlockSize);
      const Buffer buffer = Buffer::copy_bytes(disk_.get_range({offset, length}));
      segments.push_back({.bytes = buffer.get_bytes(), .owner = buffer});
      offset += length;
    }
  }

  MemoryDisk& disk_;
};

inline Task<Result<std::unique_ptr<BlockDevice>>> MemoryDisk::open_device(ClientIdentity client) {
  if (open_error) co_return Failure(*open_error);
  last_client = std::move(client);
  ++open_count;
  co_return std::make_unique<MemoryBlockDevice>(*this);
}

}  // namespace bootcache
