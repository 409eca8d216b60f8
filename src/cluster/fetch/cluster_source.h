#pragma once

#include <memory>
#include <string>

#include "array/array_source.h"
#include "cluster/fetch/block_hints.h"
#include "cluster/fetch/neighbor_lookup.h"
#include "cluster/fetch/node_router.h"
#include "cluster/peer/peer_client.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// Longer than the controller failover of most arrays.
inline constexpr Duration kDefaultReadRetryTimeout = 60s;

// The cluster tier as an agent sees it: fetches each block from the first live node of its ranking,
// and from the array if there is none. It follows the catalog's host list; see node_fetch.h.
class ClusterSource : public BlockSource {
 public:
  // Suggests data blocks to their owners, which read them if they have idle array time and free
  // space. It never waits, and any hint may be dropped. Hints have no zero fingerprint.
  virtual void hint_blocks(const VersionDigest& digest, std::span<const BlockHint> hints) = 0;

  // Calls a method on the current owner of `key`, over the shared connection. If that node does
  // not answer, it calls up to two successors. Returns kFailedPrecondition if the cluster has no
  // node.
  virtual Task<Result<std::string>> call_owner(Fingerprint key, MethodCall call) = 0;

  // Returns the state of a pending fetch of `fingerprint` that waits for a node.
  [[nodiscard]] virtual std::optional<ReadState> find_read_state(
      const Fingerprint& /*fingerprint*/) const {
    return std::nullopt;
  }
};

// Blocks from `fallback_source` are reported as kArrayFallback. `array` is only probed, when a read
// is late; see block_fetch.h. A desktop gets an error once every source has returned
// errors for `retry_timeout`.
std::unique_ptr<ClusterSource> make_cluster_source(
    Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
    BlockSource& fallback_source, Duration retry_timeout = kDefaultReadRetryTimeout,
    NeighborLookup* neighbors = nullptr, ClusterClient client = {});

}  // namespace bootcache
