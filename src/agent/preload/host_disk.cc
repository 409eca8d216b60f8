#include "agent/preload/host_disk.h"

#include "common/async/async.h"
#include "common/async/hedge.h"

namespace bootcache {
namespace {

// A disk read that takes longer is slower than a node, and the disk then lags for kDiskLagDuration.
constexpr Duration kDiskHedgeDelay = 10ms;
constexpr Duration kDiskLagDuration = 1s;
constexpr Duration kNodeCacheTimeout = 100ms;
// The wait for a block that no node has cached, before it is read from the array.
constexpr Duration kStoredBlockTimeout = 1s;
static_assert(kDiskHedgeDelay + kNodeCacheTimeout < kStoredBlockTimeout);
constexpr Duration kSpaceQueryTimeout = 3s;
// A growing overlay would delete the blocks again.
constexpr Duration kWritePauseDuration = 10min;

template <typename T>
Task<Result<T>> apply_query_timeout(EventLoop& loop, Task<Result<T>> query) {
  return apply_timeout(loop, std::move(query), kSpaceQueryTimeout,
                       make_error(ErrorCode::kTimeout, "the disk does not answer"));
}

}  // namespace

HostDisk::HostDisk(Runtime runtime, const LocalStorage& storage, DiskTierOptions options,
                   BlockSource& cluster)
    : loop_(runtime.loop),
      storage_(storage),
      cluster_(cluster),
      tier_(runtime, storage, std::move(options), cluster) {}

Task<Result<FetchedBlock>> HostDisk::fetch_block(BlockRequest request, Demand& demand) {
  return tier_.is_loading() || tier_.is_block_stored(request.fingerprint)
             ? fetch_stored_block(request, demand)
             : tier_.fetch_from_next_source(request, demand, BlockOrigin::kHostDisk);
}

Task<std::uint64_t> HostDisk::measure_block_capacity(double space_fraction) {
  co_return (co_await apply_query_timeout(loop_, tier_.measure_block_capacity(space_fraction)))
      .value_or(0);
}

Task<std::uint64_t> HostDisk::measure_free_bytes() {
  const Result<DiskSpace> space = co_await apply_query_timeout(
      loop_, run_blocking(loop_, storage_.executor, [storage = storage_] {
        return storage.file_system.get_disk_space(storage.directory);
      }));
  co_return space ? space->available_bytes : 0;
}

bool HostDisk::is_writable() const {
  return !tier_.is_degraded() && loop_.get_time() >= write_resume_time_.load();
}

Task<> HostDisk::store_block(Block block) {
  tier_.store_block(block);
  co_await tier_.wait_until_written(block.get_fingerprint());
}

bool HostDisk::release_space(std::uint64_t byte_count) {
  if (!DiskTier::delete_oldest_blocks(storage_, byte_count)) return false;
  write_resume_time_ = loop_.get_time() + kWritePauseDuration;
  return true;
}

Task<Result<FetchedBlock>> HostDisk::fetch_stored_block(BlockRequest request, Demand& demand) {
  if (loop_.get_time() < lag_end_time_) {
    if (auto fetched = co_await fetch_from_node_cache(request, demand)) co_return fetched;
  } else if (demand.get_priority().is_speculative()) {
    // Most readahead is never read, and costs more CPU time than the remainder saves in latency.
    co_return make_error(ErrorCode::kDeclined, "no readahead from the local disk");
  }
  if (auto fetched = co_await read_with_hedge(request, demand)) co_return fetched;
  co_return co_await tier_.fetch_from_next_source(request, demand, BlockOrigin::kHostDisk);
}

// It causes no array read, except in the array's idle time.
Task<Result<FetchedBlock>> HostDisk::fetch_from_node_cache(BlockRequest request,
                                                           const Demand& demand) {
  Demand cache_demand({.read_class = ReadClass::kPrefetch,
                       .admission = Admission::kIdleOnly,
                       .retention = demand.get_priority().retention});
  co_return co_await apply_timeout(loop_, cluster_.fetch_block(request, cache_demand),
                                   kNodeCacheTimeout,
                                   make_error(ErrorCode::kTimeout, "the node does not answer"));
}

Task<Result<FetchedBlock>> HostDisk::read_from_disk(Fingerprint fingerprint) {
  std::optional<FetchedBlock> fetched = co_await tier_.find_block(fingerprint);
  if (fetched) co_return FetchedBlock{std::move(fetched->block), BlockOrigin::kHostDisk};
  co_return make_error(ErrorCode::kNotFound, "the disk did not deliver the block");
}

Task<Result<FetchedBlock>> HostDisk::read_with_hedge(BlockRequest request, const Demand& demand) {
  const auto read_source = [&](std::size_t attempt_index) {
    if (attempt_index == 0) return read_from_disk(request.fingerprint);
    lag_end_time_ = loop_.get_time() + kDiskLagDuration;
    return fetch_from_node_cache(request, demand);
  };
  co_return co_await run_hedged(
      loop_,
      {.delay = kDiskHedgeDelay, .is_first_error_final = true, .timeout = kStoredBlockTimeout},
      read_source);
}

}  // namespace bootcache
