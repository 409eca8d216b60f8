#pragma once

#include <memory>
#include <string>

#include "cluster/rpc/rpc.h"

namespace bootcache {

inline bool is_outage(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

// From best to worst.
enum class PeerHealth {
  kHealthy,    // Not known to have failed.
  kRetryable,  // It refused connections. A request finds out in one round trip if it has restarted.
  kStalled,    // Its main loop hangs, or it is quarantined. It gets only cache-only requests.
  kFailed,     // Requests fail at once.
};

// A daemon's connection manager: every request to a node goes through its one PeerClient. Catalog
// reads through agents use a second one, so that they take no handshake slot from block requests.
//
// Requests to nodes by address, over one multiplexed channel per node, opened by HandshakeQueue.
// Tasks may be cancelled. Heartbeats bound every request: if the node is dead, paused or cut off,
// it fails with kUnavailable within a second, and later requests fail at once until a
// background probe succeeds. If this process is too overloaded to tell, a desktop's request fails
// with kTimeout after 4 s, and the node stays healthy. Returned blocks are verified.
class PeerClient {
 public:
  virtual ~PeerClient() = default;

  // The node reads through to its disk tier and the array.
  virtual Task<Result<FetchedBlock>> fetch_block(NetworkAddress address, BlockRequest request,
                                                 Demand& demand) = 0;

  // A cache-only request (BlockService::find_cached_block). A miss is kNotFound. `read_class`
  // only orders the replies of one channel.
  virtual Task<Result<FetchedBlock>> fetch_cached_block(
      NetworkAddress address, Fingerprint fingerprint,
      ReadClass read_class = ReadClass::kDemand) = 0;

  virtual Task<Result<std::string>> call_method(NetworkAddress address, MethodCall call) = 0;

  [[nodiscard]] virtual PeerHealth get_health(const NetworkAddress& address) const = 0;
  [[nodiscard]] bool is_healthy(const NetworkAddress& address) const {
    return get_health(address) == PeerHealth::kHealthy;
  }

  // Returns true for a few seconds after a node has fallen silent whose recent replies were late.
  [[nodiscard]] virtual bool may_answer_late(const NetworkAddress& address) const = 0;

  // Returns true if a desktop has waited for kFailoverTarget for one of the node's own blocks.
  [[nodiscard]] virtual bool has_backlog(const NetworkAddress& address) const = 0;

  // Sets the nodes that connect_members and probe_members cover.
  virtual void set_members(std::vector<NetworkAddress> addresses) = 0;

  // Opens a channel to every healthy member that has none, so that requests need not wait for
  // handshakes. Fetches of class kPreload wait meanwhile. A failure is retried for a minute, and
  // does not affect the member's health.
  virtual void connect_members() = 0;

  // Sends a heartbeat to every healthy member, so that many failures cost one timeout in total.
  // The client does so itself when a late heartbeat delays a boot. Calls are rate-limited.
  virtual void probe_members() = 0;

  // The same for one node.
  virtual void probe_node(const NetworkAddress& address) = 0;

  // Lengthens the node's heartbeat timeout as if it had just been silent for `duration`.
  virtual void expect_silence(const NetworkAddress& address, Duration duration) = 0;
};

// The client must outlive its tasks.
std::unique_ptr<PeerClient> make_peer_client(Runtime runtime, Network& network);

}  // namespace bootcache
