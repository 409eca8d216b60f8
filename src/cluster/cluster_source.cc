#include "cluster/cluster_source.h"

#include <algorithm>

#include "cluster/array_probe.h"
#include "cluster/ownership.h"
#include "cluster/peer_client.h"
#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// The owner and its successor. A node that cannot be reached does not count.
constexpr int kMaxFailedDeliveries = 2;
// Any failure that takes this long counts, because probes cannot find stalled nodes in parallel.
constexpr Duration kSlowFailureDuration = 1s;
// After slow failures, a desktop waits this long for nodes in total. Detecting one more failure
// could take its read past the limit of 10 s.
constexpr Duration kMaxFailoverDuration = 6s;
// The first request after this long reconnects to the nodes that have restarted meanwhile.
constexpr Duration kIdleDuration = 1min;

class FailoverClusterSource final : public ClusterSource {
 public:
  FailoverClusterSource(Runtime runtime, Network& network, CatalogReader& catalog, Array& array,
                        BlockSource& fallback_source)
      : loop_(runtime.loop),
        random_(runtime.random),
        catalog_(catalog),
        fallback_source_(fallback_source),
        failover_count_(runtime.metrics.add_counter(
            "bootcache_cluster_failovers_total",
            "Block requests that a node did not deliver, and that moved to the next source.")),
        fallback_count_(runtime.metrics.add_counter(
            "bootcache_cluster_fallback_reads_total",
            "Blocks that the agent read from the array because no node delivered them.")),
        peers_(make_peer_client(runtime, network,
                                [this](TimePoint report_time) {
                                  return array_monitor_.has_array_answered_since(report_time);
                                })),
        array_monitor_(runtime.loop, array,
                       [this](MethodCall call) { return call_any_node(std::move(call)); }) {
    update_ownership();
  }

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    return demand.get_priority().is_cache_only ? fetch_cached_block(request, demand)
                                               : fetch_with_failover(request, demand);
  }

  Task<Result<std::string>> call_owner(Fingerprint key, MethodCall call) override {
    const auto address = select_owner(key, {});
    if (!address) co_return make_error(ErrorCode::kUnavailable, "no node is reachable");
    co_return co_await peers_->call_method(*address, std::move(call));
  }

 private:
  static bool is_declined_speculation(const Result<FetchedBlock>& result, const Demand& demand) {
    return result.error().code == ErrorCode::kDeclined &&
           demand.get_priority().priority_class == PriorityClass::kSpeculation;
  }

  Task<Result<FetchedBlock>> fetch_cached_block(BlockRequest request, Demand& demand) {
    const TimePoint start_time = loop_.get_time();
    if (const auto address = select_owner(request.fingerprint, {})) {
      auto result = co_await peers_->fetch_cached_block(*address, request.fingerprint);
      if (result) co_return result;
    }
    // Another request may have joined meanwhile.
    if (demand.get_priority().is_cache_only)
      co_return make_error(ErrorCode::kDeclined, "the block's owner has not cached it");
    co_return co_await fetch_with_failover(request, demand, loop_.get_time() - start_time);
  }

  // `failover_duration` is how long this fetch has already waited for nodes.
  Task<Result<FetchedBlock>> fetch_with_failover(BlockRequest request, Demand& demand,
                                                 Duration failover_duration = {}) {
    std::vector<NetworkAddress> failed_addresses;
    for (int failed_delivery_count = 0; failed_delivery_count < kMaxFailedDeliveries;) {
      const auto address = select_owner(request.fingerprint, failed_addresses);
      if (!address) break;
      const TimePoint start_time = loop_.get_time();
      const Duration lost_time = demand.get_priority().failover_duration + failover_duration;
      Task<Result<FetchedBlock>> attempt = fetch_from_node(*address, request, demand);
      if (lost_time >= kSlowFailureDuration) {
        if (lost_time >= kMaxFailoverDuration && demand.get_priority().waiter_count > 0) break;
        attempt =
            apply_demand_timeout(std::move(attempt), demand, kMaxFailoverDuration - lost_time);
      }
      Result<FetchedBlock> result = co_await attempt;
      if (result) result->failover_duration = failover_duration;
      if (result || is_declined_speculation(result, demand)) co_return result;

      const Duration attempt_duration = loop_.get_time() - start_time;
      failover_duration += attempt_duration;
      failover_count_.Increment();
      log_debug("block_failover", "{} waiter_count={} node={} seconds={:.3f} error=\"{}\"",
                request.address.to_string(), demand.get_priority().waiter_count,
                address->to_string(), to_seconds(attempt_duration), result.error().message);
      failed_addresses.push_back(*address);
      if (peers_->get_health(*address) == PeerHealth::kHealthy ||
          attempt_duration >= kSlowFailureDuration) {
        ++failed_delivery_count;
        log_warning("node_fetch_failed", "node={} error=\"{}\"", address->to_string(),
                    result.error().message);
      } else if (failed_addresses.size() == 2) {
        peers_->probe_members();  // Many nodes may be down. This finds them in parallel.
      }
    }
    log_debug("array_fallback", "{}", request.address.to_string());
    FetchedBlock fetched = CO_TRY(co_await fallback_source_.fetch_block(request, demand));
    fallback_count_.Increment();
    fetched.origin = BlockOrigin::kArrayFallback;
    fetched.failover_duration = failover_duration;
    co_return fetched;
  }

  Task<Result<FetchedBlock>> fetch_from_node(const NetworkAddress& address,
                                             const BlockRequest& request, Demand& demand) {
    Result<FetchedBlock> result = co_await peers_->fetch_block(address, request, demand);
    if (result || result.error().code != ErrorCode::kDeclined ||
        is_declined_speculation(result, demand)) {
      co_return result;
    }
    // The node declined the request before its promotion arrived.
    co_return co_await peers_->fetch_block(address, request, demand);
  }

  // A timeout that expires while no desktop waits is extended, because a desktop may join later.
  Task<Result<FetchedBlock>> apply_demand_timeout(Task<Result<FetchedBlock>> attempt,
                                                  const Demand& demand, Duration timeout) {
    TaskScope scope;
    const Future<Result<FetchedBlock>> result = start_task(loop_, scope, std::move(attempt));
    for (timeout = std::max(timeout, Duration{}); !co_await result.wait_until_ready(timeout);
         timeout = kSlowFailureDuration) {
      if (demand.get_priority().waiter_count == 0) continue;
      co_return make_error(ErrorCode::kTimeout, "no reply within the failover deadline of {} s",
                           to_seconds(kMaxFailoverDuration));
    }
    co_return std::move(result.get_value());
  }

  Task<Result<std::string>> call_any_node(MethodCall call) {
    Fingerprint key;
    key.words.fill(random_());
    return call_owner(key, std::move(call));
  }

  // Only a request's first attempt may go to a node that was down, which bounds its duration.
  std::optional<NetworkAddress> select_owner(const Fingerprint& fingerprint,
                                             const std::vector<NetworkAddress>& failed_addresses) {
    update_ownership();
    const TimePoint now = loop_.get_time();
    if (now - std::exchange(request_time_, now) >= kIdleDuration) peers_->connect_members();
    const std::vector<ClusterNode>& nodes = ownership_.get_nodes();
    const PeerHealth worst_health =
        failed_addresses.empty() ? PeerHealth::kRetryable : PeerHealth::kHealthy;
    const auto index = ownership_.find_owner_index(fingerprint, [&](std::size_t node_index) {
      const NetworkAddress& address = nodes[node_index].address;
      return peers_->get_health(address) <= worst_health &&
             std::ranges::find(failed_addresses, address) == failed_addresses.end();
    });
    if (!index) return std::nullopt;
    return nodes[*index].address;
  }

  void update_ownership() {
    const Catalog& catalog = catalog_.get_catalog();
    if (std::exchange(catalog_sequence_number_, catalog.sequence_number) ==
        catalog.sequence_number) {
      return;
    }
    std::vector<ClusterNode> nodes = list_owning_nodes(catalog);
    if (nodes == ownership_.get_nodes()) return;
    std::vector<NetworkAddress> addresses(nodes.size());
    std::ranges::transform(nodes, addresses.begin(), &ClusterNode::address);
    peers_->set_members(std::move(addresses));
    peers_->connect_members();
    ownership_ = Ownership(std::move(nodes));
  }

  EventLoop& loop_;
  Random& random_;
  CatalogReader& catalog_;
  BlockSource& fallback_source_;
  Counter& failover_count_;
  Counter& fallback_count_;
  std::optional<std::uint64_t> catalog_sequence_number_;
  Ownership ownership_;
  TimePoint request_time_ = loop_.get_time() - kIdleDuration;
  std::unique_ptr<PeerClient> peers_;
  ArrayMonitor array_monitor_;
};

}  // namespace

std::unique_ptr<ClusterSource> make_cluster_source(Runtime runtime, Network& network,
                                                   CatalogReader& catalog, Array& array,
                                                   BlockSource& fallback_source) {
  return std::make_unique<FailoverClusterSource>(runtime, network, catalog, array, fallback_source);
}

}  // namespace bootcache
