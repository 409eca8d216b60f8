#pragma once

#include <memory>
#include <string>

#include "cluster/rpc/rpc.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// The cluster tier as an agent sees it: fetches each block from its owner, then from the owner's
// successor, and only then from the array. Once failing nodes have cost a read 1 s, including
// Priority::failover_duration, a desktop waits for nodes for 6 s in total. It follows the catalog's
// host list.
class ClusterSource : public BlockSource {
 public:
  // Calls a method on the current owner of `key`, over the shared connection, without a retry.
  virtual Task<Result<std::string>> call_owner(Fingerprint key, MethodCall call) = 0;
};

// Blocks from `fallback_source` are reported as kArrayFallback. `array` is only probed, when a node
// reports a stall; see array_probe.h.
std::unique_ptr<ClusterSource> make_cluster_source(Runtime runtime, Network& network,
                                                   CatalogReader& catalog, Array& array,
                                                   BlockSource& fallback_source);

}  // namespace bootcache
