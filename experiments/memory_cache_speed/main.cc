// Measures MemoryCache's hit time by thread count, and its insertion times (journal/eviction.md).

#include <sys/prctl.h>

#include <algorithm>
#include <ctime>
#include <random>
#include <thread>

#include "cache/memory_cache.h"
#include "common/assert.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kCapacityBytes = 32 * kGiB;
constexpr std::uint64_t kInsertionCount = 1'000'000;
constexpr std::uint64_t kHitsPerThread = 3'000'000;

void measure_insertions(MemoryCache& cache) {
  std::vector<Duration> durations;
  for (std::uint64_t block_id = 0; block_id < kInsertionCount; ++block_id) {
    const Block block(Buffer::copy_bytes(view_object_bytes(block_id)));
    const TimePoint start_time = TimePoint::clock::now();
    cache.insert_block(block);
    durations.push_back(TimePoint::clock::now() - start_time);
    for (int count = 0; count < 16; ++count) cache.record_use(block.get_fingerprint());
  }
  std::ranges::sort(durations);
  fmt::print("insertion: median={} ns p99.99={} ns max={} ns\n",
             durations[kInsertionCount / 2].count(),
             durations[kInsertionCount * 9999 / 10000].count(), durations.back().count());
}

void measure_hits(MemoryCache& cache, std::span<const Fingerprint> fingerprints, int thread_count) {
  const std::clock_t start_time = std::clock();
  std::vector<std::jthread> threads(thread_count);
  for (unsigned seed = 1; std::jthread & thread : threads) {
    thread = std::jthread([&, random = std::minstd_rand(seed++)]() mutable {
      for (std::uint64_t count = 0; count < kHitsPerThread; ++count) {
        BOOTCACHE_ASSERT(cache.find_block(fingerprints[random() % fingerprints.size()]));
      }
    });
  }
  threads.clear();
  fmt::print("hit: block_count={} thread_count={} cpu={:.0f} ns\n", fingerprints.size(),
             thread_count,
             1e9 * (std::clock() - start_time) / CLOCKS_PER_SEC / kHitsPerThread / thread_count);
}

}  // namespace
}  // namespace bootcache

int main() {
  // Each block then touches 4 KiB of its buffer.
  ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  bootcache::Metrics metrics;
  bootcache::MemoryCache cache(bootcache::kCapacityBytes, metrics);
  bootcache::measure_insertions(cache);
  const std::vector<bootcache::Fingerprint> fingerprints = cache.list_fingerprints();
  // The map pages and the data blocks of three images' boots.
  for (const std::size_t block_count : {100, 21'600}) {
    for (const int thread_count : {1, 8}) {
      bootcache::measure_hits(cache, std::span(fingerprints).first(block_count), thread_count);
    }
  }
}
