#pragma once

#include <string>
#include <vector>

#include "cluster/rpc/rpc.h"
#include "repository/catalog/catalog.h"

// `image warm`. The client reads the fingerprint map through the cache, and sends each node the
// fingerprints that it owns. Data blocks therefore never cross the network, and each map page is
// read from the array once.

namespace bootcache {

struct WarmUpOptions {
  // Loads no data block, and only counts the cached ones. The map is still read through the cache.
  bool is_check_only = false;
  // Receives the non-zero map pages that are finished, and their total. Each covers
  // kFingerprintsPerPage blocks. The count starts again after a node has failed.
  Function<void(std::uint64_t finished_page_count, std::uint64_t page_count)> on_progress;
};

struct WarmUpReport {
  // Non-zero data blocks. Equal blocks count once for each position in the image.
  std::uint64_t block_count = 0;
  std::uint64_t cached_block_count = 0;
  // Their shares were loaded into, or counted on, their successors.
  std::vector<std::string> failed_node_names;
};

// Returns when every block of `version` is cached on the nodes of `catalog`. Errors: kUnavailable
// if no node answers, kNoSpace if the nodes cannot hold the version, or a block's read error.
Task<Result<WarmUpReport>> warm_version(Runtime runtime, Network& network, const Catalog& catalog,
                                        ImageVersion version, WarmUpOptions options);

}  // namespace bootcache
