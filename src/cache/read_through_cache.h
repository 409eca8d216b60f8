#pragma once

#include <memory>

#include "cache/memory_cache.h"
#include "common/async/runtime.h"
#include "image/block_source.h"

namespace bootcache {

// Returns true if the source that has `address` has stopped answering.
using StallCheck = Function<bool(const BlockAddress& address)>;
// Returns true if the read for `request` is overdue, although the array answers other reads.
using HangCheck = Function<bool(const BlockRequest& request)>;

// Returns a tier that serves hits from `memory`, reported as `hit_origin`, and coalesces all
// concurrent misses for a fingerprint into one fetch from `next_source`.
//
// That fetch has the combined priority of its waiters, and survives their cancellation, which only
// lowers its waiter_count. If it fails, a waiter with another address, or one that is not
// speculative after kDeclined, gets its own attempt.
//
// Once a fetch has lasted 1 s, a waiter with another address starts a second one, and the first
// block to arrive answers all. If there is an `is_source_stalled`, it must return true as well, and
// waiters with the fetch's own address then get kUnavailable; warm-up first waits for 3 s.
// Warm-up also gets kUnavailable once a fetch of data has lasted 30 s and `is_read_hung`.
std::unique_ptr<BlockSource> make_read_through_cache(Runtime runtime, MemoryCache& memory,
                                                     BlockOrigin hit_origin,
                                                     BlockSource& next_source,
                                                     StallCheck is_source_stalled = nullptr,
                                                     HangCheck is_read_hung = nullptr);

}  // namespace bootcache
