#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <memory>
#include <stop_token>
#include <vector>

#include "common/async/task.h"
#include "common/byte_range.h"
#include "common/os/buffer.h"
#include "common/result.h"

namespace bootcache {

// Consecutive bytes of a read, at most kBlockSize. A front end sends them straight from the cache.
struct ReadSegment {
  ByteSpan bytes;
  Buffer owner;  // Keeps `bytes` valid. Null if they are static zeroes.
};
using ReadSegments = boost::container::small_vector<ReadSegment, 8>;

// Precondition: length <= kBlockSize.
ReadSegment make_zero_segment(std::size_t length);

struct AllocationExtent {
  std::uint64_t length = 0;
  bool is_zero = false;      // False is always a correct answer.
  bool is_reserved = false;  // The zeroes are not a hole.

  bool operator==(const AllocationExtent&) const = default;
};

// Appends `extent`, merging it into the last element if that has the same state.
void append_extent(std::vector<AllocationExtent>& extents, AllocationExtent extent);

// Counts the blocks that all connections to a desktop, and to its image version, have reserved.
struct ReservationCounters {
  using Counter = std::atomic<std::int64_t>;
  std::shared_ptr<Counter> desktop = std::make_shared<Counter>();
  std::shared_ptr<Counter> version = std::make_shared<Counter>();
};

// One client's handle on a desktop's disk. Destroying it, with no task in progress, disconnects the
// client. All handles of a desktop belong to one loop and see the same bytes.
//
// Ranges need no alignment. Precondition: they are nonempty and inside the device. Requests may
// overlap in time. A task is cancelled only when the daemon is destroyed, so a front end keeps the
// handle and the request's buffers until the task completes, even after its client has left.
// After a request to a `stop_token`, a task that waits for the base image soon fails,
// and a new read starts no fetch.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  // A multiple of kSectorSize.
  [[nodiscard]] virtual std::uint64_t get_size_bytes() const = 0;
  // Writes then fail with kPermissionDenied. Only an NBD client gets such a handle.
  [[nodiscard]] virtual bool is_read_only() const { return false; }

  [[nodiscard]] virtual ReservationCounters get_reservation_counters() const { return {}; }

  // The hit path: if all of `range` is in memory, appends it to `segments` and returns true.
  // Otherwise returns false and leaves `segments` unchanged. It neither blocks nor allocates.
  virtual bool try_read_cached(ByteRange range, ReadSegments& segments) = 0;
  virtual Task<Result<ReadSegments>> read_range(ByteRange range,
                                                std::stop_token stop_token = {}) = 0;
  // Starts loading into memory those blocks of `range` that need no wait for the array.
  virtual void prefetch_range(ByteRange /*range*/) {}

  // The next three take effect in the order in which their tasks start, across all handles.
  // A completed write survives the death of the process. For FUA, call flush_writes afterwards.
  virtual Task<Status> write_bytes(std::uint64_t offset, ByteSpan bytes) = 0;
  // With `must_allocate`, the next write to each sector of the range needs no new space.
  virtual Task<Status> write_zeroes(ByteRange range, bool must_allocate) = 0;
  // Afterwards, each byte of `range` is zero or unchanged.
  virtual Task<Status> trim_range(ByteRange range) = 0;
  // Waits until the writes that any handle has started so far have completed or failed.
  virtual Task<> wait_for_writes() = 0;
  // Makes every completed write of every handle survive power loss.
  virtual Task<Status> flush_writes() = 0;

  // Describes a nonempty prefix of `range`.
  virtual Task<Result<std::vector<AllocationExtent>>> get_allocation(
      ByteRange range, std::stop_token stop_token = {}) = 0;
};

}  // namespace bootcache
