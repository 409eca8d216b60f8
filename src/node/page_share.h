#pragma once

#include <set>

#include "cluster/peer/peer_client.h"
#include "image/map_reader.h"
#include "node/membership.h"
#include "node/node_cache.h"
#include "node/node_outages.h"

// The method through which a node learns its own entries of a map page. With 1,000 nodes those are
// 80 bytes of the page's 64 KiB.

namespace bootcache {

// Reads fingerprint maps through the caches of a fixed list of nodes, so that each page is read
// from the array once.
struct PageShareReader {
  // Returns a map or profile block. A node that keeps failing, or whose read hangs although another
  // node can read the block, is replaced by its successors. An error of the array is final only if
  // kMaxErrorNodeCount nodes, or all, have returned one.
  Task<Result<Block>> fetch_block(BlockRequest request);
  // Returns the local node's entries of the map page `page_index`. It fetches the whole page if the
  // page's owner fails or has another list of nodes.
  Task<Result<std::vector<MapEntry>>> fetch_share(BlockRequest page, std::uint64_t page_index);
  MapBlockReader make_block_reader() {
    return std::bind_front(&PageShareReader::fetch_block, this);
  }

  EventLoop& loop;
  PeerClient& peers;
  Membership& membership;
  NodeOutages& outages;
  Ownership ownership;
  Priority priority;
  std::set<std::size_t> failed_node_indexes{};
  std::set<std::size_t> late_node_indexes{};
};

// `membership` and `cache` outlive the method.
void add_page_share_method(MethodTable& methods, Membership& membership, NodeCache& cache);

}  // namespace bootcache
