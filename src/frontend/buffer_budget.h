#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <set>

#include "common/async/future.h"
#include "frontend/block_device.h"

namespace bootcache {

// What a connection may copy before it yields to the others on its loop: about 100 microseconds.
inline constexpr std::size_t kQuantumBytes = 512 * kKiB;
// The share of the quantum that each operation uses in addition to its bytes.
inline constexpr std::size_t kOperationCostBytes = 4 * kKiB;

// A longer read is served in several slices.
inline constexpr std::uint64_t kMaxSliceBytes = 2 * kMiB;

// The blocks of payload that all connections of an agent may hold together. Thread-safe.
struct SharedBufferBudget {
  std::atomic<std::int64_t> free_block_count = 28 * kMiB / kBlockSize;
  std::atomic<std::int64_t> excess_read_count = 0;  // Fetches of slices that exceed the budget.
};

// One connection's share of a SharedBufferBudget. A connection may hold a quarter of what is still
// free (the dynamic threshold of Choudhury and Hahne), and one block in any case. It therefore
// waits only for its own reservations, never for those of a stalled client.
//
// A desktop may hold half of the shared budget and an image version two thirds, so one whose
// requests hang leaves blocks for the others. Once a read has waited for a second, the connection's
// pending reads no longer use up its one block, so its cached reads and its writes continue.
class BufferBudget {
  struct Releaser {
    void operator()(BufferBudget* budget) const;
    std::int64_t block_count;
  };

 public:
  // Returns its blocks on destruction. The budget outlives it.
  using Reservation = std::unique_ptr<BufferBudget, Releaser>;

  // A prefix of a request, with a reservation for each block that it touches.
  struct Slice {
    ByteRange range;
    Reservation reservation;
    bool exceeds_budget = false;  // It was admitted only because other reads are stalled.
  };

  // Memory for a prefix of a write.
  class WriteBuffer {
   public:
    [[nodiscard]] MutableByteSpan get_bytes() {
      return block_ ? block_.get_mutable_bytes() : MutableByteSpan(page_);
    }

   private:
    friend class BufferBudget;
    Reservation reservation_;
    Buffer block_;
    Bytes page_;
  };

  BufferBudget(EventLoop& loop, SharedBufferBudget& shared)
      : loop_(loop), shared_(shared), releases_(loop) {}

  // Precondition: the connection has no reservation.
  void set_counters(ReservationCounters counters) { counters_ = std::move(counters); }

  [[nodiscard]] std::uint64_t get_available_block_count() const;

  // Returns whether a call of read_slice has waited for a second.
  [[nodiscard]] bool has_stalled_read() const;

  // Afterwards, get_available_block_count() was positive.
  Task<> wait_until_available();

  // Reserves `block_count` blocks, available or not.
  Reservation reserve_blocks(std::uint64_t block_count);

  // Reserves the longest available prefix of `range`: at least one block, at most kMaxSliceBytes.
  Slice reserve_slice(ByteRange range);

  Task<Result<ReadSegments>> read_slice(BlockDevice& device, const Slice& slice,
                                        std::stop_token stop_token);

  // Always succeeds. If the shared budget is exhausted, as when many desktops write to a hung
  // disk, the buffer has at most 4 KiB. It never divides a sector.
  WriteBuffer allocate_write_buffer(ByteRange range);

 private:
  // Gives up `block_count` blocks for a short wait, and returns whether they then fit the budget.
  Task<bool> wait_without_reservation(std::int64_t block_count);
  [[nodiscard]] bool is_exhausted() const {
    return reserved_block_count_ > 0 && get_threshold_block_count() <= 0;
  }
  void add_reserved_blocks(std::int64_t block_count);
  // Returns how many more blocks the dynamic thresholds permit, which may be negative.
  [[nodiscard]] std::int64_t get_threshold_block_count() const;

  EventLoop& loop_;
  SharedBufferBudget& shared_;
  ReservationCounters counters_;
  BufferPromise promise_;  // The block that it may hold in any case.
  std::int64_t reserved_block_count_ = 0;
  std::int64_t pending_read_block_count_ = 0;  // The part of it that is in read_slice.
  std::multiset<TimePoint> pending_read_start_times_;
  WaitQueue releases_;
};

}  // namespace bootcache
