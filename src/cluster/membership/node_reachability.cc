#include "cluster/membership/node_reachability.h"

#include "cluster/membership/ownership.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr const char* kUnreachableNodesMethod = "list_unreachable_nodes";
constexpr Duration kReachabilityTimeout = 30s;

Task<bool> is_node_reachable(EventLoop& loop, Network& network, PeerClient& peers,
                             NetworkAddress address) {
  const MethodCall call{.method = "get_transfer_status"};  // Every release has this cheap method.
  if (co_await peers.call_method(address, call)) co_return true;
  // `peers` may still be waiting to reconnect to a node that has restarted.
  co_return (co_await call_method(loop, network, address, call)).has_value();
}

Task<Result<std::string>> list_unreachable_nodes(EventLoop& loop, Network& network,
                                                 PeerClient& peers,
                                                 std::vector<ClusterNode> nodes) {
  const auto results = co_await call_concurrently(loop, nodes, [&](const ClusterNode& node) {
    return is_node_reachable(loop, network, peers, node.address);
  });
  std::vector<std::string> names;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!results[index]) names.push_back(nodes[index].name);
  }
  co_return encode_json(names);
}

}  // namespace

void add_reachability_method(MethodTable& methods, EventLoop& loop, Network& network,
                             PeerClient& peers, CatalogReader& catalog,
                             const std::string& host_name) {
  methods[kUnreachableNodesMethod] = [&, host_name](const std::string& /*argument*/) {
    const std::string site = catalog.get_catalog().get_site(host_name);
    return list_unreachable_nodes(loop, network, peers,
                                  list_owning_nodes(catalog.get_catalog(), site));
  };
}

Task<Result<std::vector<std::string>>> fetch_unreachable_nodes(EventLoop& loop, Network& network,
                                                               NetworkAddress agent_address) {
  co_return decode_json_reply<std::vector<std::string>>(
      co_await call_method(loop, network, std::move(agent_address),
                           {.method = kUnreachableNodesMethod, .timeout = kReachabilityTimeout}));
}

}  // namespace bootcache
