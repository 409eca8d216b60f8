#pragma once

#include <map>

#include "cluster/membership/ownership.h"
#include "cluster/peer/peer_client.h"

namespace bootcache {

// Remembers since when nodes have been unreachable, so that all readers of maps together wait once
// for all nodes that are down.
class NodeOutages {
 public:
  NodeOutages(EventLoop& loop, PeerClient& peers) : loop_(loop), peers_(peers) {}

  // Call it after `node`, one of `nodes`, has failed to deliver `request`. Returns for how long it
  // has been unreachable, or zero. All of `nodes` are checked in the background.
  Duration record_failure(const ClusterNode& node, std::span<const ClusterNode> nodes,
                          const BlockRequest& request);

 private:
  Task<> check_node(ClusterNode node, BlockRequest request);

  EventLoop& loop_;
  PeerClient& peers_;
  std::map<std::string, TimePoint> start_times_;  // By node name.
  std::optional<TimePoint> check_time_;
  TaskScope checks_;
};

}  // namespace bootcache
