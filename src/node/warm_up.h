#pragma once

#include <string>
#include <vector>

#include "cluster/membership/ownership.h"
#include "cluster/rpc/rpc.h"
#include "image/fingerprint_map.h"
#include "repository/catalog/catalog.h"

// `image warm`. The client asks each node's BackgroundLoader to load its share, and polls it.

namespace bootcache {

// The argument is a LoadRequest and the nodes that share the version; see docs/formats/rpc.md. The
// first call starts a job, and calls with the same argument return its LoadProgress.
inline constexpr const char* kLoadMethod = "load_version_v1";
// A call waits this long for the job's end. It is also the delay after a failed call.
inline constexpr Duration kLoadPollInterval = 1s;
// A node that restarts within these attempts keeps its share.
inline constexpr int kLoadAttemptCount = 4;

inline constexpr const char* kNodeCapacityAdvice =
    "raise their --disk or --memory, free space on their disks, or add nodes";

enum class LoadMode : std::uint32_t {
  kLoad,
  kVerify,  // Counts the cached blocks, and reads those that are only on the disk.
  kCount,
};

struct LoadRequest {
  VersionDigest digest;
  ImageGeometry geometry;
  Fingerprint profile_fingerprint;
  std::uint32_t job_id = 0;
  LoadMode mode = LoadMode::kLoad;
};

struct LoadProgress {
  // Random for each process, so that the client notices a restart between two jobs.
  std::uint32_t instance_id = 0;
  std::uint32_t is_finished = 0;
  std::uint32_t page_count = 0;
  std::uint32_t finished_page_count = 0;
  std::uint64_t block_count = 0;
  std::uint64_t cached_block_count = 0;  // Without those that the job has loaded.
};

struct WarmUpOptions {
  // Loads no data block, and only counts the cached ones. The map is still read through the cache.
  bool is_check_only = false;
  // Without it, a check counts the blocks in the disk tier's index.
  bool verifies_disk = true;
  // Receives the non-zero map pages that are finished, and their total. Each covers
  // kFingerprintsPerPage blocks. The count starts again after a node has failed.
  Function<void(std::uint64_t finished_page_count, std::uint64_t page_count)> on_progress;
};

struct WarmUpReport {
  // Non-zero data blocks. Equal blocks count once for each position in the image.
  std::uint64_t block_count = 0;
  std::uint64_t cached_block_count = 0;
  std::uint64_t initially_cached_block_count = 0;
  // Their shares were loaded into, or counted on, their successors.
  std::vector<std::string> failed_node_names;
  // Only the nodes that lack blocks of their share, by name.
  std::map<std::string, std::uint64_t> missing_block_counts;

  // Returns the numbers of cached and all blocks, and names the nodes that lack the most.
  [[nodiscard]] std::string describe_cached_blocks() const;
};

// A full cache evicts its oldest blocks, which can be those that a warm-up has found cached. If all
// fits, each of those must be loaded again at most once.
struct ReloadBudget {
  // Returns whether to load the missing blocks in another pass.
  bool take_pass(std::uint64_t missing_block_count) {
    if (missing_block_count == 0 || missing_block_count > block_count || pass_count == 0)
      return false;
    block_count -= missing_block_count;
    --pass_count;
    return true;
  }

  std::uint64_t block_count = 0;  // Initially, the cached ones.
  int pass_count = 8;
};

// Returns when every block of `version` is cached on the nodes of `catalog`. Errors: kUnavailable
// if no node answers, kNoSpace if the nodes cannot hold the version, or a block's read error.
Task<Result<WarmUpReport>> warm_version(Runtime runtime, Network& network, const Catalog& catalog,
                                        ImageVersion version, WarmUpOptions options);

}  // namespace bootcache
