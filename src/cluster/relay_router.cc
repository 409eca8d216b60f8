#include "cluster/relay_router.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// The owner gets heartbeats as it would for a direct request, so its failure is found as early.
constexpr Duration kOwnerProbeInterval = 100ms;

}  // namespace

RelayRouter::RelayRouter(Runtime runtime, PeerClient& peers, const Ownership& ownership)
    : loop_(runtime.loop),
      peers_(peers),
      ownership_(ownership),
      fetch_count_(runtime.metrics.add_counter(
          "bootcache_cluster_relayed_fetches_total",
          "Block requests sent through another node, because their owner was slow.")) {}

void RelayRouter::record_latency(const Fingerprint& fingerprint, const NetworkAddress& address,
                                 Duration latency) {
  const auto index = find_owner_index(fingerprint);
  if (!index || ownership_.get_nodes()[*index].address != address) return;
  if (detector_.add_sample(*index, latency, loop_.get_time()))
    log_info("node_slow", "node={}", address.to_string());
  // Its channel becomes idle, so no other reply will end the silence while one waits in its queue.
  if (detector_.is_slow(*index, loop_.get_time())) peers_.expect_silence(address, latency);
}

std::optional<RelayRouter::Route> RelayRouter::select_route(const Fingerprint& fingerprint) const {
  const std::vector<ClusterNode>& nodes = ownership_.get_nodes();
  const TimePoint now = loop_.get_time();
  const auto owner_index = find_owner_index(fingerprint);
  if (!owner_index || !detector_.is_slow(*owner_index, now) ||
      !is_healthy(nodes[*owner_index].address)) {
    return std::nullopt;
  }
  const auto relay_index = ownership_.find_owner_index(fingerprint, [&](std::size_t index) {
    return !detector_.is_slow(index, now) && is_healthy(nodes[index].address);
  });
  if (!relay_index) return std::nullopt;
  return Route{nodes[*relay_index].address, nodes[*owner_index].address};
}

Task<Result<FetchedBlock>> RelayRouter::fetch_block(Route route, BlockRequest request,
                                                    Demand& demand) {
  fetch_count_.Increment();
  request.is_relayed = true;
  TaskScope scope;
  const Future<Result<FetchedBlock>> reply =
      start_task(loop_, scope, peers_.fetch_block(route.relay_address, request, demand));
  while (!co_await reply.wait_until_ready(kOwnerProbeInterval)) {
    if (!is_healthy(route.owner_address))
      co_return make_error(ErrorCode::kUnavailable, "the block's owner has failed");
    peers_.probe_node(route.owner_address);
  }
  co_return std::move(reply.get_value());
}

}  // namespace bootcache
