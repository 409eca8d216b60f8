#pragma once

#include <vector>

#include "cluster/peer_client.h"
#include "node/node_cache.h"

// The method through which warm_version loads blocks into one node.

namespace bootcache {

struct WarmEntry {
  Fingerprint fingerprint;
  std::uint64_t block_index = 0;
};

struct WarmBatch {
  VersionDigest digest;
  bool is_check_only = false;
  std::vector<WarmEntry> entries;
};

// Loads the missing blocks at kWarmUp, unless batch.is_check_only, and waits until the disk tier
// has them. Returns the number of entries that were cached or loaded.
Task<Result<std::uint64_t>> warm_blocks(PeerClient& peers, NetworkAddress node_address,
                                        const WarmBatch& batch);

// The node's side of warm_blocks. `cache` outlives the method.
void add_warm_method(MethodTable& methods, EventLoop& loop, NodeCache& cache);

}  // namespace bootcache
