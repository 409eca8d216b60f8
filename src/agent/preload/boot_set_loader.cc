#include "agent/preload/boot_set_loader.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>
#include <ranges>

#include "cache/block_marker.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr std::size_t kPreloadConcurrency = 16;
// The main loop runs other callbacks after this many blocks.
constexpr std::size_t kPreloadBatchBlockCount = 512;
// A version whose file in the repository, or whose --no-copy source, hangs delays the others by
// this long.
constexpr Duration kPreloadFetchTimeout = 30s;
constexpr Duration kNoCopyFetchTimeout = 250ms;
constexpr std::size_t kMaxPreloadFetchCount = 4 * kPreloadConcurrency;
// The remainder is for what desktops read besides their boot sets.
constexpr double kBootSetMemoryFraction = 0.75;
// Stays free or cold, or else the desktops' next misses would evict blocks that they use.
constexpr double kSpareMemoryFraction = 0.1;
static_assert(kBootSetMemoryFraction + kSpareMemoryFraction < 1);

// Spare blocks are written only while the disk tier is below this fraction of its limit, so they
// never displace a boot set.
constexpr double kMaxSpareFill = 0.9;
constexpr double kSpareBudgetFraction = 0.8;
constexpr double kMaxSpareGarbageFraction = 0.1;
static_assert(kSpareBudgetFraction / (1 - kMaxSpareGarbageFraction) < kMaxSpareFill,
              "one collection must suffice");
// Of the file system's space that the tier may take. A node often shares the file system.
constexpr double kSpareSpaceFraction = 0.625;

// A map page of a version, and how many of its blocks the plan lists.
struct RankedPage {
  const BootSet* boot_set;
  std::uint32_t page_index;
  std::size_t listed_block_count = 0;
};

// A host that has no desktop may boot any version.
std::vector<RankedPage> rank_used_pages(std::span<const BootSet> boot_sets) {
  const bool has_used_set = std::ranges::any_of(boot_sets, &BootSet::is_used);
  std::vector<RankedPage> pages;
  for (const BootSet& set : boot_sets) {
    if (has_used_set && !set.is_used) continue;
    const std::size_t first_index = pages.size();
    const ImageGeometry geometry{set.version.size_bytes};
    for (std::uint32_t index = 0; index < geometry.get_page_count(); ++index)
      pages.push_back({&set, index});
    for (const BlockIndexes* blocks : {&set.blocks->boot_blocks, &set.blocks->shared_blocks}) {
      for (const std::uint32_t index : *blocks) {
        if (index < geometry.get_block_count())
          ++pages[first_index + index / kFingerprintsPerPage].listed_block_count;
      }
    }
  }
  std::ranges::sort(pages, {}, [](const RankedPage& page) {
    return std::tuple(SIZE_MAX - page.listed_block_count, page.page_index, page.boot_set);
  });
  return pages;
}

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
  // Without `fetch_block`, it uses no other source than the disk.
  Pass(BootSetLoader& loader, std::span<const BootSet> boot_sets, std::uint64_t disk_block_count,
       MapBlockReader fetch_block)
      : loader_(loader),
        loop_(loader.dependencies_.runtime.loop),
        memory_(loader.dependencies_.host_cache),
        disk_(loader.dependencies_.disk),
        pacer_(loader.dependencies_.pacer),
        boot_sets_(boot_sets),
        fetch_block_(std::move(fetch_block)),
        disk_budget_(disk_block_count),
        memory_budget_(get_memory_block_count() * kBootSetMemoryFraction),
        statuses_(boot_sets.size()) {}

  Task<> load_blocks() {
    for (const bool is_used : {true, false}) {
      for (const auto part : {&PlannedBlocks::boot_blocks, &PlannedBlocks::shared_blocks}) {
        for (std::size_t index = 0; index < boot_sets_.size(); ++index) {
          const BootSet& boot_set = boot_sets_[index];
          if (boot_set.is_used != is_used) continue;
          co_await load_part(boot_set, (*boot_set.blocks).*part, statuses_[index]);
        }
      }
    }
  }

  // Continues load_blocks.
  Task<> load_spare_blocks() {
    // A collection requires that every block of the boot sets is marked.
    const bool is_collectable = disk_budget_ > 0 && !has_failure_;
    stage_ = Stage::kInherited;
    for (const BootSet& boot_set : boot_sets_) {
      if (!boot_set.inherited_blocks) continue;
      Status status;
      co_await load_part(boot_set, boot_set.inherited_blocks->boot_blocks, status);
      co_await load_part(boot_set, boot_set.inherited_blocks->shared_blocks, status);
    }
    stage_ = Stage::kRemainder;
    memory_budget_ = 0;
    BlockIndexes indexes(kFingerprintsPerPage);
    for (const RankedPage& page : rank_used_pages(boot_sets_)) {
      if (disk_budget_ == 0) break;
      std::iota(indexes.begin(), indexes.end(), page.page_index * kFingerprintsPerPage);
      Status status;
      co_await load_part(*page.boot_set, indexes, status);
      co_await sleep_for(loop_, 0s);
    }
    lacks_disk_space_ = lacks_disk_space_ && is_collectable;
  }

  // Returns whether the disk is too full although it could hold all marked blocks.
  [[nodiscard]] bool lacks_disk_space() const { return lacks_disk_space_; }
  [[nodiscard]] bool has_failure() const { return has_failure_; }
  [[nodiscard]] std::uint64_t get_written_count() const { return written_count_; }
  [[nodiscard]] const std::vector<Status>& get_statuses() const { return statuses_; }

 private:
  enum class Stage { kBootSets, kInherited, kRemainder };

  struct Placement {
    [[nodiscard]] bool needs_block() const { return needs_write || needs_insertion; }

    bool needs_write = false;
    bool needs_insertion = false;
  };

  Task<> load_part(const BootSet& boot_set, const BlockIndexes& block_indexes, Status& status) {
    if (block_indexes.empty() || (disk_budget_ == 0 && memory_budget_ == 0)) co_return;
    consecutive_failure_count_ = 0;
    auto requests = co_await resolve_blocks(
        loop_, boot_set.version, block_indexes, /*prefers_whole_map=*/stage_ == Stage::kBootSets,
        [&](BlockRequest request) {
          return transfer_block(boot_set, request, select_tiers(boot_set, request), status);
        });
    if (!requests) {
      if (status && requests.error().code != ErrorCode::kNotFound)
        status = Failure(requests.error());
      co_return;
    }
    if (stage_ == Stage::kBootSets) group_requests_by_owner(loader_.make_ownership(), *requests);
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
    const Placement placement = select_tiers(boot_set, request);
    if (placement.needs_block())
      static_cast<void>(co_await transfer_block(boot_set, request, placement, status));
  }

  Placement select_tiers(const BootSet& boot_set, const BlockRequest& request) {
    const Fingerprint& fingerprint = request.fingerprint;
    if (const auto entry = failed_placements_.find(fingerprint.words[0]);
        entry != failed_placements_.end()) {
      const Placement placement = entry->second;
      failed_placements_.erase(entry);
      return placement;
    }
    if (disk_budget_ == 0 && memory_budget_ == 0) return {};
    // The remainder is too large for visited_keys_, so the disk's marks identify its duplicates.
    const bool is_duplicate = stage_ == Stage::kRemainder
                                  ? disk_.get_tier().is_block_marked(fingerprint)
                                  : !visited_keys_.insert(fingerprint.words[0]).second;
    if (is_duplicate) return {};
    Placement placement;
    if (take_from_budget(disk_budget_)) {
      disk_.get_tier().mark_block(fingerprint);
      placement.needs_write = !disk_.get_tier().is_block_stored(fingerprint) && has_disk_space();
    }
    if (take_from_budget(memory_budget_)) {
      placement.needs_insertion = !memory_.contains_block(fingerprint) && has_memory(boot_set);
      protect_block(boot_set, fingerprint);
    }
    return placement;
  }

  bool has_disk_space() {
    if (!disk_.is_writable()) return false;
    if (stage_ == Stage::kBootSets || disk_.get_tier().has_free_space(kMaxSpareFill)) return true;
    lacks_disk_space_ = true;
    return false;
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
    if (!block && placement.needs_block() && fetch_block_ && status) {
      if (!placement.needs_write) co_await pacer_.acquire_permit();
      block = co_await fetch_block_(request);
      has_failure_ = has_failure_ || !block;
      consecutive_failure_count_ = block ? 0 : consecutive_failure_count_ + 1;
      // Spare blocks have no failover, and one failed node must not keep back the others' blocks.
      if (consecutive_failure_count_ > (stage_ == Stage::kBootSets ? 0 : kPreloadConcurrency))
        status = Failure(block.error());
    }
    if (!block && placement.needs_block() && stage_ == Stage::kBootSets && fetch_block_)
      failed_placements_.emplace(request.fingerprint.words[0], placement);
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
  MapBlockReader fetch_block_;
  Stage stage_ = Stage::kBootSets;
  bool lacks_disk_space_ = false;
  std::size_t consecutive_failure_count_ = 0;
  bool has_failure_ = false;
  // The blocks that each tier can still take.
  std::uint64_t disk_budget_;
  std::uint64_t memory_budget_;
  // An estimate of MemoryCache::count_cold_blocks, which is called at most once per batch.
  std::optional<std::uint64_t> cold_count_;
  std::uint64_t written_count_ = 0;
  boost::unordered_flat_set<std::uint64_t> visited_keys_;
  // Another version with the same block may have a working source.
  boost::unordered_flat_map<std::uint64_t, Placement> failed_placements_;
  std::vector<Status> statuses_;
};

BootSetLoader::BootSetLoader(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      fetched_blocks_(dependencies_.runtime.metrics.add_counter(
          "bootcache_agent_preloaded_blocks_total", "Blocks of boot sets fetched from nodes.")),
      spare_blocks_(dependencies_.runtime.metrics.add_counter(
          "bootcache_agent_spare_blocks_total",
          "Blocks fetched from nodes into the space that boot sets leave.")) {}

Task<std::vector<Status>> BootSetLoader::load_boot_sets(std::span<const BootSet> boot_sets,
                                                        bool waits_for_no_copy_sources) {
  std::set<VersionDigest> no_copy_digests;
  for (const BootSet& boot_set : boot_sets) {
    if (boot_set.is_no_copy()) no_copy_digests.insert(boot_set.version.digest);
  }
  const auto fetch_block = [&](BlockRequest request) {
    if (request.address.file != VersionFile::kData ||
        !no_copy_digests.contains(request.address.digest))
      return fetch_from_cluster(request);
    return fetch_from_cluster(
        request, waits_for_no_copy_sources ? kPreloadFetchTimeout : kNoCopyFetchTimeout);
  };
  co_await dependencies_.disk.get_tier().wait_until_loaded();
  const std::uint64_t disk_block_count = co_await dependencies_.disk.measure_block_capacity();
  lacks_memory_ = false;
  // A write can delete the oldest segment, with blocks that the pass has already visited. That ends
  // within one cycle of the log, unless the disk loses blocks in some other way.
  for (std::uint64_t written_count = 0;;) {
    Pass pass(*this, boot_sets, disk_block_count, fetch_block);
    co_await pass.load_blocks();
    written_count += pass.get_written_count();
    if (pass.get_written_count() == 0 || written_count > 2 * disk_block_count)
      co_return pass.get_statuses();
  }
}

Task<> BootSetLoader::restore_boot_sets(std::span<const BootSet> boot_sets) {
  Pass pass(*this, boot_sets, /*disk_block_count=*/0, /*fetch_block=*/nullptr);
  co_await pass.load_blocks();
}

Task<bool> BootSetLoader::fill_spare_space(std::span<const BootSet> boot_sets) {
  const Ownership ownership = make_ownership();
  HostDisk& disk = dependencies_.disk;
  const std::uint64_t capacity = co_await disk.measure_block_capacity(kSpareSpaceFraction);
  Pass pass(*this, boot_sets, kSpareBudgetFraction * capacity,
            std::bind_front(&BootSetLoader::fetch_from_owner_cache, this, std::cref(ownership)));
  disk.get_tier().clear_marks();
  co_await pass.load_blocks();
  co_await pass.load_spare_blocks();
  if (pass.lacks_disk_space())
    co_await disk.get_tier().erase_unmarked_blocks(kMaxSpareGarbageFraction);
  co_return !pass.lacks_disk_space() && !pass.has_failure();
}

Task<bool> BootSetLoader::collect_garbage(std::vector<ImageVersion> live_versions) {
  std::set<VersionDigest> digests;
  for (const ImageVersion& version : live_versions) digests.insert(version.digest);
  if (digests == collected_digests_) co_return false;
  MemoryCache& memory = dependencies_.host_cache;
  memory.clear_marks();
  if (!co_await mark_versions(dependencies_.runtime.loop, live_versions,
                              std::bind_front(&BootSetLoader::read_map_block, this),
                              std::bind_front(&MemoryCache::mark_block, &memory)))
    co_return false;
  co_await memory.erase_unmarked_blocks(dependencies_.runtime.loop);
  collected_digests_ = std::move(digests);
  co_return true;
}

Task<Result<Block>> BootSetLoader::read_map_block(BlockRequest request) {
  if (Result<Block> block = co_await find_local_block(request.fingerprint)) co_return block;
  co_await dependencies_.pacer.acquire_permit();
  co_return co_await fetch_from_cluster(request);
}

Task<BootSetLoader::Coverage> BootSetLoader::measure_coverage(BootSet boot_set,
                                                              bool verifies_disk) {
  DiskTier& disk = dependencies_.disk.get_tier();
  co_await disk.wait_until_loaded();
  co_await disk.check_files();
  Coverage coverage;
  for (const BlockIndexes* part :
       {&boot_set.blocks->boot_blocks, &boot_set.blocks->shared_blocks}) {
    if (part->empty()) continue;
    const auto requests = co_await resolve_blocks(
        dependencies_.runtime.loop, boot_set.version, *part,
        /*prefers_whole_map=*/true,
        [this](BlockRequest request) { return find_local_block(request.fingerprint); });
    coverage.block_count += requests ? requests->size() : part->size();
    if (!requests) continue;
    for (std::size_t index = 0; const BlockRequest& request : *requests) {
      if (dependencies_.host_cache.contains_block(request.fingerprint) ||
          (verifies_disk ? co_await disk.verify_block(request.fingerprint)
                         : disk.is_block_stored(request.fingerprint))) {
        ++coverage.cached_block_count;
      } else if (disk.is_block_stored(request.fingerprint)) {
        ++coverage.unreadable_block_count;
      }
      if (++index % kPreloadBatchBlockCount == 0)
        co_await sleep_for(dependencies_.runtime.loop, 0s);
    }
  }
  co_return coverage;
}

Task<Result<Block>> BootSetLoader::find_local_block(Fingerprint fingerprint) {
  if (auto block = dependencies_.host_cache.peek_block(fingerprint)) co_return std::move(*block);
  if (auto fetched = co_await dependencies_.disk.get_tier().find_block(fingerprint))
    co_return std::move(fetched->block);
  co_return make_error(ErrorCode::kNotFound, "the block is neither in memory nor on the disk");
}

Task<Result<Block>> BootSetLoader::fetch_from_cluster(BlockRequest request,
                                                      std::optional<Duration> no_copy_timeout) {
  const auto entry = fetches_.find(request.address);
  // Nodes end the fetches from an unavailable --no-copy source by themselves.
  const std::size_t fetch_count =
      std::ranges::count(std::views::values(fetches_), false, &PendingFetch::is_no_copy);
  if (entry == fetches_.end() && fetch_count >= kMaxPreloadFetchCount) {
    co_return make_error(ErrorCode::kUnavailable, "{} earlier requests to nodes are unanswered",
                         fetch_count);
  }
  const Future<Result<Block>> result = entry != fetches_.end()
                                           ? entry->second.result
                                           : Future<Result<Block>>(dependencies_.runtime.loop);
  const Priority priority =
      dependencies_.has_request() ? Priority{ReadClass::kPreload} : kIdlePreload;
  Duration timeout = no_copy_timeout.value_or(kPreloadFetchTimeout);
  if (entry == fetches_.end()) {
    fetch_scope_.spawn_task(run_fetch(request, priority, no_copy_timeout.has_value(), result));
  } else {
    entry->second.demand.add_priority(priority);
    // Each pass would otherwise wait for the source again.
    if (timeout == kNoCopyFetchTimeout)
      timeout -=
          std::min(timeout, dependencies_.runtime.loop.get_time() - entry->second.start_time);
  }
  if (co_await result.wait_until_ready(timeout)) co_return result.get_value();
  co_return make_error(ErrorCode::kTimeout, "the array had no idle time for {} s: {}",
                       to_seconds(timeout), request.address.to_string());
}

Task<Result<Block>> BootSetLoader::fetch_from_owner_cache(const Ownership& ownership,
                                                          BlockRequest request) {
  const ClusterNode* owner = ownership.find_owner(request.fingerprint);
  if (owner == nullptr) co_return make_error(ErrorCode::kUnavailable, "the cluster has no node");
  FetchedBlock fetched = CO_TRY(co_await dependencies_.peers.fetch_cached_block(
      owner->address, request.fingerprint, ReadClass::kPreload));
  spare_blocks_.Increment();
  co_return std::move(fetched.block);
}

Task<> BootSetLoader::run_fetch(BlockRequest request, Priority priority, bool is_no_copy,
                                Future<Result<Block>> result) {
  Demand demand(priority);
  fetches_.emplace(request.address,
                   PendingFetch{result, demand, is_no_copy, dependencies_.runtime.loop.get_time()});
  Result<FetchedBlock> fetched = co_await dependencies_.cluster.fetch_block(request, demand);
  fetches_.erase(request.address);
  if (fetched) fetched_blocks_.Increment();
  result.set_value(fetched ? Result<Block>(std::move(fetched->block)) : Failure(fetched.error()));
}

}  // namespace bootcache
