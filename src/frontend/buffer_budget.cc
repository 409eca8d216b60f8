#include "frontend/buffer_budget.h"

#include <algorithm>

namespace bootcache {
namespace {

constexpr std::int64_t kFreeBlocksPerReservedBlock = 4;
constexpr std::uint64_t kMaxSliceBlockCount = kMaxSliceBytes / kBlockSize;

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

}  // namespace bootcache
