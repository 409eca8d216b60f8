#include "cluster/fetch/agent_group.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/rpc/failover_timing.h"
#include "common/async/hedge.h"

namespace bootcache {
namespace {

// Bounds an agent's connections to other agents.
constexpr std::size_t kMaxGroupSize = 16;
// With fewer agents, the second hop costs more than it saves the nodes.
constexpr std::size_t kMinAgentsPerNode = 4;
constexpr std::size_t kMinAgentCount = 8;

}  // namespace

std::vector<ClusterNode> list_group_members(const Catalog& catalog, const std::string& host_name) {
  const std::string site = catalog.get_site(host_name);
  std::vector<ClusterNode> agents;
  for (const auto& [name, host] : catalog.hosts) {
    if (host.agent_address && catalog.get_site(name) == site)
      agents.push_back({name, *host.agent_address});
  }
  const std::vector<ClusterNode> nodes = list_owning_nodes(catalog, site);
  const auto agent = std::ranges::find(agents, host_name, &ClusterNode::name);
  // Without a node at the site, a distributor and a fallback would each cross its link.
  if (agent == agents.end() || nodes.empty() || catalog.get_site(nodes.front().name) != site ||
      agents.size() < std::max(kMinAgentCount, kMinAgentsPerNode * nodes.size())) {
    return {};
  }
  const std::size_t group_count = divide_rounding_up(agents.size(), kMaxGroupSize);
  const std::size_t group_index = (agent - agents.begin()) * group_count / agents.size();
  const auto get_first_member = [&](std::size_t index) {
    return agents.begin() + divide_rounding_up(index * agents.size(), group_count);
  };
  return {get_first_member(group_index), get_first_member(group_index + 1)};
}

AgentGroup::AgentGroup(Runtime runtime, Network& network, const CatalogReader& catalog,
                       std::string host_name, BlockSource& cluster)
    : loop_(runtime.loop),
      catalog_(catalog),
      host_name_(std::move(host_name)),
      cluster_(cluster),
      block_count_(runtime.metrics.add_counter(
          "bootcache_cluster_group_blocks_total",
          "Planned blocks that another agent delivered instead of a node.")),
      agents_(make_peer_client({runtime.loop, runtime.random, peer_metrics_}, network)),
      transfers_(runtime) {}

Task<Result<FetchedBlock>> AgentGroup::fetch_block(BlockRequest request, Demand& demand) {
  if (request.is_bulk && demand.get_priority().read_class == ReadClass::kPrefetch) {
    if (const auto member_index = select_distributor(request.fingerprint))
      return fetch_in_transfer(request, demand, *member_index);
  }
  return cluster_.fetch_block(request, demand);
}

std::optional<std::size_t> AgentGroup::select_distributor(const Fingerprint& fingerprint) {
  const Catalog& catalog = catalog_.get_catalog();
  if (std::exchange(sequence_number_, catalog.sequence_number) != catalog.sequence_number) {
    members_ = list_group_members(catalog, host_name_);
    detector_ = SlowNodeDetector(members_.size());
  }
  if (members_.empty()) return std::nullopt;
  // Ownership depends on another word, so each distributor's share is spread over all nodes.
  const std::size_t index = fingerprint.words[2] % members_.size();
  if (members_[index].name == host_name_ || detector_.is_slow(index, loop_.get_time()) ||
      !agents_->is_healthy(members_[index].address)) {
    return std::nullopt;
  }
  return index;
}

Task<Result<FetchedBlock>> AgentGroup::fetch_in_transfer(BlockRequest request, Demand& demand,
                                                         std::size_t member_index) {
  TransferQueue::Entry entry(transfers_, request.address.digest, member_index, demand);
  co_await entry.wait_for_start();
  request.is_bulk = false;
  if (demand.get_priority().is_awaited() || select_distributor(request.fingerprint) != member_index)
    co_return co_await cluster_.fetch_block(request, demand);
  WaitQueue fallback_start(loop_);
  co_return co_await run_hedged(loop_, {.is_first_error_final = true}, [&](std::size_t index) {
    return index == 0 ? fetch_from_cluster(request, demand, fallback_start)
                      : fetch_from_distributor(request, demand.get_priority(), member_index,
                                               fallback_start);
  });
}

Task<Result<FetchedBlock>> AgentGroup::fetch_from_distributor(const BlockRequest& request,
                                                              Priority priority,
                                                              std::size_t member_index,
                                                              WaitQueue& fallback_start) {
  TimePoint start_time = loop_.get_time();
  // A request that the cluster overtakes is cancelled, and has taken at least this long.
  const absl::Cleanup record_latency = [&, sequence_number = sequence_number_] {
    if (sequence_number == sequence_number_)
      detector_.add_sample(member_index, loop_.get_time() - start_time, loop_.get_time());
  };
  Demand demand(priority);
  Result<FetchedBlock> result =
      co_await agents_->fetch_block(members_[member_index].address, request, demand);
  if (result) {
    start_time += result->array_queue_time;
    block_count_.Increment();
  } else {
    fallback_start.notify_all();
  }
  co_return result;
}

Task<Result<FetchedBlock>> AgentGroup::fetch_from_cluster(const BlockRequest& request,
                                                          Demand& demand,
                                                          WaitQueue& fallback_start) {
  const Demand::Observer observer(demand, [&](const Priority& increase) {
    if (increase.is_awaited()) fallback_start.notify_all();
  });
  co_await fallback_start.wait_for_notification(kFailoverTarget);
  co_return co_await cluster_.fetch_block(request, demand);
}

}  // namespace bootcache
