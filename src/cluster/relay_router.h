#pragma once

#include "cluster/ownership.h"
#include "cluster/peer_client.h"
#include "cluster/slow_node_detector.h"

namespace bootcache {

// Sends an agent's requests for a slow owner's blocks through the next node in the ranking. That
// node fetches each block from the owner and caches it, so the owner sends it once instead of once
// per host, and remains its only reader of the array. See journal/slow-nodes.md.
class RelayRouter {
 public:
  struct Route {
    NetworkAddress relay_address;
    NetworkAddress owner_address;
  };

  RelayRouter(Runtime runtime, PeerClient& peers, const Ownership& ownership);

  // Call it after each change of `ownership`.
  void reset_nodes() { detector_ = SlowNodeDetector(ownership_.get_nodes().size()); }

  // Reports a direct fetch. `latency` excludes the time in the node's array queue.
  void record_latency(const Fingerprint& fingerprint, const NetworkAddress& address,
                      Duration latency);

  // Returns nullopt unless the block's owner is slow but healthy.
  [[nodiscard]] std::optional<Route> select_route(const Fingerprint& fingerprint) const;

  // It fails as soon as either node of `route` is unhealthy.
  Task<Result<FetchedBlock>> fetch_block(Route route, BlockRequest request, Demand& demand);

  [[nodiscard]] bool is_healthy(const Route& route) const {
    return is_healthy(route.relay_address) && is_healthy(route.owner_address);
  }

 private:
  [[nodiscard]] bool is_healthy(const NetworkAddress& address) const {
    return peers_.get_health(address) == PeerHealth::kHealthy;
  }
  [[nodiscard]] std::optional<std::size_t> find_owner_index(const Fingerprint& fingerprint) const {
    return ownership_.find_owner_index(fingerprint, [](std::size_t) { return true; });
  }

  EventLoop& loop_;
  PeerClient& peers_;
  const Ownership& ownership_;
  SlowNodeDetector detector_;
  Counter& fetch_count_;
};

}  // namespace bootcache
