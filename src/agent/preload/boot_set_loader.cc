#include "agent/preload/boot_set_loader.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "cache/block_marker.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr std::size_t kPreloadConcurrency = 16;
// The main loop runs other callbacks after this many blocks.
constexpr std::size_t kPreloadBatchBlockCount = 512;
// A version whose source hangs delays the others by this long.
constexpr Duration kPreloadFetchTimeout = 30s;
constexpr std::size_t kMaxPreloadFetchCount = 4 * kPreloadConcurrency;
// The remainder is for what desktops read besides their boot sets.
constexpr double kBootSetMemoryFraction = 0.75;
// Stays free or cold, or else the desktops' next misses would evict blocks that they use.
constexpr double kSpareMemoryFraction = 0.1;

// Returns false if `budget` is exhausted.
bool take_from_budget(std::uint64_t& budget) {
  if (budget == 0) return false;
  --budget;
  return true;
}

}  // namespace

// Visits each distinct block once, in the order of preference.
class BootSetLoader::Pass {
 public:
  // With `is_local`, it uses no other source than the disk.
  Pass(BootSetLoader& loader, std::span<const BootSet> boot_sets, std::uint64_t disk_block_count,
       bool is_local)
      : loader_(loader),
        loop_(loader.dependencies_.runtime.loop),
        memory_(loader.dependencies_.host_cache),
        disk_(loader.dependencies_.disk),
        pacer_(loader.dependencies_.pacer),
        boot_sets_(boot_sets),
        is_local_(is_local),
        disk_budget_(disk_block_count),
        memory_budget_(get_memory_block_count() * kBootSetMemoryFraction),
        statuses_(boot_sets.size()) {}

  Task<> load_blocks() {
    for (const bool is_used : {true, false}) {
      for (const auto part : {&KnownProfile::boot_blocks, &KnownProfile::application_blocks}) {
        for (std::size_t index = 0; index < boot_sets_.size(); ++index) {
          const BootSet& boot_set = boot_sets_[index];
          if (boot_set.is_used != is_used) continue;
          co_await load_part(boot_set, ((*boot_set.profile).*part).get_blocks(), statuses_[index]);
        }
      }
    }
  }

  [[nodiscard]] std::uint64_t get_written_count() const { return written_count_; }
  [[nodiscard]] const std::vector<Status>& get_statuses() const { return statuses_; }

 private:
  struct Placement {
    [[nodiscard]] bool needs_block() const { return needs_write || needs_insertion; }

    bool needs_write = false;
    bool needs_insertion = false;
  };

  Task<> load_part(const BootSet& boot_set, const BlockIndexes& block_indexes, Status& status) {
    if (block_indexes.empty() || (disk_budget_ == 0 && memory_budget_ == 0)) co_return;
    const auto requests =
        co_await resolve_blocks(loop_, boot_set.version, block_indexes, [&](BlockRequest request) {
          return transfer_block(boot_set, request, place_block(boot_set, request), status);
        });
    if (!requests) {
      if (status && requests.error().code != ErrorCode::kNotFound)
        status = Failure(requests.error());
      co_return;
    }
    for (std::size_t start = 0; start < requests->size(); start += kPreloadBatchBlockCount) {
      co_await run_concurrently(loop_, std::min(kPreloadBatchBlockCount, requests->size() - start),
                                kPreloadConcurrency, [&](std::size_t index) {
                                  return load_block(boot_set, (*requests)[start + index], status);
                                });
      co_await sleep_for(loop_, 0s);
      cold_count_.reset();
    }
  }

  Task<> load_block(const BootSet& boot_set, const BlockRequest& request, Status& status) {
    const Placement placement = place_block(boot_set, request);
    if (placement.needs_block())
      static_cast<void>(co_await transfer_block(boot_set, request, placement, status));
  }

  Placement place_block(const BootSet& boot_set, const BlockRequest& request) {
    const Fingerprint& fingerprint = request.fingerprint;
    if (disk_budget_ == 0 && memory_budget_ == 0) return {};
    if (!visited_keys_.insert(fingerprint.words[0]).second) return {};
    Placement placement{.needs_write = take_from_budget(disk_budget_) && disk_.is_writable() &&
                                       !disk_.is_block_stored(fingerprint)};
    if (take_from_budget(memory_budget_)) {
      placement.needs_insertion = !memory_.contains_block(fingerprint) && has_memory(boot_set);
      protect_block(boot_set, fingerprint);
    }
    return placement;
  }

  // Only a used set displaces anything: blocks that were never reused, while the host is idle.
  bool has_memory(const BootSet& boot_set) {
    const std::uint64_t spare_count = get_memory_block_count() * kSpareMemoryFraction;
    const std::uint64_t free_count = memory_.get_free_block_count();
    if (free_count > spare_count) return true;
    loader_.lacks_memory_ = true;
    if (!boot_set.is_used || pacer_.is_host_busy()) return false;
    if (!cold_count_) cold_count_ = memory_.count_cold_blocks();
    return free_count + *cold_count_ > spare_count;
  }

  [[nodiscard]] std::uint64_t get_memory_block_count() const {
    return memory_.get_capacity_bytes() / MemoryCache::kBytesPerBlock;
  }

  // A nightly scan must not evict the next morning's blocks.
  void protect_block(const BootSet& boot_set, const Fingerprint& fingerprint) {
    if (!boot_set.is_used || !memory_.contains_block(fingerprint)) return;
    memory_.retain_block(fingerprint);
    if (cold_count_) take_from_budget(*cold_count_);
  }

  // Returns kNotFound instead of fetching a block that no tier would keep. After an error, which it
  // stores in `status`, it makes no further request to the cluster.
  Task<Result<Block>> transfer_block(const BootSet& boot_set, BlockRequest request,
                                     Placement placement, Status& status) {
    if (placement.needs_write && status) co_await pacer_.acquire_permit();
    Result<Block> block = co_await loader_.find_local_block(request.fingerprint);
    if (!block && placement.needs_block() && !is_local_ && status) {
      if (!placement.needs_write) co_await pacer_.acquire_permit();
      block = co_await loader_.fetch_from_cluster(request);
      if (!block) status = Failure(block.error());
    }
    if (!block) co_return block;
    if (placement.needs_insertion && has_memory(boot_set)) {
      memory_.insert_block(*block);
      protect_block(boot_set, request.fingerprint);
    }
    if (placement.needs_write && disk_.is_writable()) {
      ++written_count_;
      co_await disk_.store_block(*block);
    }
    co_return block;
  }

  BootSetLoader& loader_;
  EventLoop& loop_;
  MemoryCache& memory_;
  HostDisk& disk_;
  PreloadPacer& pacer_;
  std::span<const BootSet> boot_sets_;
  bool is_local_;
  // The blocks that each tier can still take.
  std::uint64_t disk_budget_;
  std::uint64_t memory_budget_;
  // An estimate of MemoryCache::count_cold_blocks, which is called at most once per batch.
  std::optional<std::uint64_t> cold_count_;
  std::uint64_t written_count_ = 0;
  boost::unordered_flat_set<std::uint64_t> visited_keys_;
  std::vector<Status> statuses_;
};

BootSetLoader::BootSetLoader(const Dependencies& dependencies)
    : dependencies_(dependencies),
      fetched_blocks_(dependencies.runtime.metrics.add_counter(
          "bootcache_agent_preloaded_blocks_total", "Blocks of boot sets fetched from nodes.")) {}

Task<std::vector<Status>> BootSetLoader::load_boot_sets(std::span<const BootSet> boot_sets) {
  co_await dependencies_.disk.wait_until_loaded();
  const std::uint64_t disk_block_count = co_await dependencies_.disk.measure_block_capacity();
  lacks_memory_ = false;
  // A write can delete the oldest segment, with blocks that the pass has already visited. That ends
  // within one cycle of the log, unless the disk loses blocks in some other way.
  for (std::uint64_t written_count = 0;;) {
    Pass pass(*this, boot_sets, disk_block_count, /*is_local=*/false);
    co_await pass.load_blocks();
    written_count += pass.get_written_count();
    if (pass.get_written_count() == 0 || written_count > 2 * disk_block_count)
      co_return pass.get_statuses();
  }
}

Task<> BootSetLoader::restore_boot_sets(std::span<const BootSet> boot_sets) {
  Pass pass(*this, boot_sets, /*disk_block_count=*/0, /*is_local=*/true);
  co_await pass.load_blocks();
}

Task<bool> BootSetLoader::collect_garbage(std::vector<ImageVersion> live_versions) {
  std::set<VersionDigest> digests;
  for (const ImageVersion& version : live_versions) digests.insert(version.digest);
  if (digests == collected_digests_) co_return false;
  MemoryCache& memory = dependencies_.host_cache;
  BlockMarker marker(dependencies_.runtime.loop,
                     std::bind_front(&BootSetLoader::read_map_block, this),
                     std::bind_front(&MemoryCache::mark_block, &memory));
  memory.clear_marks();
  for (const ImageVersion& version : live_versions) {
    if (!co_await marker.mark_version(version.digest, {version.size_bytes})) co_return false;
  }
  co_await memory.erase_unmarked_blocks(dependencies_.runtime.loop);
  collected_digests_ = std::move(digests);
  co_return true;
}

Task<Result<Block>> BootSetLoader::read_map_block(BlockRequest request) {
  if (Result<Block> block = co_await find_local_block(request.fingerprint)) co_return block;
  co_await dependencies_.pacer.acquire_permit();
  co_return co_await fetch_from_cluster(request);
}

Task<BootSetLoader::Coverage> BootSetLoader::measure_coverage(BootSet boot_set) {
  co_await dependencies_.disk.wait_until_loaded();
  Coverage coverage;
  for (const BootProfile* part :
       {&boot_set.profile->boot_blocks, &boot_set.profile->application_blocks}) {
    if (part->get_blocks().empty()) continue;
    const auto requests = co_await resolve_blocks(
        dependencies_.runtime.loop, boot_set.version, part->get_blocks(),
        [this](BlockRequest request) { return find_local_block(request.fingerprint); });
    coverage.block_count += requests ? requests->size() : part->get_blocks().size();
    if (!requests) continue;
    for (std::size_t index = 0; const BlockRequest& request : *requests) {
      if (dependencies_.host_cache.contains_block(request.fingerprint) ||
          dependencies_.disk.is_block_stored(request.fingerprint))
        ++coverage.cached_block_count;
      if (++index % kPreloadBatchBlockCount == 0)
        co_await sleep_for(dependencies_.runtime.loop, 0s);
    }
  }
  co_return coverage;
}

Task<Result<Block>> BootSetLoader::find_local_block(Fingerprint fingerprint) {
  std::optional<Block> block = dependencies_.host_cache.peek_block(fingerprint);
  if (!block) block = co_await dependencies_.disk.find_block(fingerprint);
  if (block) co_return std::move(*block);
  co_return make_error(ErrorCode::kNotFound, "the block is neither in memory nor on the disk");
}

Task<Result<Block>> BootSetLoader::fetch_from_cluster(BlockRequest request) {
  const auto entry = fetches_.find(request.fingerprint);
  if (entry == fetches_.end() && fetches_.size() >= kMaxPreloadFetchCount) {
    co_return make_error(ErrorCode::kUnavailable, "{} earlier requests to nodes are unanswered",
                         fetches_.size());
  }
  const Future<Result<Block>> result =
      entry != fetches_.end() ? entry->second : Future<Result<Block>>(dependencies_.runtime.loop);
  if (entry == fetches_.end()) fetch_scope_.spawn_task(run_fetch(request, result));
  if (co_await result.wait_until_ready(kPreloadFetchTimeout)) co_return result.get_value();
  co_return make_error(ErrorCode::kTimeout, "the array had no idle time for {} s: {}",
                       to_seconds(kPreloadFetchTimeout), request.address.to_string());
}

Task<> BootSetLoader::run_fetch(BlockRequest request, Future<Result<Block>> result) {
  fetches_.emplace(request.fingerprint, result);
  Demand demand({.urgency = Urgency::kWarmUp});
  Result<FetchedBlock> fetched = co_await dependencies_.cluster.fetch_block(request, demand);
  fetches_.erase(request.fingerprint);
  if (fetched) fetched_blocks_.Increment();
  result.set_value(fetched ? Result<Block>(std::move(fetched->block)) : Failure(fetched.error()));
}

}  // namespace bootcache
