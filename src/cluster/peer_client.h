#pragma once

#include <memory>
#include <string>

#include "cluster/rpc.h"

namespace bootcache {

// Requests to nodes by address, over one multiplexed channel per node, opened on first use. Tasks
// may be cancelled. Heartbeats bound every request: if the node is dead, paused or cut off, it
// fails with kUnavailable or kTimeout within a second, and later requests fail at once until a
// background probe succeeds. Returned blocks are verified.
class PeerClient {
 public:
  virtual ~PeerClient() = default;

  // The node reads through to its disk tier and the array.
  virtual Task<Result<FetchedBlock>> fetch_block(NetworkAddress address, BlockRequest request,
                                                 Demand& demand) = 0;

  // A cache-only request (BlockService::find_cached_block). A miss is kNotFound. `priority_class`
  // only orders the replies of one channel.
  virtual Task<Result<FetchedBlock>> fetch_cached_block(
      NetworkAddress address, Fingerprint fingerprint,
      PriorityClass priority_class = PriorityClass::kBoot) = 0;

  virtual Task<Result<std::string>> call_method(NetworkAddress address, MethodCall call) = 0;
};

// The client must outlive its tasks.
std::unique_ptr<PeerClient> make_peer_client(Runtime runtime, Network& network);

}  // namespace bootcache
