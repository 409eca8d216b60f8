#pragma once

#include <vector>

#include "cluster/peer_client.h"
#include "node/map_client.h"
#include "node/node_cache.h"

// The method through which warm_version loads blocks into one node.

namespace bootcache {

struct WarmBatch {
  VersionDigest digest;
  bool is_check_only = false;
  std::vector<MapEntry> entries;
};

struct WarmReply {
  // The entries that were cached or have been loaded.
  std::uint64_t cached_count = 0;
  // Random for each process, so that the client notices a restart between two calls.
  std::uint64_t instance_id = 0;
};

// Loads the missing blocks at kWarmUp, unless batch.is_check_only, and waits until the disk tier
// has them.
Task<Result<WarmReply>> warm_blocks(PeerClient& peers, NetworkAddress node_address,
                                    const WarmBatch& batch);

// The node's side of warm_blocks. `cache` outlives the method.
void add_warm_method(MethodTable& methods, Runtime runtime, NodeCache& cache);

}  // namespace bootcache
