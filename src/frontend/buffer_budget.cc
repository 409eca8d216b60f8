#include "frontend/buffer_budget.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace bootcache {
namespace {

constexpr std::int64_t kFreeBlocksPerReservedBlock = 4;
constexpr std::int64_t kVersionBlocksPerFreeBlock = 2;
constexpr Duration kMinReadStallDuration = 1s;
// All of their blocks can arrive at once, at the end of an outage.
constexpr std::int64_t kMaxExcessReadCount = 128;
constexpr Duration kExcessReadPollInterval = 250ms;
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
  budget->add_reserved_blocks(-block_count);
  budget->releases_.notify_all();
}

void BufferBudget::add_reserved_blocks(std::int64_t block_count) {
  shared_.free_block_count.fetch_sub(block_count, std::memory_order_relaxed);
  counters_.desktop->fetch_add(block_count, std::memory_order_relaxed);
  counters_.version->fetch_add(block_count, std::memory_order_relaxed);
  reserved_block_count_ += block_count;
}

std::int64_t BufferBudget::get_threshold_block_count() const {
  const std::int64_t free_count = shared_.free_block_count.load(std::memory_order_relaxed);
  // The largest count for which (reserved + count) * reserved_weight <= (free - count) *
  // free_weight.
  const auto compute_count = [&](std::int64_t reserved_count, std::int64_t reserved_weight,
                                 std::int64_t free_weight) {
    return (free_count * free_weight - reserved_count * reserved_weight) /
           (reserved_weight + free_weight);
  };
  return std::min({compute_count(reserved_block_count_, kFreeBlocksPerReservedBlock, 1),
                   compute_count(*counters_.desktop, 1, 1),
                   compute_count(*counters_.version, 1, kVersionBlocksPerFreeBlock)});
}

std::uint64_t BufferBudget::get_available_block_count() const {
  if (const std::int64_t count = get_threshold_block_count(); count > 0) return count;
  const bool has_only_stalled_reads = reserved_block_count_ == pending_read_block_count_ &&
                                      (pending_read_start_times_.empty() || has_stalled_read());
  return has_only_stalled_reads ? 1 : 0;
}

bool BufferBudget::has_stalled_read() const {
  return !pending_read_start_times_.empty() &&
         loop_.get_time() - *pending_read_start_times_.begin() >= kMinReadStallDuration;
}

Task<> BufferBudget::wait_until_available() {
  while (get_available_block_count() == 0)
    co_await releases_.wait_for_notification(kMinReadStallDuration);
}

BufferBudget::Reservation BufferBudget::reserve_blocks(std::uint64_t block_count) {
  const auto signed_count = static_cast<std::int64_t>(block_count);
  add_reserved_blocks(signed_count);
  return {this, Releaser{signed_count}};
}

BufferBudget::Slice BufferBudget::reserve_slice(ByteRange range) {
  const std::uint64_t block_count = std::clamp<std::uint64_t>(
      get_available_block_count(), 1, std::min(count_touched_blocks(range), kMaxSliceBlockCount));
  range.length = std::min(range.length, block_count * kBlockSize - range.offset % kBlockSize);
  const bool exceeds_budget = is_exhausted();
  return {
      .range = range, .reservation = reserve_blocks(block_count), .exceeds_budget = exceeds_budget};
}

Task<Result<ReadSegments>> BufferBudget::read_slice(BlockDevice& device, const Slice& slice,
                                                    std::stop_token stop_token) {
  const std::int64_t block_count = slice.reservation.get_deleter().block_count;
  bool is_excess = slice.exceeds_budget;
  bool has_prefetched = false;
  while (is_excess && shared_.excess_read_count >= kMaxExcessReadCount) {
    // With this token, a read succeeds only if it needs no fetch.
    const std::stop_source stopped_source;
    stopped_source.request_stop();
    auto segments = co_await device.read_range(slice.range, stopped_source.get_token());
    if (segments || stop_token.stop_requested()) co_return segments;
    // If a node or the local disk has the block, a later iteration finds it in memory.
    if (!std::exchange(has_prefetched, true)) device.prefetch_range(slice.range);
    is_excess = !co_await wait_without_reservation(block_count);
  }
  // Pending excess reads have their own limit, so they take nothing from other desktops.
  const auto add_pending_blocks = [&](std::int64_t count) {
    pending_read_block_count_ += count;
    if (!is_excess) return;
    shared_.free_block_count += count;
    shared_.excess_read_count += count;
  };
  add_pending_blocks(block_count);
  const auto entry = pending_read_start_times_.insert(loop_.get_time());
  const absl::Cleanup remove_read = [&] {
    pending_read_start_times_.erase(entry);
    add_pending_blocks(-block_count);
  };
  co_return co_await device.read_range(slice.range, std::move(stop_token));
}

Task<bool> BufferBudget::wait_without_reservation(std::int64_t block_count) {
  add_reserved_blocks(-block_count);
  const absl::Cleanup restore_blocks = [&] { add_reserved_blocks(block_count); };
  const TimePoint deadline = loop_.get_time() + kExcessReadPollInterval;
  while (is_exhausted() && shared_.excess_read_count >= kMaxExcessReadCount &&
         loop_.get_time() < deadline)
    co_await releases_.wait_for_notification(kExcessReadPollInterval);
  co_return !is_exhausted();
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
