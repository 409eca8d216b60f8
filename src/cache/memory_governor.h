#pragma once

#include "cache/memory_cache.h"
#include "common/async/runtime.h"
#include "common/os/local_storage.h"

namespace bootcache {

// Shrinks `cache` while the process would otherwise exceed the cache's capacity by 5% plus 64 MiB,
// or exhaust the memory of the machine or a cgroup. It measures the whole process, which must have
// no other cache, and so covers connections, threads, profiles and indexes alike
// (journal/memory-limit.md). It runs until it is cancelled.
Task<> govern_memory(Runtime runtime, BlockingExecutor& executor, MemoryCache& cache);

}  // namespace bootcache
