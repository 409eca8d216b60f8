#include "frontend/vhost_user/virtio_block.h"

#include "common/async/async.h"

namespace bootcache::vhost_user {
namespace {

// With its header and status, a request then fits QEMU's default queue of 128 descriptors.
constexpr std::uint32_t kMaxDataSegmentCount = 126;
constexpr std::uint32_t kMaxEraseSectorCount = 1 * kGiB / kSectorSize;

void copy_segments(const ReadSegments& segments, GuestBuffers& destination) {
  for (const ReadSegment& segment : segments) destination.write_bytes(segment.bytes);
}

std::byte to_status_byte(const Status& status) {
  if (status) return std::byte{VIRTIO_BLK_S_OK};
  return std::byte(status.error().code == ErrorCode::kUnsupported ? VIRTIO_BLK_S_UNSUPP
                                                                  : VIRTIO_BLK_S_IOERR);
}

}  // namespace

Status VirtioBlockRequest::parse_chain() {
  const std::uint64_t writable_size = chain.writable.get_size();
  if (chain.readable.get_size() < sizeof(header) || writable_size == 0 ||
      writable_size > UINT32_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid block request: readable_bytes={} writable_bytes={}",
                      chain.readable.get_size(), writable_size);
  }
  writable_bytes = writable_size;
  chain.readable.read_bytes(view_mutable_object_bytes(header));
  status = &chain.writable.take_last_byte();
  if (chain.has_unmapped_buffer) {
    chain.writable = {};
    writable_bytes = 0;
  }
  return {};
}

virtio_blk_config VirtioBlock::get_config(std::uint16_t queue_count) const {
  return {.capacity = dependencies_.device.get_size_bytes() / kSectorSize,
          .seg_max = kMaxDataSegmentCount,
          .blk_size = kSectorSize,
          .num_queues = queue_count,
          .max_discard_sectors = kMaxEraseSectorCount,
          .max_discard_seg = 1,
          .discard_sector_alignment = 1,
          .max_write_zeroes_sectors = kMaxEraseSectorCount,
          .max_write_zeroes_seg = 1,
          .write_zeroes_may_unmap = 1};
}

Result<ByteRange> VirtioBlock::get_disk_range(std::uint64_t sector, std::uint64_t length) const {
  const std::uint64_t size_bytes = dependencies_.device.get_size_bytes();
  const ByteRange sectors{sector, length / kSectorSize};
  if (length % kSectorSize != 0 || !sectors.is_within(size_bytes / kSectorSize)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid range: sector={} length={}", sector,
                      length);
  }
  return ByteRange{sector * kSectorSize, length};
}

bool VirtioBlock::try_serve_hit(VirtioBlockRequest& request) {
  const std::uint64_t length = request.chain.writable.get_size();
  if (request.header.type != VIRTIO_BLK_T_IN || length == 0 || length > kMaxSliceBytes)
    return false;
  const Result<ByteRange> range = get_disk_range(request.header.sector, length);
  ReadSegments segments;
  if (!range || !dependencies_.device.try_read_cached(*range, segments)) return false;
  copy_segments(segments, request.chain.writable);
  *request.status = std::byte{VIRTIO_BLK_S_OK};
  return true;
}

Task<bool> VirtioBlock::serve_request(VirtioBlockRequest& request, std::stop_token stop_token) {
  const Status status = co_await execute_request(request, stop_token);
  if (!status && request.header.type == VIRTIO_BLK_T_IN && stop_token.stop_requested())
    co_return false;
  *request.status = to_status_byte(status);
  co_return true;
}

Task<Status> VirtioBlock::execute_request(VirtioBlockRequest& request,
                                          const std::stop_token& stop_token) {
  if (request.chain.has_unmapped_buffer)
    co_return make_error(ErrorCode::kInvalidArgument, "buffer is outside guest memory");
  switch (request.header.type) {
    case VIRTIO_BLK_T_IN:
      co_return co_await read_sectors(request.header.sector, request.chain.writable, stop_token);
    case VIRTIO_BLK_T_FLUSH:
      co_return co_await dependencies_.device.flush_writes();
    case VIRTIO_BLK_T_GET_ID:
      write_serial_number(request.chain.writable);
      co_return {};
    case VIRTIO_BLK_T_OUT:
      CO_TRY(co_await write_sectors(request.header.sector, request.chain.readable));
      break;
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES:
      CO_TRY(co_await erase_sectors(request.header.type, request.chain.readable));
      break;
    default:
      co_return make_error(ErrorCode::kUnsupported, "unknown request: type={}",
                           request.header.type);
  }
  if (is_write_through_) co_return co_await dependencies_.device.flush_writes();
  co_return {};
}

Task<Status> VirtioBlock::read_sectors(std::uint64_t sector, GuestBuffers& destination,
                                       const std::stop_token& stop_token) {
  ByteRange remaining = CO_TRY(get_disk_range(sector, destination.get_size()));
  for (bool is_first_slice = true; remaining.length > 0; is_first_slice = false) {
    // A cached slice does not suspend, so a long read yields to the loop's other connections.
    if (!is_first_slice) {
      const AsyncMutex::Lock lock = co_await yield_mutex_.acquire_lock();
      co_await sleep_for(dependencies_.loop, Duration::zero());
    }
    co_await dependencies_.budget.wait_until_available();
    if (stop_token.stop_requested())
      co_return make_error(ErrorCode::kUnavailable, "the queue has stopped");
    const BufferBudget::Slice slice = dependencies_.budget.reserve_slice(remaining);
    const ReadSegments segments =
        CO_TRY(co_await dependencies_.budget.read_slice(dependencies_.device, slice, stop_token));
    copy_segments(segments, destination);
    remaining = remove_range_prefix(remaining, slice.range.length);
  }
  co_return {};
}

// The bytes go through a private buffer, because the guest can change or unmap its own while
// another thread writes them.
Task<Status> VirtioBlock::write_sectors(std::uint64_t sector, GuestBuffers& source) {
  ByteRange remaining = CO_TRY(get_disk_range(sector, source.get_size()));
  while (remaining.length > 0) {
    co_await dependencies_.budget.wait_until_available();
    BufferBudget::WriteBuffer buffer = dependencies_.budget.allocate_write_buffer(remaining);
    source.read_bytes(buffer.get_bytes());
    CO_TRY(dependencies_.memory.check_integrity());
    CO_TRY(co_await dependencies_.device.write_bytes(remaining.offset, buffer.get_bytes()));
    remaining = remove_range_prefix(remaining, buffer.get_bytes().size());
  }
  co_return {};
}

Task<Status> VirtioBlock::erase_sectors(std::uint32_t type, GuestBuffers& arguments) {
  virtio_blk_discard_write_zeroes segment{};
  if (arguments.get_size() != sizeof(segment)) {
    co_return make_error(ErrorCode::kUnsupported, "expected one segment: length={}",
                         arguments.get_size());
  }
  arguments.read_bytes(view_mutable_object_bytes(segment));
  CO_TRY(dependencies_.memory.check_integrity());
  const bool is_discard = type == VIRTIO_BLK_T_DISCARD;
  if (segment.flags != 0 && (is_discard || segment.flags != VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP)) {
    co_return make_error(ErrorCode::kUnsupported, "unknown segment flags: flags={:#x}",
                         segment.flags);
  }
  if (segment.num_sectors > kMaxEraseSectorCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "segment is too long: sector_count={}",
                         segment.num_sectors);
  }
  const ByteRange range = CO_TRY(get_disk_range(segment.sector, segment.num_sectors * kSectorSize));
  if (range.length == 0) co_return {};
  if (is_discard) co_return co_await dependencies_.device.trim_range(range);
  co_return co_await dependencies_.device.write_zeroes(range, /*must_allocate=*/segment.flags == 0);
}

void VirtioBlock::write_serial_number(GuestBuffers& destination) const {
  std::string serial_number(dependencies_.serial_number);
  serial_number.resize(std::min<std::uint64_t>(VIRTIO_BLK_ID_BYTES, destination.get_size()));
  destination.write_bytes(to_bytes(serial_number));
}

}  // namespace bootcache::vhost_user
