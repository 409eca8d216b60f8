#include "cache/memory_governor.h"

#include <malloc.h>

#include "common/async/async.h"
#include "common/log.h"
#include "common/os/system_memory.h"

namespace bootcache {
namespace {

// A sanitizer's own memory would leave none for the cache.
constexpr bool kHasSanitizer = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);

// Below the limit, for what the process allocates between two measurements.
constexpr std::int64_t kBurstBytes = 24 * kMiB;
// The next measurement is due when this growth would have used up the headroom.
constexpr double kMaxGrowthBytesPerSecond = 2.0 * kGiB;
constexpr Duration kMinMeasurementInterval = 2ms;
constexpr Duration kMinPoolInterval = 20ms;
constexpr Duration kMaxMeasurementInterval = 250ms;
constexpr Duration kHeapTrimInterval = 10s;
// Bounds the time of one step on the main loop.
constexpr std::int64_t kMaxStepBytes = 16 * kMiB;

Duration compute_interval(std::int64_t headroom_bytes, Duration min_interval) {
  return std::clamp(from_seconds(headroom_bytes / kMaxGrowthBytesPerSecond), min_interval,
                    kMaxMeasurementInterval);
}

// malloc keeps what a burst has freed, and the cache would stay smaller for it.
Task<> trim_heap(EventLoop& loop, BlockingExecutor& executor, const MemoryCache& cache) {
  for (bool was_limited = false;;) {
    co_await sleep_for(loop, kHeapTrimInterval);
    if (cache.is_limited()) co_await run_blocking(loop, executor, [] { return ::malloc_trim(0); });
    if (!std::exchange(was_limited, cache.is_limited()) && was_limited) {
      log_warning("memory_cache_limited", "capacity_bytes={} fix='raise --memory, or free memory'",
                  cache.get_capacity_bytes());
    }
  }
}

}  // namespace

Task<> govern_memory(Runtime runtime, BlockingExecutor& executor, MemoryCache& cache) {
  if (kHasSanitizer) co_return;
  EventLoop& loop = runtime.loop;
  TaskScope scope;
  scope.spawn_task(trim_heap(loop, executor, cache));
  const std::int64_t max_resident_bytes = cache.get_capacity_bytes() * 21 / 20 + 64 * kMiB;
  std::int64_t pool_limit_bytes = 0;  // The resident size at which a pool has only its reserve.
  std::int64_t previous_resident_bytes = 0;
  TimePoint change_time;
  for (TimePoint next_pool_time = loop.get_time();;) {
    const std::int64_t resident_bytes = read_own_resident_bytes();
    if (std::exchange(previous_resident_bytes, resident_bytes) != resident_bytes)
      change_time = loop.get_time();
    const BufferUsage buffers = get_buffer_usage();
    if (loop.get_time() >= next_pool_time) {
      const std::int64_t headroom_bytes = compute_memory_headroom(read_memory_pools());
      pool_limit_bytes = resident_bytes + headroom_bytes;
      next_pool_time = loop.get_time() + compute_interval(headroom_bytes, kMinPoolInterval);
    }
    const std::int64_t limit_bytes = std::min(max_resident_bytes, pool_limit_bytes);
    const std::int64_t excess_bytes =
        resident_bytes + std::max(kBurstBytes, kBurstBytes / 2 + buffers.promised_bytes) -
        limit_bytes;
    const std::int64_t cached_bytes = cache.get_block_count() * MemoryCache::kBytesPerBlock;
    const std::int64_t eviction_bytes = excess_bytes - buffers.free_bytes;
    cache.set_limit_bytes(
        std::max<std::int64_t>(cached_bytes - std::min(eviction_bytes, kMaxStepBytes), 0));
    const bool has_more_work =
        excess_bytes > 0 &&
        release_free_buffers(std::min(excess_bytes, kMaxStepBytes)) == kMaxStepBytes;
    const std::int64_t headroom_bytes = std::max(limit_bytes - resident_bytes, kBurstBytes);
    // An idle daemon with a small --memory would otherwise wake 50 times a second.
    const Duration min_interval = std::clamp((loop.get_time() - change_time) / 16,
                                             kMinMeasurementInterval, kMaxMeasurementInterval);
    co_await sleep_for(loop, compute_interval(has_more_work ? 0 : headroom_bytes, min_interval));
  }
}

}  // namespace bootcache
