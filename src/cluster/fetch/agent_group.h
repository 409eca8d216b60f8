#pragma once

#include "cluster/fetch/slow_node_detector.h"
#include "cluster/fetch/transfer_queue.h"
#include "cluster/membership/ownership.h"
#include "cluster/peer/peer_client.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// Returns the group of `host_name`, itself included: up to 16 agents of its site with consecutive
// names. It is empty unless the site has nodes of its own, and at least four agents for each.
std::vector<ClusterNode> list_group_members(const Catalog& catalog, const std::string& host_name);

// The tier in front of the cluster, for a site with far more hosts than nodes. Each planned block
// has one distributor in a group, which fetches it from the nodes and sends it to the other members
// (GroupService). The nodes therefore send one copy per group instead of one per host.
//
// A fetch also goes to `cluster` as soon as a desktop waits for it, or its distributor has failed
// or timed out. All other requests go only there. See journal/agent-groups.md.
class AgentGroup final : public BlockSource {
 public:
  AgentGroup(Runtime runtime, Network& network, const CatalogReader& catalog, std::string host_name,
             BlockSource& cluster);

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override;

 private:
  // Returns an index in members_, unless this agent fetches the block from the cluster itself.
  std::optional<std::size_t> select_distributor(const Fingerprint& fingerprint);
  Task<Result<FetchedBlock>> fetch_in_transfer(BlockRequest request, Demand& demand,
                                               std::size_t member_index);
  // Notifies `fallback_start` if it fails.
  Task<Result<FetchedBlock>> fetch_from_distributor(const BlockRequest& request, Priority priority,
                                                    std::size_t member_index,
                                                    WaitQueue& fallback_start);
  Task<Result<FetchedBlock>> fetch_from_cluster(const BlockRequest& request, Demand& demand,
                                                WaitQueue& fallback_start);

  EventLoop& loop_;
  const CatalogReader& catalog_;
  std::string host_name_;
  BlockSource& cluster_;
  Counter& block_count_;
  Metrics peer_metrics_;  // Not exported, because the daemon's peer metrics count nodes.
  std::unique_ptr<PeerClient> agents_;
  std::optional<std::uint64_t> sequence_number_;
  std::vector<ClusterNode> members_;
  SlowNodeDetector detector_;
  TransferQueue transfers_;
};

}  // namespace bootcache
