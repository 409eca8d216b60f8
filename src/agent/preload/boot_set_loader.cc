#include "agent/preload/boot_set_loader.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

#include "cache/block_marker.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr std::size_t kPreloadConcurrency = 16;
// The main loop runs other callbacks after this many blocks.
constexpr std::size_t kPreloadBatchBlockCount = 512;
// A --no-copy source is likelier to hang than the repository, so the next set starts sooner.
constexpr Duration kNoCopyStallTimeout = 250ms;
constexpr Duration kRequestCheckInterval = 1s;
constexpr Duration kStormCheckInterval = 5s;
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

// Returns the boot blocks of the used sets, their shared blocks, and then the same for the others.
std::vector<std::pair<const BootSet*, const BlockIndexes*>> list_parts(
    std::span<const BootSet> boot_sets) {
  std::vector<std::pair<const BootSet*, const BlockIndexes*>> parts;
  for (const bool is_used : {true, false}) {
    for (const auto part : {&PlannedBlocks::boot_blocks, &PlannedBlocks::shared_blocks}) {
      for (const BootSet& boot_set : boot_sets) {
        const BlockIndexes& blocks = (*boot_set.blocks).*part;
        if (boot_set.is_used == is_used && !blocks.empty()) parts.emplace_back(&boot_set, &blocks);
      }
    }
  }
  return parts;
}

// Returns false if `budget` is exhausted.
bool take_from_budget(std::uint64_t& budget) {
  if (budget == 0) return false;
  --budget;
  return true;
}

}  // namespace

// Gives each distinct block its tiers, in the order of preference, and copies it into them. A
// stalled job keeps its round.
class BootSetLoader::Round : public std::enable_shared_from_this<Round> {
 public:
  // Without `fetch_block`, it uses no other source than the disk.
  Round(BootSetLoader& loader, std::uint64_t disk_block_count, MapBlockReader fetch_block)
      : loader_(loader),
        loop_(loader.dependencies_.runtime.loop),
        memory_(loader.dependencies_.host_cache),
        disk_(loader.dependencies_.disk),
        pacer_(loader.dependencies_.pacer),
        fetch_block_(std::move(fetch_block)),
        disk_budget_(disk_block_count),
        memory_budget_(get_memory_block_count() * kBootSetMemoryFraction) {}

  Task<std::vector<LoadScheduler::JobResult>> run_jobs(std::span<const BootSet> boot_sets) {
    std::vector<LoadScheduler::JobResult> results(boot_sets.size(), {.status = Status()});
    for (const auto& [boot_set, blocks] : list_parts(boot_sets)) {
      LoadScheduler::Job job{
          .name = boot_set->version.to_string(),
          .pass = make_pass(*boot_set),
          .walk = [round = shared_from_this(), boot_set = *boot_set, blocks](
                      LoadPass& pass) { return round->load_part(pass, boot_set.is_used, *blocks); },
          .stall_timeout =
              boot_set->is_no_copy() ? kNoCopyStallTimeout : LoadScheduler::kStallTimeout,
          .on_late_result =
              std::bind_front(std::ref(loader_.dependencies_.on_late_result), *boot_set)};
      LoadScheduler::JobResult result =
          co_await loader_.dependencies_.scheduler.run_job(std::move(job));
      LoadScheduler::JobResult& first_result = results[boot_set - boot_sets.data()];
      if (first_result.has_succeeded()) first_result = std::move(result);
    }
    co_return results;
  }

  // Like run_jobs, for sources that cannot hang.
  Task<> load_boot_sets(std::span<const BootSet> boot_sets) {
    for (const auto& [boot_set, blocks] : list_parts(boot_sets))
      co_await load_part(*boot_set, *blocks);
  }

  // Continues load_boot_sets.
  Task<> load_spare_blocks(std::span<const BootSet> boot_sets) {
    // A collection requires that every block of the boot sets is marked.
    const bool is_collectable = disk_budget_ > 0 && !has_failure_;
    stage_ = Stage::kInherited;
    for (const BootSet& boot_set : boot_sets) {
      if (!boot_set.inherited_blocks) continue;
      co_await load_part(boot_set, boot_set.inherited_blocks->boot_blocks);
      co_await load_part(boot_set, boot_set.inherited_blocks->shared_blocks);
    }
    stage_ = Stage::kRemainder;
    memory_budget_ = 0;
    BlockIndexes indexes(kFingerprintsPerPage);
    for (const RankedPage& page : rank_used_pages(boot_sets)) {
      if (disk_budget_ == 0) break;
      std::iota(indexes.begin(), indexes.end(), page.page_index * kFingerprintsPerPage);
      co_await load_part(*page.boot_set, indexes);
    }
    lacks_disk_space_ = lacks_disk_space_ && is_collectable;
  }

  // Returns whether the disk is too full although it could hold all marked blocks.
  [[nodiscard]] bool lacks_disk_space() const { return lacks_disk_space_; }
  [[nodiscard]] bool has_failure() const { return has_failure_; }
  [[nodiscard]] std::uint64_t get_written_count() const { return written_count_; }

 private:
  enum class Stage { kBootSets, kInherited, kRemainder };

  struct Tiers {
    [[nodiscard]] bool has_any() const { return has_disk || has_memory; }

    bool has_disk = false;
    bool has_memory = false;
  };

  LoadPass make_pass(const BootSet& boot_set) {
    const bool is_used = boot_set.is_used;
    return {.loop = loop_,
            .digest = boot_set.version.digest,
            .geometry = {boot_set.version.size_bytes},
            .read_map_block = std::bind_front(&Round::read_map_block, this, is_used),
            .load_block = std::bind_front(&Round::load_block, this, is_used),
            .concurrency = kPreloadConcurrency,
            // Spare blocks have no failover, and one failed node must not keep back the others'.
            .max_error_count = stage_ == Stage::kBootSets ? 0 : kPreloadConcurrency};
  }

  Task<> load_part(const BootSet& boot_set, const BlockIndexes& block_indexes) {
    LoadPass pass = make_pass(boot_set);
    std::ignore = co_await load_part(pass, boot_set.is_used, block_indexes);
  }

  Task<Status> load_part(LoadPass& pass, bool is_used, const BlockIndexes& block_indexes) {
    if (block_indexes.empty() || (disk_budget_ == 0 && memory_budget_ == 0)) co_return {};
    const auto requests = co_await pass.resolve_blocks(
        block_indexes, /*prefers_whole_map=*/stage_ == Stage::kBootSets);
    if (!requests)
      co_return requests.error().code == ErrorCode::kNotFound ? Status()
                                                              : Failure(requests.error());
    std::vector<BlockRequest> local_requests;
    std::vector<BlockRequest> remote_requests;
    boost::unordered_flat_set<std::uint64_t> keys;
    for (std::size_t count = 0; const BlockRequest& request : *requests) {
      if (count++ % kPreloadBatchBlockCount == 0) {
        co_await sleep_for(loop_, 0s);
        pass.progress_time = loop_.get_time();
      }
      const Fingerprint& fingerprint = request.fingerprint;
      if (!keys.insert(fingerprint.words[0]).second ||
          !select_tiers(is_used, fingerprint, assign_tiers(is_used, fingerprint)).has_any())
        continue;
      const bool is_local =
          memory_.contains_block(fingerprint) || disk_.get_tier().is_block_stored(fingerprint);
      (is_local ? local_requests : remote_requests).push_back(request);
    }
    if (stage_ == Stage::kBootSets)
      group_requests_by_owner(pacer_.get_ownership(), remote_requests);
    // An error ends the pass, so the copies that need no node go first.
    CO_TRY(co_await pass.load_blocks(local_requests));
    co_return co_await pass.load_blocks(remote_requests);
  }

  // A block keeps its tiers for every later version that has it, whose source may work.
  Tiers assign_tiers(bool is_used, const Fingerprint& fingerprint) {
    // The remainder is too large for assigned_tiers_, so the disk's marks identify its duplicates.
    if (stage_ == Stage::kRemainder) {
      if (disk_.get_tier().is_block_marked(fingerprint)) return {};
    } else if (const auto entry = assigned_tiers_.find(fingerprint.words[0]);
               entry != assigned_tiers_.end()) {
      return entry->second;
    }
    const Tiers tiers{take_from_budget(disk_budget_), take_from_budget(memory_budget_)};
    if (tiers.has_disk) disk_.get_tier().mark_block(fingerprint);
    if (tiers.has_memory) protect_block(is_used, fingerprint);
    if (tiers.has_any() && stage_ != Stage::kRemainder)
      assigned_tiers_.emplace(fingerprint.words[0], tiers);
    return tiers;
  }

  Task<Result<Block>> read_map_block(bool is_used, BlockRequest request) {
    const Tiers tiers = assign_tiers(is_used, request.fingerprint);
    return transfer_block(is_used, request, select_tiers(is_used, request.fingerprint, tiers));
  }

  Task<Status> load_block(bool is_used, BlockRequest request) {
    Tiers tiers{.has_disk = true};
    if (stage_ != Stage::kRemainder) tiers = assign_tiers(is_used, request.fingerprint);
    tiers = select_tiers(is_used, request.fingerprint, tiers);
    if (!tiers.has_any()) co_return {};
    const Result<Block> block = co_await transfer_block(is_used, request, tiers);
    co_return block || !fetch_block_ ? Status() : Failure(block.error());
  }

  // Returns those of `tiers` that lack the block and can take it now.
  Tiers select_tiers(bool is_used, const Fingerprint& fingerprint, Tiers tiers) {
    return {tiers.has_disk && !disk_.get_tier().is_block_stored(fingerprint) && has_disk_space(),
            tiers.has_memory && !memory_.contains_block(fingerprint) && has_memory(is_used)};
  }

  bool has_disk_space() {
    if (!disk_.is_writable()) return false;
    if (stage_ == Stage::kBootSets || disk_.get_tier().has_free_space(kMaxSpareFill)) return true;
    lacks_disk_space_ = true;
    return false;
  }

  // Only a used set displaces anything: blocks that were never reused, while the host is idle.
  bool has_memory(bool is_used) {
    const std::uint64_t spare_count = get_memory_block_count() * kSpareMemoryFraction;
    const std::uint64_t free_count = memory_.get_free_block_count();
    if (free_count > spare_count) return true;
    loader_.lacks_memory_ = true;
    if (!is_used || pacer_.is_host_busy()) return false;
    if (!cold_count_ || ++cold_check_count_ % kPreloadBatchBlockCount == 0)
      cold_count_ = memory_.count_cold_blocks();
    return free_count + *cold_count_ > spare_count;
  }

  [[nodiscard]] std::uint64_t get_memory_block_count() const {
    return memory_.get_capacity_bytes() / MemoryCache::kBytesPerBlock;
  }

  // A nightly scan must not evict the next morning's blocks.
  void protect_block(bool is_used, const Fingerprint& fingerprint) {
    if (!is_used || !memory_.contains_block(fingerprint)) return;
    memory_.retain_block(fingerprint);
    if (cold_count_) take_from_budget(*cold_count_);
  }

  // Returns kNotFound instead of fetching a block that no tier would keep.
  Task<Result<Block>> transfer_block(bool is_used, BlockRequest request, Tiers tiers) {
    if (tiers.has_disk) co_await loader_.acquire_permit();
    Result<Block> block = co_await loader_.find_local_block(request.fingerprint);
    if (!block && tiers.has_any() && fetch_block_) {
      if (!tiers.has_disk) co_await loader_.acquire_permit();
      block = co_await fetch_block_(request);
      has_failure_ = has_failure_ || !block;
    }
    if (!block) co_return block;
    if (tiers.has_memory && has_memory(is_used)) {
      memory_.insert_block(*block);
      protect_block(is_used, request.fingerprint);
    }
    if (tiers.has_disk && disk_.is_writable()) {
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
  MapBlockReader fetch_block_;
  Stage stage_ = Stage::kBootSets;
  bool lacks_disk_space_ = false;
  bool has_failure_ = false;
  // The blocks that each tier can still take.
  std::uint64_t disk_budget_;
  std::uint64_t memory_budget_;
  // An estimate of MemoryCache::count_cold_blocks, which is called once per batch.
  std::optional<std::uint64_t> cold_count_;
  std::size_t cold_check_count_ = 0;
  std::uint64_t written_count_ = 0;
  boost::unordered_flat_map<std::uint64_t, Tiers> assigned_tiers_;
};

BootSetLoader::BootSetLoader(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      fetched_blocks_(dependencies_.runtime.metrics.add_counter(
          "bootcache_agent_preloaded_blocks_total", "Blocks of boot sets fetched from nodes.")),
      spare_blocks_(dependencies_.runtime.metrics.add_counter(
          "bootcache_agent_spare_blocks_total",
          "Blocks fetched from nodes into the space that boot sets leave.")) {}

Task<std::vector<LoadScheduler::JobResult>> BootSetLoader::load_boot_sets(
    std::span<const BootSet> boot_sets) {
  co_await dependencies_.disk.get_tier().wait_until_loaded();
  const std::uint64_t disk_block_count = co_await dependencies_.disk.measure_block_capacity();
  lacks_memory_ = false;
  // A write can delete the oldest segment, with blocks that the round has already visited. That
  // ends within one cycle of the log, unless the disk loses blocks in some other way.
  for (std::uint64_t written_count = 0;;) {
    const auto round = std::make_shared<Round>(
        *this, disk_block_count, std::bind_front(&BootSetLoader::fetch_from_cluster, this));
    auto results = co_await round->run_jobs(boot_sets);
    written_count += round->get_written_count();
    if (round->get_written_count() == 0 || written_count > 2 * disk_block_count) co_return results;
  }
}

Task<> BootSetLoader::restore_boot_sets(std::span<const BootSet> boot_sets) {
  Round round(*this, /*disk_block_count=*/0, /*fetch_block=*/nullptr);
  co_await round.load_boot_sets(boot_sets);
}

Task<bool> BootSetLoader::fill_spare_space(std::span<const BootSet> boot_sets) {
  co_await wait_for_storm_end();
  HostDisk& disk = dependencies_.disk;
  const std::uint64_t capacity = co_await disk.measure_block_capacity(kSpareSpaceFraction);
  Round round(*this, kSpareBudgetFraction * capacity,
              std::bind_front(&BootSetLoader::fetch_from_owner_cache, this));
  disk.get_tier().clear_marks();
  co_await round.load_boot_sets(boot_sets);
  co_await round.load_spare_blocks(boot_sets);
  if (round.lacks_disk_space())
    co_await disk.get_tier().erase_unmarked_blocks(kMaxSpareGarbageFraction);
  co_return !round.lacks_disk_space() && !round.has_failure();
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
  co_await acquire_permit();
  co_return co_await apply_timeout(
      dependencies_.runtime.loop, fetch_from_cluster(request), LoadScheduler::kStallTimeout,
      make_error(ErrorCode::kTimeout, "a map read timed out: {}", request.address.to_string()));
}

Task<BootSetLoader::Coverage> BootSetLoader::measure_coverage(BootSet boot_set,
                                                              bool verifies_disk) {
  DiskTier& disk = dependencies_.disk.get_tier();
  co_await disk.wait_until_loaded();
  co_await disk.check_files();
  Coverage coverage;
  LoadPass pass{.loop = dependencies_.runtime.loop,
                .digest = boot_set.version.digest,
                .geometry = {boot_set.version.size_bytes},
                .read_map_block = [this](BlockRequest request) {
                  return find_local_block(request.fingerprint);
                }};
  for (const BlockIndexes* part :
       {&boot_set.blocks->boot_blocks, &boot_set.blocks->shared_blocks}) {
    if (part->empty()) continue;
    const auto requests = co_await pass.resolve_blocks(*part, /*prefers_whole_map=*/true);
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

Task<Result<Block>> BootSetLoader::fetch_from_cluster(BlockRequest request) {
  Demand demand(kIdlePreload);
  const auto promote_on_request = [&] {
    if (dependencies_.has_request()) demand.add_priority({.read_class = ReadClass::kPreload});
    return Status();
  };
  std::ignore = promote_on_request();
  FetchedBlock fetched = CO_TRY(co_await supervise_task(
      dependencies_.runtime.loop, dependencies_.cluster.fetch_block(request, demand),
      kRequestCheckInterval, kRequestCheckInterval, promote_on_request));
  fetched_blocks_.Increment();
  co_return std::move(fetched.block);
}

Task<Result<Block>> BootSetLoader::fetch_from_owner_cache(BlockRequest request) {
  co_await wait_for_storm_end();
  const ClusterNode* owner = dependencies_.pacer.get_ownership().find_owner(request.fingerprint);
  if (owner == nullptr) co_return make_error(ErrorCode::kUnavailable, "the cluster has no node");
  FetchedBlock fetched = CO_TRY(co_await dependencies_.peers.fetch_cached_block(
      owner->address, request.fingerprint, ReadClass::kPreload));
  spare_blocks_.Increment();
  co_return std::move(fetched.block);
}

Task<> BootSetLoader::acquire_permit() {
  return dependencies_.scheduler.acquire_permit(dependencies_.pacer.get_blocks_per_second());
}

// Few spare blocks are ever read, and each costs as much CPU time as a block that a boot needs.
Task<> BootSetLoader::wait_for_storm_end() {
  while (dependencies_.pacer.is_storm_possible())
    co_await sleep_for(dependencies_.runtime.loop, kStormCheckInterval);
}

}  // namespace bootcache
