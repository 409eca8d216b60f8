#pragma once

#include <set>

#include "agent/preload/boot_set.h"
#include "agent/preload/host_disk.h"
#include "agent/preload/preload_pacer.h"
#include "cache/loader/load_scheduler.h"
#include "cache/memory_cache.h"
#include "cluster/peer/peer_client.h"

namespace bootcache {

// Copies boot sets into an agent's disk and memory. Tasks may be cancelled.
class BootSetLoader {
 public:
  struct Dependencies {
    Runtime runtime;
    MemoryCache& host_cache;
    HostDisk& disk;
    BlockSource& cluster;
    PeerClient& peers;
    PreloadPacer& pacer;
    LoadScheduler& scheduler;
    // Whether `image warm` is waiting. Otherwise, fetches use only idle array time.
    Function<bool()> has_request;
    // Called when a load of the set ends that had stalled.
    Function<void(const BootSet&, const Status&)> on_late_result;
  };

  struct Coverage {
    [[nodiscard]] bool is_complete() const { return cached_block_count == block_count; }

    std::uint64_t block_count = 0;
    // In memory or on the disk. No block counts unless the map is cached too.
    std::uint64_t cached_block_count = 0;
    // Blocks that the disk has, but did not return in time for their verification.
    std::uint64_t unreadable_block_count = 0;
  };

  explicit BootSetLoader(Dependencies dependencies);

  // Each tier gets the longest prefix that it can hold of this order: the boot blocks of the used
  // sets, their shared blocks, and then the same for the other sets. Returns the result of each
  // set. A set that does not fit has no error.
  Task<std::vector<LoadScheduler::JobResult>> load_boot_sets(std::span<const BootSet> boot_sets);

  // Like load_boot_sets, but only from the disk into memory, and not paced.
  Task<> restore_boot_sets(std::span<const BootSet> boot_sets);

  // Uses the space that loaded `boot_sets` leave: both tiers for their inherited blocks, and then
  // the disk for the other blocks of the versions that this host uses. It takes only what the nodes
  // have cached, and returns false if another call may load more.
  Task<bool> fill_spare_space(std::span<const BootSet> boot_sets);

  // Returns whether the memory was too full for a block of the last load_boot_sets.
  [[nodiscard]] bool lacks_memory() const { return lacks_memory_; }
  // Frees the memory of the blocks that are not part of `live_versions`. Returns false if it fails,
  // or has already done so for these versions.
  Task<bool> collect_garbage(std::vector<ImageVersion> live_versions);

  // Fetches nothing. With `verifies_disk`, it reads the blocks that are only on the disk.
  Task<Coverage> measure_coverage(BootSet boot_set, bool verifies_disk = false);

 private:
  class Round;

  Task<Result<Block>> find_local_block(Fingerprint fingerprint);
  Task<Result<Block>> read_map_block(BlockRequest request);
  Task<Result<Block>> fetch_from_cluster(BlockRequest request);
  Task<Result<Block>> fetch_from_owner_cache(BlockRequest request);
  Task<> acquire_permit();
  Task<> wait_for_storm_end();

  Dependencies dependencies_;
  Counter& fetched_blocks_;
  Counter& spare_blocks_;
  bool lacks_memory_ = false;
  std::set<VersionDigest> collected_digests_;  // The live versions of the last collection.
};

}  // namespace bootcache
