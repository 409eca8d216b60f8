#pragma once

#include <memory>

#include "cache/memory_cache.h"
#include "common/runtime.h"
#include "image/block_source.h"

namespace bootcache {

// Returns a tier that serves hits from `memory`, reported as `hit_origin`, and coalesces all
// concurrent misses for a fingerprint into one fetch from `next_source`.
//
// That fetch has the combined priority of its waiters, and survives their cancellation. If it
// fails, a waiter with another address, or one that is not speculative after kDeclined, gets its
// own attempt.
std::unique_ptr<BlockSource> make_read_through_cache(Runtime runtime, MemoryCache& memory,
                                                     BlockOrigin hit_origin,
                                                     BlockSource& next_source);

}  // namespace bootcache
