#include "frontend/buffer_budget.h"

#include <algorithm>

namespace bootcache {
namespace {

constexpr std::int64_t kFreeBlocksPerReservedBlock = 4;
constexpr std::uint64_t kMaxSliceBlockCount = kMaxSliceBytes / kBlockSize;
constexpr std::uint64_t kSmallWriteBufferBytes = 4 * kKiB;
// A read mostly refers to cached blocks, but all of a write's buffers are additional memory.
constexpr std::uint64_t kBlocksPerWriteBuffer = 2;

// Returns the length of `range` if it fits `capacity`, or else of its part before a multiple of it.
std::uint64_t compute_prefix_length(ByteRange range, std::uint64_t capacity) {
  return range.length <= capacity ? range.length : capacity - range.offset % capacity;
}

}  // namespace

void BufferBudget::Releaser::operator()(BufferBudget* budget) const {
  budget->shared_.free_block_count.fetch_add(block_count, std::memory_order_relaxed);
  budget->reserved_block_count_ -= block_count;
  budget->releases_.notify_all();
}

std::uint64_t BufferBudget::get_available_block_count() const {
  // The largest count for which (reserved + count) * ratio <= free - count.
  const std::int64_t count = (shared_.free_block_count.load(std::memory_order_relaxed) -
                              kFreeBlocksPerReservedBlock * reserved_block_count_) /
                             (kFreeBlocksPerReservedBlock + 1);
  return std::max<std::int64_t>(count, reserved_block_count_ == 0 ? 1 : 0);
}

Task<> BufferBudget::wait_until_available() {
  while (get_available_block_count() == 0) co_await releases_.wait_for_notification();
}

BufferBudget::Reservation BufferBudget::reserve_blocks(std::uint64_t block_count) {
  const auto signed_count = static_cast<std::int64_t>(block_count);
  shared_.free_block_count.fetch_sub(signed_count, std::memory_order_relaxed);
  reserved_block_count_ += signed_count;
  return {this, Releaser{signed_count}};
}

BufferBudget::Slice BufferBudget::reserve_slice(ByteRange range) {
  const std::uint64_t block_count = std::clamp<std::uint64_t>(
      get_available_block_count(), 1, std::min(count_touched_blocks(range), kMaxSliceBlockCount));
  range.length = std::min(range.length, block_count * kBlockSize - range.offset % kBlockSize);
  return {.range = range, .reservation = reserve_blocks(block_count)};
}

BufferBudget::WriteBuffer BufferBudget::allocate_write_buffer(ByteRange range) {
  WriteBuffer buffer;
  if (shared_.free_block_count.load(std::memory_order_relaxed) > 0) {
    buffer.block_ = Buffer::allocate_bytes(compute_prefix_length(range, kBlockSize));
  } else {
    buffer.page_.resize(compute_prefix_length(range, kSmallWriteBufferBytes));
  }
  buffer.reservation_ = reserve_blocks(kBlocksPerWriteBuffer);
  return buffer;
}

}  // namespace bootcache
