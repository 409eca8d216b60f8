#include "cluster/fetch/node_router.h"

#include "common/log.h"

namespace bootcache {

const Ownership& NodeRouter::update_ownership() {
  const Catalog& catalog = catalog_.get_catalog();
  if (std::exchange(sequence_number_, catalog.sequence_number) == catalog.sequence_number)
    return ownership_;
  const bool is_remote = catalog.is_remote_host(client_.host_name);
  std::vector<ClusterNode> nodes;
  // The pending fetches of a node that has joined the main site must not wait for that node itself.
  if (is_remote || !client_.asks_main_site)
    nodes = list_owning_nodes(
        catalog, client_.asks_main_site ? kMainSite : catalog.get_site(client_.host_name));
  crosses_link_ = is_remote && (nodes.empty() || !catalog.is_remote_host(nodes.front().name));
  if (nodes == ownership_.get_nodes()) return ownership_;
  Addresses addresses(nodes.size());
  std::ranges::transform(nodes, addresses.begin(), &ClusterNode::address);
  peers_.set_members(std::move(addresses));
  peers_.connect_members();
  detector_ = SlowNodeDetector(nodes.size());
  ownership_ = Ownership(std::move(nodes));
  return ownership_;
}

std::optional<NetworkAddress> NodeRouter::select_owner(const Fingerprint& key,
                                                       const Addresses& failed_addresses) {
  const PeerHealth worst_health =
      failed_addresses.empty() ? PeerHealth::kRetryable : PeerHealth::kHealthy;
  const Ownership& ownership = update_ownership();
  const auto index = ownership.find_owner_index(key, [&](std::size_t node_index) {
    const NetworkAddress& address = ownership.get_nodes()[node_index].address;
    return peers_.get_health(address) <= worst_health &&
           std::ranges::count(failed_addresses, address) == 0;
  });
  return index ? std::optional(ownership.get_nodes()[*index].address) : std::nullopt;
}

bool NodeRouter::has_healthy_node() const {
  return std::ranges::any_of(ownership_.get_nodes(),
                             std::bind_front(&PeerClient::is_healthy, &peers_),
                             &ClusterNode::address);
}

bool NodeRouter::has_late_node() const {
  return std::ranges::any_of(ownership_.get_nodes(),
                             std::bind_front(&PeerClient::may_answer_late, &peers_),
                             &ClusterNode::address);
}

NodeRouter::Addresses NodeRouter::list_reachable_nodes(const Fingerprint& key, std::size_t count) {
  return update_ownership().rank_nodes(key, count, [this](const ClusterNode& node) {
    return peers_.get_health(node.address) <= PeerHealth::kStalled;
  });
}

std::optional<NetworkAddress> NodeRouter::find_reachable_node(const Fingerprint& key,
                                                              std::size_t rank) {
  const Addresses ranking = list_reachable_nodes(key, rank + 1);
  return rank < ranking.size() ? std::optional(ranking[rank]) : std::nullopt;
}

std::optional<NodeRouter::RelayRoute> NodeRouter::select_relay(const Fingerprint& key) const {
  const std::vector<ClusterNode>& nodes = ownership_.get_nodes();
  const TimePoint now = loop_.get_time();
  const ClusterNode* owner = ownership_.find_owner(key);
  if (owner == nullptr || !detector_.is_slow(owner - nodes.data(), now) ||
      !peers_.is_healthy(owner->address)) {
    return std::nullopt;
  }
  const auto relay_index = ownership_.find_owner_index(key, [&](std::size_t index) {
    return !detector_.is_slow(index, now) && peers_.is_healthy(nodes[index].address);
  });
  if (!relay_index) return std::nullopt;
  return RelayRoute{nodes[*relay_index].address, owner->address};
}

void NodeRouter::record_latency(const Fingerprint& key, const NetworkAddress& address,
                                Duration latency) {
  const ClusterNode* owner = ownership_.find_owner(key);
  if (owner == nullptr || owner->address != address) return;
  const std::size_t index = owner - ownership_.get_nodes().data();
  if (detector_.add_sample(index, latency, loop_.get_time()))
    log_info("node_slow", "node={}", address.to_string());
  // Its channel becomes idle, so no other reply will end the silence while one waits in its queue.
  if (detector_.is_slow(index, loop_.get_time())) peers_.expect_silence(address, latency);
}

Task<Result<std::string>> NodeRouter::call_ranked_nodes(Fingerprint key, MethodCall call) {
  if (update_ownership().get_nodes().empty())
    co_return make_error(ErrorCode::kFailedPrecondition, "the cluster has no active node");
  Result<std::string> result = make_error(ErrorCode::kUnavailable, "no node is reachable");
  Addresses excluded_addresses;
  while (!result && is_outage(result.error()) && excluded_addresses.size() < kCandidateNodeCount) {
    const auto address = select_owner(key, excluded_addresses);
    if (!address) break;
    result = co_await peers_.call_method(*address, call);
    excluded_addresses.push_back(*address);
  }
  co_return result;
}

}  // namespace bootcache
