#pragma once

#include "cluster/daemon_methods.h"
#include "cluster/peer/peer_client.h"

namespace bootcache {

// Adds the method of fetch_unreachable_nodes. The references outlive it.
void add_reachability_method(MethodTable& methods, EventLoop& loop, Network& network,
                             PeerClient& peers, CatalogReader& catalog,
                             const std::string& host_name);

// Returns the names of the undrained nodes that do not answer the agent at `agent_address`.
Task<Result<std::vector<std::string>>> fetch_unreachable_nodes(EventLoop& loop, Network& network,
                                                               NetworkAddress agent_address);

}  // namespace bootcache
