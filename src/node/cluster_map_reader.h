#pragma once

#include "cache/loader/load_pass.h"
#include "cluster/daemon.h"
#include "cluster/fetch/cluster_source.h"
#include "node/membership.h"
#include "node/node_cache.h"

namespace bootcache {

// Reads fingerprint maps through the nodes' caches, with an agent's miss policy, so that each page
// is read from the array once. It also serves the method through which a node learns its own
// entries of a page. With 1,000 nodes those are 80 bytes of the page's 64 KiB.
class ClusterMapReader {
 public:
  ClusterMapReader(const DaemonEnvironment& environment, CatalogReader& catalog,
                   Membership& membership, NodeCache& cache, MethodTable& methods);

  // Returns a map or profile block. Unless `is_urgent`, it first yields to the array's other reads.
  Task<Result<Block>> fetch_block(bool is_urgent, BlockRequest request);
  // Returns a pass over the blocks that the local node owns among `nodes`, without load_block.
  LoadPass make_pass(const VersionDigest& digest, ImageGeometry geometry, Ownership nodes,
                     bool is_urgent);

 private:
  // The state of one pass.
  struct Share {
    Ownership ownership;
    bool is_urgent = false;
    bool is_method_slow = false;
  };

  ClusterSource& get_cluster();
  Task<Result<std::vector<MapEntry>>> fetch_share(Share& share, BlockRequest page,
                                                  std::uint64_t page_index);
  Task<Result<std::vector<MapEntry>>> call_share_method(const Share& share, BlockRequest page,
                                                        std::uint64_t page_index);
  Task<Result<std::vector<MapEntry>>> filter_page(const Share& share, BlockRequest page,
                                                  std::uint64_t page_index);

  Metrics metrics_;  // Not exported, because those of a ClusterSource describe an agent.
  Runtime runtime_;
  Network& network_;
  Array& array_;
  CatalogReader& catalog_;
  Membership& membership_;
  NodeCache& cache_;
  // Null until the first read, because they connect to every node.
  std::unique_ptr<PeerClient> peers_;
  std::unique_ptr<ClusterSource> cluster_;
};

}  // namespace bootcache
