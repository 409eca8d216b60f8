#pragma once

#include "cluster/fetch/slow_node_detector.h"
#include "cluster/membership/ownership.h"
#include "cluster/peer/peer_client.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// The owner and two successors, any of which can have cached a block during a failover.
inline constexpr std::size_t kCandidateNodeCount = 3;

// The daemon that sends the requests.
struct ClusterClient {
  std::string host_name;
  bool asks_main_site = false;  // Instead of the owners of its own site.
};

// Selects the node for an agent's request from the catalog's ranking and the nodes' health.
//
// A slow owner's blocks go through a relay, the next node in the ranking. That node fetches each
// block from the owner and caches it, so the owner sends it once instead of once per host, and
// remains its only reader of the array. See journal/slow-nodes.md.
class NodeRouter {
 public:
  using Addresses = std::vector<NetworkAddress>;

  struct RelayRoute {
    NetworkAddress relay_address;
    NetworkAddress owner_address;
  };

  NodeRouter(EventLoop& loop, PeerClient& peers, const CatalogReader& catalog, ClusterClient client)
      : loop_(loop), peers_(peers), catalog_(catalog), client_(std::move(client)) {}

  // Applies any change of the catalog's nodes, also to the members of the PeerClient.
  const Ownership& update_ownership();

  // Returns whether the client is remote, and asks the main site.
  [[nodiscard]] bool crosses_link() const { return crosses_link_; }

  // Returns whether `address` ranks first for `key`, whatever its health.
  [[nodiscard]] bool is_owner(const Fingerprint& key, const NetworkAddress& address) const {
    const ClusterNode* owner = ownership_.find_owner(key);
    return owner != nullptr && owner->address == address;
  }

  // Only a request's first attempt may go to a node that was down, which bounds its duration.
  std::optional<NetworkAddress> select_owner(const Fingerprint& key,
                                             const Addresses& failed_addresses);

  [[nodiscard]] bool has_healthy_node() const;
  // See PeerClient::may_answer_late.
  [[nodiscard]] bool has_late_node() const;

  // Returns the first `count` nodes of the ranking that may answer a cache-only request.
  Addresses list_reachable_nodes(const Fingerprint& key, std::size_t count);
  // Returns the node of rank `rank` among those that may answer a cache-only request.
  std::optional<NetworkAddress> find_reachable_node(const Fingerprint& key, std::size_t rank);

  // Returns nullopt unless the owner is slow but healthy.
  [[nodiscard]] std::optional<RelayRoute> select_relay(const Fingerprint& key) const;

  // Reports a direct fetch. `latency` excludes the time in the node's array queue.
  void record_latency(const Fingerprint& key, const NetworkAddress& address, Duration latency);

  // Calls the owner of `key`, and the next node after each one that does not answer.
  Task<Result<std::string>> call_ranked_nodes(Fingerprint key, MethodCall call);

 private:
  EventLoop& loop_;
  PeerClient& peers_;
  const CatalogReader& catalog_;
  ClusterClient client_;
  bool crosses_link_ = false;
  std::optional<std::uint64_t> sequence_number_;
  Ownership ownership_;
  SlowNodeDetector detector_;
};

}  // namespace bootcache
