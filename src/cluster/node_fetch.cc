#include "cluster/node_fetch.h"

#include "cluster/failover_timing.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/async/hedge.h"
#include "common/log.h"

namespace bootcache {

Task<Result<FetchedBlock>> NodeFetch::fetch_through_relay(NodeRouter::RelayRoute route) {
  context_.relayed_count.Increment();
  BlockRequest request = request_;
  request.is_relayed = true;
  // The owner gets heartbeats as it would for a direct request, so its failure is found as early.
  const auto check_owner = [&]() -> Status {
    if (!peers_.is_healthy(route.owner_address))
      return make_error(ErrorCode::kUnavailable, "the block's owner has failed");
    peers_.probe_node(route.owner_address);
    return {};
  };
  const TimePoint start_time = loop_.get_time();
  awaited_address_ = route.owner_address;
  Result<FetchedBlock> result =
      co_await supervise_task(loop_, peers_.fetch_block(route.relay_address, request, demand_),
                              kDemandHeartbeatInterval, kDemandHeartbeatInterval, check_owner);
  awaited_address_.reset();
  // A relay also gives up on a slow array, which must not start the failover deadline.
  if (!is_final(result) &&
      !(peers_.is_healthy(route.relay_address) && peers_.is_healthy(route.owner_address)))
    failover_duration_ += loop_.get_time() - start_time;
  co_return result;
}

void NodeFetch::Round::record_error(const Error& error, bool is_node_healthy) {
  if (is_node_healthy) (is_outage(error) ? has_outage : has_node_error) = true;
}

Task<NodeFetch::Round> NodeFetch::fetch_with_failover(bool has_deadline) {
  // The owner and its successor. A node that cannot be reached does not count, unless its failure
  // was slow, because probes cannot find stalled nodes in parallel.
  constexpr int kMaxFailedDeliveries = 2;
  // Warm-up waits for idle time, so its latency says nothing about a node.
  const bool is_warm_up = demand_.get_priority().is_preload();
  Round round;
  NodeRouter::Addresses failed_addresses;
  for (int failed_delivery_count = 0; failed_delivery_count < kMaxFailedDeliveries;) {
    const auto address = context_.router.select_owner(request_.fingerprint, failed_addresses);
    if (!address) break;
    const TimePoint start_time = loop_.get_time();
    Task<Result<FetchedBlock>> attempt = fetch_from_node(*address);
    if (has_deadline && get_total_failover_duration() >= kFailoverTarget) {
      if (get_total_failover_duration() >= kMaxFailoverDuration && has_waiter()) break;
      attempt = apply_deadline(std::move(attempt));
    }
    awaited_address_ = address;
    Result<FetchedBlock> result = co_await attempt;
    awaited_address_.reset();
    const Duration duration = loop_.get_time() - start_time;
    if (result && !is_warm_up) {
      context_.router.record_latency(request_.fingerprint, *address,
                                     duration - result->array_queue_time);
    }
    if (is_final(result)) co_return Round{.result = std::move(result)};
    if (demand_.get_priority().is_idle_only()) break;

    const Error& error = result.error();
    failover_duration_ += duration;
    context_.failover_count.Increment();
    log_debug("block_failover", "{} waiter_count={} node={} seconds={:.3f} error=\"{}\"",
              request_.address.to_string(), demand_.get_priority().waiter_count,
              address->to_string(), to_seconds(duration), error.message);
    failed_addresses.push_back(*address);
    const bool is_healthy = peers_.is_healthy(*address);
    round.record_error(error, is_healthy);
    if (is_healthy || duration >= kFailoverTarget) {
      ++failed_delivery_count;
      log_warning("node_fetch_failed", "node={} error=\"{}\"", address->to_string(), error.message);
      // A deadline has expired. In an overload, the successor would only add a handshake.
      if (is_healthy && error.code == ErrorCode::kTimeout) break;
    } else if (failed_addresses.size() == 2) {
      peers_.probe_members();  // Many nodes may be down. This finds them in parallel.
    }
  }
  co_return round;
}

Task<Result<FetchedBlock>> NodeFetch::retry_nodes() {
  Backoff backoff(kMinFetchRetryDelay, kMaxFetchRetryDelay);
  for (NodeRouter::Addresses failed_addresses;; failed_addresses.clear()) {
    while (failed_addresses.size() < kCandidateNodeCount) {
      const auto address = context_.router.select_owner(request_.fingerprint, failed_addresses);
      if (!address) break;
      if (auto result = co_await fetch_from_node(*address)) co_return result;
      failed_addresses.push_back(*address);
    }
    co_await sleep_for(loop_, backoff.take_next_delay(context_.runtime.random));
  }
}

Task<Result<FetchedBlock>> NodeFetch::poll_caches() {
  return run_hedged(loop_, {.attempt_count = kCandidateNodeCount},
                    std::bind_front(&NodeFetch::poll_cache, this));
}

Task<Result<FetchedBlock>> NodeFetch::fetch_from_node(const NetworkAddress& address) {
  Result<FetchedBlock> result = co_await peers_.fetch_block(address, request_, demand_);
  if (is_final(result) || result.error().code != ErrorCode::kDeclined) co_return result;
  // The node declined the request before its promotion arrived.
  co_return co_await peers_.fetch_block(address, request_, demand_);
}

// A deadline that expires while no desktop waits is extended, because a desktop may join later.
Task<Result<FetchedBlock>> NodeFetch::apply_deadline(Task<Result<FetchedBlock>> attempt) {
  const Duration timeout =
      std::max(kMaxFailoverDuration - get_total_failover_duration(), Duration{});
  return supervise_task(loop_, std::move(attempt), timeout, kFailoverTarget, [this]() -> Status {
    if (!has_waiter()) return {};
    return make_error(ErrorCode::kTimeout, "no reply within the failover deadline of {} s",
                      to_seconds(kMaxFailoverDuration));
  });
}

Task<Result<FetchedBlock>> NodeFetch::poll_cache(std::size_t rank) {
  // The awaited node is polled later, because its reply may merely be in a send queue.
  const TimePoint awaited_node_time = loop_.get_time() + kMaxHeartbeatTimeout - kFailoverTarget;
  while (true) {
    const auto address = context_.router.find_reachable_node(request_.fingerprint, rank);
    if (address && (address != awaited_address_ || loop_.get_time() >= awaited_node_time)) {
      auto result = co_await peers_.fetch_cached_block(*address, request_.fingerprint);
      if (result) co_return result;
    }
    co_await sleep_for(loop_, kMinFetchRetryDelay);
  }
}

}  // namespace bootcache
