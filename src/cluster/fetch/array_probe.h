#pragma once

#include <map>

#include "array/array_layout.h"
#include "cluster/rpc/rpc.h"
#include "common/async/future.h"

namespace bootcache {

// A node's method. Its argument is a block, and its result ArrayProbe::measure_latency, as a u64 of
// nanoseconds.
inline constexpr const char* kProbeArrayMethod = "probe_array";

// A probe that takes longer may have waited for the array, and not only for its own path.
inline constexpr Duration kMaxPromptProbeLatency = 250ms;

// `array` and `layout` outlive the method.
void add_array_probe_method(MethodTable& methods, EventLoop& loop, Array& array,
                            ArrayLayout& layout);

// Reads the first bytes of a block, which wait in the array's queue but repeat no block's read.
class ArrayProbe {
 public:
  ArrayProbe(EventLoop& loop, Array& array, ArrayLayout& layout)
      : loop_(loop), array_(array), layout_(layout) {}

  // It shares a pending read of `block` of at most `max_age` or, if the file has many pending
  // reads, the newest of those.
  Task<Result<Duration>> measure_latency(BlockRequest block, Duration max_age);

 private:
  struct PendingRead {
    TimePoint start_time;
    Future<Result<Duration>> latency;
  };

  Task<Result<Duration>> time_read(BlockRequest block);

  EventLoop& loop_;
  Array& array_;
  ArrayLayout& layout_;
  std::multimap<BlockAddress, PendingRead> pending_reads_;
  TaskScope tasks_;
};

}  // namespace bootcache
