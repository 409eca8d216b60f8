#include "cluster/cluster_source.h"

#include <algorithm>

#include "array/recent_failures.h"
#include "cluster/array_probe.h"
#include "cluster/ownership.h"
#include "cluster/peer_client.h"
#include "cluster/relay_router.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"

namespace bootcache {
namespace {

// The owner and its successor. A node that cannot be reached does not count.
constexpr int kMaxFailedDeliveries = 2;
constexpr std::size_t kMaxMethodAttemptCount = 3;
// Any failure that takes this long counts, because probes cannot find stalled nodes in parallel.
constexpr Duration kSlowFailureDuration = 1s;
// After slow failures, a desktop waits this long for nodes in total. Detecting one more failure
// could take its read past the limit of 10 s.
constexpr Duration kMaxFailoverDuration = 6s;
// The first fetch after this long reconnects to the nodes that have restarted meanwhile.
constexpr Duration kIdleDuration = 1min;

// After this wait for one source, a fetch turns to others as well.
constexpr Duration kFetchHedgeDelay = 1s;
// The node that a fetch waits for is polled later, because its reply may merely be in a send queue.
constexpr Duration kAwaitedNodePollDelay = 3s;
constexpr Duration kPollInterval = 250ms;
// The owner and two successors, any of which can have cached a block during a failover.
constexpr std::size_t kPolledNodeCount = 3;

constexpr Duration kMinRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 2s;
// For this long after a block's error, further reads of it try each source only once.
constexpr Duration kDamagedBlockLifetime = 1min;

class FailoverClusterSource final : public ClusterSource {
 public:
  FailoverClusterSource(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
                        BlockSource& fallback_source, Duration retry_timeout)
      : loop_(runtime.loop),
        random_(runtime.random),
        catalog_(catalog),
        fallback_source_(fallback_source),
        retry_timeout_(retry_timeout),
        failover_count_(runtime.metrics.add_counter(
            "bootcache_cluster_failovers_total",
            "Block requests that a node did not deliver, and that moved to the next source.")),
        fallback_count_(runtime.metrics.add_counter(
            "bootcache_cluster_fallback_reads_total",
            "Blocks that the agent read from the array because no node delivered them.")),
        peers_(peers),
        array_monitor_(runtime.loop, array,
                       [this](MethodCall call) { return call_any_node(std::move(call)); }),
        relay_router_(runtime, peers_, ownership_) {
    peers_.set_array_check(
        std::bind_front(&ArrayMonitor::has_array_answered_since, &array_monitor_));
    update_ownership();
  }

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    update_ownership();
    const TimePoint now = loop_.get_time();
    if (now - std::exchange(request_time_, now) >= kIdleDuration) peers_.connect_members();
    return fetch_from_any_source(request, demand);
  }

  void hint_blocks(const VersionDigest& digest, std::span<const BlockHint> hints) override {
    update_ownership();
    for (const BlockHint& hint : hints) {
      const ClusterNode* owner = ownership_.find_owner(hint.fingerprint);
      if (owner != nullptr) hint_sender_.add_hint(*owner, {digest, hint});
    }
  }

  Task<Result<std::string>> call_owner(Fingerprint key, MethodCall call) override {
    return call_ranked_nodes(key, std::move(call), kMaxMethodAttemptCount);
  }

 private:
  struct Fetch {
    const BlockRequest& request;
    Demand& demand;
    Duration failover_duration{};  // How long it has waited for nodes that did not deliver.
    bool is_first_round = true;
    bool has_timed_out = false;  // Its retries have lasted retry_timeout_.
    std::optional<NetworkAddress> awaited_address;
    // In the current round: a healthy node has found no intact copy, or waits for its source.
    bool has_node_error = false;
    bool has_outage = false;

    [[nodiscard]] bool has_waiter() const { return demand.get_priority().waiter_count > 0; }
    [[nodiscard]] Duration get_lost_time() const {
      return demand.get_priority().failover_duration + failover_duration;
    }
  };

  static bool is_outage(const Error& error) {
    return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
  }

  static bool is_declined_speculation(const Result<FetchedBlock>& result, const Demand& demand) {
    return result.error().code == ErrorCode::kDeclined &&
           demand.get_priority().urgency == Urgency::kSpeculation;
  }

  Task<Result<FetchedBlock>> fetch_from_any_source(BlockRequest request, Demand& demand) {
    Fetch fetch{.request = request, .demand = demand};
    while (true) {
      const auto route = select_relay_route(fetch);
      Task<Result<FetchedBlock>> task =
          route ? fetch_through_relay(fetch, *route) : fetch_with_retries(fetch);
      Result<FetchedBlock> result =
          co_await hedge_task(fetch, std::move(task), kFetchHedgeDelay, kPolledNodeCount,
                              [&](std::size_t rank) { return poll_node_cache(fetch, rank); });
      if (result) {
        result->failover_duration = fetch.failover_duration;
        damaged_blocks_.erase_failure(request.address);
      }
      // A desktop may have joined just after the attempt of a prefetch failed.
      if (result || fetch.has_timed_out || !fetch.has_waiter() ||
          is_declined_speculation(result, demand)) {
        co_return result;
      }
    }
  }

  // Runs `task` and, after `delay` if a desktop waits, make_hedge(0) to
  // make_hedge(hedge_count - 1) as well. Returns the first result, and cancels the other tasks.
  Task<Result<FetchedBlock>> hedge_task(const Fetch& fetch, Task<Result<FetchedBlock>> task,
                                        Duration delay, std::size_t hedge_count,
                                        Function<Task<FetchedBlock>(std::size_t)> make_hedge) {
    const Future<Result<FetchedBlock>> result(loop_);
    const auto set_result = [&result](Result<FetchedBlock> value) {
      if (!result.is_ready()) result.set_value(std::move(value));
    };
    TaskScope scope;
    scope.spawn_task(std::move(task), set_result);
    while (!co_await result.wait_until_ready(delay)) {
      if (!fetch.has_waiter()) continue;
      for (std::size_t index = 0; index < hedge_count; ++index) {
        scope.spawn_task(make_hedge(index), set_result);
      }
      co_await result.wait_until_ready();
    }
    co_return std::move(result.get_value());
  }

  // Returns once the reachable node of rank `rank` has cached the block. It causes no array read.
  Task<FetchedBlock> poll_node_cache(const Fetch& fetch, std::size_t rank) {
    const Fingerprint& fingerprint = fetch.request.fingerprint;
    const TimePoint awaited_node_time = loop_.get_time() + kAwaitedNodePollDelay - kFetchHedgeDelay;
    while (true) {
      const auto address = find_reachable_node(fingerprint, rank);
      if (address && (address != fetch.awaited_address || loop_.get_time() >= awaited_node_time)) {
        Result<FetchedBlock> result = co_await peers_.fetch_cached_block(*address, fingerprint);
        if (result) co_return result.take_value();
      }
      co_await sleep_for(loop_, kPollInterval);
    }
  }

  // Repeats rounds of the nodes and the array while a desktop waits. Errors are retried for
  // retry_timeout_, and an unavailable source without limit.
  Task<Result<FetchedBlock>> fetch_with_retries(Fetch& fetch) {
    const BlockAddress& address = fetch.request.address;
    const bool is_damaged =
        damaged_blocks_.find_failure_time(address, loop_.get_time()).has_value();
    Duration remaining_duration = is_damaged ? 0s : retry_timeout_;
    Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
    for (;; fetch.is_first_round = false) {
      fetch.has_node_error = fetch.has_outage = false;
      if (auto result = co_await fetch_from_nodes(fetch)) co_return std::move(*result);
      if (fetch.demand.get_priority().is_idle_only()) {
        co_return make_error(fetch.demand.get_priority().urgency == Urgency::kSpeculation
                                 ? ErrorCode::kDeclined
                                 : ErrorCode::kUnavailable,
                             "no node delivered the block: {}", address.to_string());
      }
      const bool is_last_round = remaining_duration <= 0s;
      // Nodes that return errors retry for all agents, so the load does not grow with their number.
      if (fetch.is_first_round || is_last_round || !fetch.has_node_error) {
        // Past the deadline, each of a read's map fetches skips the nodes, and would add the delay.
        const Duration hedge_delay =
            fetch.get_lost_time() >= kMaxFailoverDuration ? kPollInterval : kFetchHedgeDelay;
        Result<FetchedBlock> result =
            co_await hedge_task(fetch, fetch_from_array(fetch), hedge_delay, 1,
                                [&](std::size_t) { return retry_nodes(fetch); });
        if (result || !fetch.has_waiter() || is_declined_speculation(result, fetch.demand)) {
          co_return result;
        }
        fetch.has_outage |= is_outage(result.error());
        if (is_last_round && !fetch.has_outage) {
          fetch.has_timed_out = true;
          damaged_blocks_.record_failure(address, loop_.get_time());
          co_return result;
        }
      }
      const Duration delay = backoff.take_next_delay(random_);
      remaining_duration = fetch.has_outage ? retry_timeout_ : remaining_duration - delay;
      co_await sleep_for(loop_, delay);
    }
  }

  // Returns nullopt if neither the owner nor its successor has delivered or declined the block.
  Task<std::optional<Result<FetchedBlock>>> fetch_from_nodes(Fetch& fetch) {
    const BlockRequest& request = fetch.request;
    Demand& demand = fetch.demand;
    // Warm-up waits for idle time, so its latency says nothing about a node.
    const bool is_warm_up = demand.get_priority().urgency == Urgency::kWarmUp;
    std::vector<NetworkAddress> failed_addresses;
    for (int failed_delivery_count = 0; failed_delivery_count < kMaxFailedDeliveries;) {
      const auto address = select_owner(request.fingerprint, failed_addresses);
      if (!address) break;
      const TimePoint start_time = loop_.get_time();
      const Duration lost_time = fetch.get_lost_time();
      Task<Result<FetchedBlock>> attempt = fetch_from_node(*address, request, demand);
      // In later rounds the array has failed, so leaving a node gains nothing.
      if (fetch.is_first_round && lost_time >= kSlowFailureDuration) {
        if (lost_time >= kMaxFailoverDuration && demand.get_priority().waiter_count > 0) break;
        attempt =
            apply_demand_timeout(std::move(attempt), demand, kMaxFailoverDuration - lost_time);
      }
      fetch.awaited_address = address;
      Result<FetchedBlock> result = co_await attempt;
      fetch.awaited_address.reset();
      const Duration attempt_duration = loop_.get_time() - start_time;
      if (result && !is_warm_up) {
        relay_router_.record_latency(request.fingerprint, *address,
                                     attempt_duration - result->array_queue_time);
      }
      if (result || is_declined_speculation(result, demand)) co_return result;
      if (demand.get_priority().is_idle_only()) break;

      fetch.failover_duration += attempt_duration;
      failover_count_.Increment();
      log_debug("block_failover", "{} waiter_count={} node={} seconds={:.3f} error=\"{}\"",
                request.address.to_string(), demand.get_priority().waiter_count,
                address->to_string(), to_seconds(attempt_duration), result.error().message);
      failed_addresses.push_back(*address);
      const bool is_healthy = peers_.get_health(*address) == PeerHealth::kHealthy;
      fetch.has_outage |= is_healthy && is_outage(result.error());
      fetch.has_node_error |= is_healthy && !is_outage(result.error());
      if (is_healthy || attempt_duration >= kSlowFailureDuration) {
        ++failed_delivery_count;
        log_warning("node_fetch_failed", "node={} error=\"{}\"", address->to_string(),
                    result.error().message);
        // A deadline has expired. In an overload, the successor would only add a handshake.
        if (is_healthy && result.error().code == ErrorCode::kTimeout) break;
      } else if (failed_addresses.size() == 2) {
        peers_.probe_members();  // Many nodes may be down. This finds them in parallel.
      }
    }
    co_return std::nullopt;
  }

  [[nodiscard]] std::optional<RelayRouter::Route> select_relay_route(const Fetch& fetch) const {
    if (fetch.demand.get_priority().urgency == Urgency::kWarmUp || fetch.get_lost_time() > 0s)
      return std::nullopt;
    return relay_router_.select_route(fetch.request.fingerprint);
  }

  // Continues with fetch_with_retries if the relay does not deliver.
  Task<Result<FetchedBlock>> fetch_through_relay(Fetch& fetch, RelayRouter::Route route) {
    const TimePoint start_time = loop_.get_time();
    fetch.awaited_address = route.owner_address;
    Result<FetchedBlock> result =
        co_await relay_router_.fetch_block(route, fetch.request, fetch.demand);
    fetch.awaited_address.reset();
    if (result || is_declined_speculation(result, fetch.demand)) co_return result;
    // A relay also gives up on a slow array, which must not start the failover deadline.
    if (!relay_router_.is_healthy(route)) fetch.failover_duration += loop_.get_time() - start_time;
    co_return co_await fetch_with_retries(fetch);
  }

  Task<Result<FetchedBlock>> fetch_from_array(const Fetch& fetch) {
    // Every agent preloads the same blocks, and would multiply the array's load.
    if (fetch.demand.get_priority().urgency == Urgency::kWarmUp && !ownership_.get_nodes().empty())
      co_return make_error(ErrorCode::kUnavailable, "no node delivers the block");
    log_debug("array_fallback", "{}", fetch.request.address.to_string());
    FetchedBlock fetched =
        CO_TRY(co_await fallback_source_.fetch_block(fetch.request, fetch.demand));
    fallback_count_.Increment();
    fetched.origin = BlockOrigin::kArrayFallback;
    co_return fetched;
  }

  // Returns once a node delivers the block. This agent's path to the array may never do so.
  Task<FetchedBlock> retry_nodes(const Fetch& fetch) {
    Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
    for (std::vector<NetworkAddress> failed_addresses;; failed_addresses.clear()) {
      while (failed_addresses.size() < kPolledNodeCount) {
        const auto address = select_owner(fetch.request.fingerprint, failed_addresses);
        if (!address) break;
        auto result = co_await fetch_from_node(*address, fetch.request, fetch.demand);
        if (result) co_return result.take_value();
        failed_addresses.push_back(*address);
      }
      co_await sleep_for(loop_, backoff.take_next_delay(random_));
    }
  }

  Task<Result<FetchedBlock>> fetch_from_node(const NetworkAddress& address,
                                             const BlockRequest& request, Demand& demand) {
    Result<FetchedBlock> result = co_await peers_.fetch_block(address, request, demand);
    if (result || result.error().code != ErrorCode::kDeclined ||
        is_declined_speculation(result, demand)) {
      co_return result;
    }
    // The node declined the request before its promotion arrived.
    co_return co_await peers_.fetch_block(address, request, demand);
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
    return call_ranked_nodes(key, std::move(call), /*max_attempt_count=*/1);
  }

  Task<Result<std::string>> call_ranked_nodes(Fingerprint key, MethodCall call,
                                              std::size_t max_attempt_count) {
    update_ownership();
    if (ownership_.get_nodes().empty())
      co_return make_error(ErrorCode::kFailedPrecondition, "the cluster has no active node");
    Result<std::string> result = make_error(ErrorCode::kUnavailable, "no node is reachable");
    std::vector<NetworkAddress> failed_addresses;
    while (!result && is_outage(result.error()) && failed_addresses.size() < max_attempt_count) {
      const auto address = select_owner(key, failed_addresses);
      if (!address) break;
      result = co_await peers_.call_method(*address, call);
      failed_addresses.push_back(*address);
    }
    co_return result;
  }

  // Only a request's first attempt may go to a node that was down, which bounds its duration.
  std::optional<NetworkAddress> select_owner(const Fingerprint& fingerprint,
                                             const std::vector<NetworkAddress>& failed_addresses) {
    update_ownership();
    const std::vector<ClusterNode>& nodes = ownership_.get_nodes();
    const PeerHealth worst_health =
        failed_addresses.empty() ? PeerHealth::kRetryable : PeerHealth::kHealthy;
    const auto index = ownership_.find_owner_index(fingerprint, [&](std::size_t node_index) {
      const NetworkAddress& address = nodes[node_index].address;
      return peers_.get_health(address) <= worst_health &&
             std::ranges::find(failed_addresses, address) == failed_addresses.end();
    });
    if (!index) return std::nullopt;
    return nodes[*index].address;
  }

  // Returns the node of rank `rank` among those that may answer a cache-only request.
  std::optional<NetworkAddress> find_reachable_node(const Fingerprint& fingerprint,
                                                    std::size_t rank) {
    update_ownership();
    const std::vector<ClusterNode>& nodes = ownership_.get_nodes();
    std::vector<std::size_t> ranking;
    while (ranking.size() <= rank) {
      const auto index = ownership_.find_owner_index(fingerprint, [&](std::size_t node_index) {
        return peers_.get_health(nodes[node_index].address) != PeerHealth::kFailed &&
               std::ranges::find(ranking, node_index) == ranking.end();
      });
      if (!index) return std::nullopt;
      ranking.push_back(*index);
    }
    return nodes[ranking.back()].address;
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
    peers_.set_members(std::move(addresses));
    peers_.connect_members();
    hint_sender_.set_node_count(nodes.size());
    ownership_ = Ownership(std::move(nodes));
    relay_router_.reset_nodes();
  }

  EventLoop& loop_;
  Random& random_;
  CatalogReader& catalog_;
  BlockSource& fallback_source_;
  Duration retry_timeout_;
  RecentFailures damaged_blocks_{kDamagedBlockLifetime};
  Counter& failover_count_;
  Counter& fallback_count_;
  std::optional<std::uint64_t> catalog_sequence_number_;
  Ownership ownership_;
  TimePoint request_time_ = loop_.get_time() - kIdleDuration;
  PeerClient& peers_;
  ArrayMonitor array_monitor_;
  RelayRouter relay_router_;
  HintSender hint_sender_{loop_, peers_};
};

}  // namespace

std::unique_ptr<ClusterSource> make_cluster_source(Runtime runtime, PeerClient& peers,
                                                   CatalogReader& catalog, Array& array,
                                                   BlockSource& fallback_source,
                                                   Duration retry_timeout) {
  return std::make_unique<FailoverClusterSource>(runtime, peers, catalog, array, fallback_source,
                                                 retry_timeout);
}

}  // namespace bootcache
