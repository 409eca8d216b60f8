#include "cluster/fetch/node_fetch.h"

#include "cluster/rpc/failover_timing.h"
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
  RequestMonitor monitor(loop_, peers_, context_.array_monitor, route.owner_address, request_);
  Result<FetchedBlock> result = co_await monitor_attempt(
      supervise_task(loop_, peers_.fetch_block(route.relay_address, request, demand_),
                     kDemandHeartbeatInterval, kDemandHeartbeatInterval, check_owner),
      route.owner_address, monitor);
  awaited_address_.reset();
  if (monitor.has_failed()) late_owner_address_ = route.owner_address;
  // A relay also gives up on a slow array, which must not start the failover deadline.
  if (!is_final(result) &&
      (monitor.has_failed() || !monitor.has_array_delay() ||
       !peers_.is_healthy(route.relay_address) || !peers_.is_healthy(route.owner_address))) {
    failover_duration_ += loop_.get_time() - start_time;
  }
  co_return result;
}

void NodeFetch::Round::record_error(const Error& error, bool is_node_healthy) {
  if (is_node_healthy) (is_outage(error) ? has_outage : has_node_error) = true;
}

Task<NodeFetch::Round> NodeFetch::fetch_with_failover() {
  // The owner and its successor. A node that cannot be reached does not count, unless its failure
  // was slow, because probes cannot find stalled nodes in parallel.
  constexpr int kMaxFailedDeliveries = 2;
  Round round;
  NodeRouter::Addresses failed_addresses = list_skipped_nodes();
  NodeRouter::Addresses asked_addresses;
  if (const auto address = std::exchange(late_owner_address_, {})) {
    failed_addresses = asked_addresses = {*address};
  }
  for (int failed_delivery_count = 0; failed_delivery_count < kMaxFailedDeliveries;) {
    const auto address = select_node(failed_addresses);
    if (!address) break;
    if (auto fetched = co_await fetch_from_caches(address, asked_addresses))
      co_return Round{.result = std::move(*fetched)};
    const TimePoint start_time = loop_.get_time();
    Result<FetchedBlock> result = co_await run_attempt(*address);
    if (is_final(result)) co_return Round{.result = std::move(result)};
    if (demand_.get_priority().is_idle_only())
      co_return co_await fetch_preload_from_successors(*address, result.error());

    const Error& error = result.error();
    const Duration duration = loop_.get_time() - start_time;
    failover_duration_ += duration;
    context_.failover_count.Increment();
    log_debug("block_failover", "{} waiter_count={} node={} seconds={:.3f} error=\"{}\"",
              request_.address.to_string(), demand_.get_priority().waiter_count,
              address->to_string(), to_seconds(duration), error.message);
    failed_addresses.push_back(*address);
    // A stall fails all requests to the node, including those that it could serve from its disk.
    if (peers_.get_health(*address) != PeerHealth::kStalled) asked_addresses.push_back(*address);
    const bool is_healthy = peers_.is_healthy(*address);
    // Nothing shows that another reader can reach the source.
    if (is_healthy && error.code == ErrorCode::kUnavailable && !has_waiter())
      co_return Round{.result = std::move(result)};
    round.record_error(error, is_healthy);
    if (is_healthy || duration >= kFailoverTarget) {
      ++failed_delivery_count;
      log_warning("node_fetch_failed", "node={} error=\"{}\"", address->to_string(), error.message);
      // The node has not replied at all. In an overload, the successor would only add a handshake.
      if (is_healthy && error.code == ErrorCode::kTimeout) co_return round;
    } else if (failed_addresses.size() == 2) {
      peers_.probe_members();  // Many nodes may be down. This finds them in parallel.
    }
  }
  if (auto fetched = co_await fetch_from_caches(std::nullopt, asked_addresses))
    round.result = std::move(*fetched);
  co_return round;
}

NodeRouter::Addresses NodeFetch::list_skipped_nodes() {
  // Unless the last round has found a further late node, the skipped ones get another attempt.
  if (late_addresses_.size() == skipped_node_count_ ||
      !context_.router.select_owner(request_.fingerprint, late_addresses_)) {
    late_addresses_.clear();
  }
  skipped_node_count_ = late_addresses_.size();
  return late_addresses_;
}

std::optional<NetworkAddress> NodeFetch::select_node(NodeRouter::Addresses failed_addresses) {
  auto first_address = context_.router.select_owner(request_.fingerprint, failed_addresses);
  for (auto address = first_address; address;
       address = context_.router.select_owner(request_.fingerprint, failed_addresses)) {
    if (!context_.late_files.is_avoided(*address, request_.address, loop_.get_time()))
      return address;
    failed_addresses.push_back(*address);
  }
  return first_address;
}

// A node does not retry an idle-only read, so its failed path to the array causes no stall.
Task<NodeFetch::Round> NodeFetch::fetch_preload_from_successors(NetworkAddress owner_address,
                                                                Error error) {
  NodeRouter::Addresses addresses = {owner_address};
  for (int failure_count = 1; co_await may_repeat_preload(addresses.back(), error, failure_count);
       ++failure_count) {
    if (failure_count >= get_preload_attempt_count(error) ||
        std::ranges::count(late_addresses_, addresses.back()) > 0) {
      const auto address = context_.router.select_owner(request_.fingerprint, addresses);
      if (!address || addresses.size() == kMaxErrorNodeCount ||
          late_addresses_.size() >= kCandidateNodeCount) {
        break;
      }
      addresses.push_back(*address);
      failure_count = 0;
    }
    Result<FetchedBlock> result = co_await run_attempt(addresses.back());
    if (is_final(result)) co_return Round{.result = std::move(result)};
    error = result.error();
  }
  if (demand_.get_priority().is_idle_only()) co_return Round{};
  // A desktop that has joined meanwhile starts again at the owner, instead of reading the array.
  co_return Round{.result = make_error(ErrorCode::kUnavailable, "{}", error.message)};
}

// A sporadic error must not make the successor read a block that the owner will read too.
int NodeFetch::get_preload_attempt_count(const Error& error) const {
  if (!demand_.get_priority().is_idle_preload()) return 1;
  // A file that was open during an outage fails once more, and is then opened again.
  return error.code == ErrorCode::kUnavailable ? 2 : 4;
}

Task<bool> NodeFetch::may_repeat_preload(const NetworkAddress& address, const Error& error,
                                         int failure_count) {
  if (!demand_.get_priority().is_preload() || !peers_.is_healthy(address) ||
      error.code == ErrorCode::kTimeout) {
    co_return false;
  }
  // A node reports any error of an idle-only read, even that of an outage.
  const bool may_be_outage = demand_.get_priority().is_idle_preload()
                                 ? error.code != ErrorCode::kCorruption
                                 : error.code == ErrorCode::kUnavailable;
  if (!may_be_outage) co_return true;
  // The source may have paused for every node, and the successor would then read it again. The
  // timeout covers a second probe, which goes through another node if this host's path has failed.
  const StallReport report{address, request_, loop_.get_time()};
  LateFiles& files = context_.late_files;
  const auto is_failing = [&] {
    return files.is_failing(address, request_.address, loop_.get_time());
  };
  while (!is_failing() && !context_.array_monitor.find_success(report)) {
    if (has_waiter() || loop_.get_time() - report.time >= kFailoverTarget) co_return false;
    co_await sleep_for(loop_, kHealthCheckInterval);
  }
  // An error after a successful probe is the node's own. Probes bypass the array scheduler, so
  // every agent must not repeat them for every block.
  if (is_failing() || failure_count >= std::min(2, get_preload_attempt_count(error)))
    files.record_failed_read(address, request_.address, loop_.get_time());
  co_return true;
}

Task<Result<FetchedBlock>> NodeFetch::run_attempt(const NetworkAddress& address) {
  const TimePoint start_time = loop_.get_time();
  // Warm-up has the lowest priority, so its latency says nothing about a node.
  const bool is_warm_up = demand_.get_priority().is_preload();
  awaited_address_ = address;
  RequestMonitor monitor(loop_, peers_, context_.array_monitor, address, request_);
  if (has_waiter() && start_time < context_.overload_end_time)
    monitor.expect_overload(get_total_failover_duration());
  Result<FetchedBlock> result =
      co_await monitor_attempt(wait_for_source(address, monitor), address, monitor);
  // The request was promoted after the node had declined it. No suspension may separate this test
  // from the caller's.
  if (!is_final(result) && result.error().code == ErrorCode::kDeclined)
    result = co_await monitor_attempt(wait_for_source(address, monitor), address, monitor);
  awaited_address_.reset();
  if (!result && peers_.is_healthy(address) &&
      (result.error().code == ErrorCode::kTimeout ||
       (monitor.has_failed() && !monitor.has_reply()))) {
    context_.overload_end_time = loop_.get_time() + kFailoverTarget;
  }
  if (result && result->origin == BlockOrigin::kArray)
    context_.late_files.record_array_read(address, request_.address);
  // Reads of a disk or the array take longer on every node.
  if (result && !is_warm_up && result->origin == BlockOrigin::kNodeMemory) {
    context_.router.record_latency(request_.fingerprint, address,
                                   loop_.get_time() - start_time - result->array_queue_time);
  }
  co_return result;
}

Task<bool> NodeFetch::wait_for_late_node() {
  for (bool has_waited = false;; has_waited = true) {
    if (context_.router.has_healthy_node()) co_return has_waited;
    if (!context_.router.has_late_node() || get_total_failover_duration() + kHealthCheckInterval >
                                                kMaxFailoverDuration - kMinHeartbeatTimeout) {
      co_return false;
    }
    co_await sleep_for(loop_, kHealthCheckInterval);
    failover_duration_ += kHealthCheckInterval;
  }
}

Task<Result<FetchedBlock>> NodeFetch::fetch_from_further_nodes() {
  std::size_t timeout_count = 0;
  for (NodeRouter::Addresses addresses; addresses.size() < kMaxErrorNodeCount;) {
    const auto address = context_.router.select_owner(request_.fingerprint, addresses);
    if (!address) break;
    addresses.push_back(*address);
    if (addresses.size() < kCandidateNodeCount) continue;
    Result<FetchedBlock> result = co_await apply_timeout(
        loop_, peers_.fetch_block(*address, request_, demand_), kMaxFailoverDuration,
        make_error(ErrorCode::kTimeout, "the node did not reply"));
    if (result) co_return result;
    // A sector that hangs would leave a hung read on each further node.
    if (result.error().code == ErrorCode::kTimeout && peers_.is_healthy(*address) &&
        ++timeout_count == kCandidateNodeCount) {
      break;
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "no further node has delivered the block");
}

Task<Result<FetchedBlock>> NodeFetch::retry_nodes() {
  return run_hedged(loop_, {.attempt_count = 2}, [this](std::size_t index) {
    return index == 0 ? repeat_requests() : fetch_past_late_nodes();
  });
}

Task<Result<FetchedBlock>> NodeFetch::repeat_requests() {
  Backoff backoff(kMinFetchRetryDelay, kMaxFetchRetryDelay);
  for (;; late_addresses_.clear()) {
    NodeRouter::Addresses failed_addresses = late_addresses_;
    // Late nodes do not count, because a probe has shown that some path can read the block.
    while (failed_addresses.size() < kMaxErrorNodeCount + late_addresses_.size()) {
      // If this agent's read is late although its probe succeeds, a probe says nothing about the
      // whole block, and each further node would be left with a hung read.
      const bool may_move = !context_.array_monitor.is_readable_locally(request_.address);
      if (!may_move && !late_addresses_.empty()) {
        excluded_addresses_ = std::exchange(late_addresses_, {});
        failed_addresses.clear();
      }
      const auto address =
          may_move ? select_node(failed_addresses)
                   : context_.router.select_owner(request_.fingerprint, failed_addresses);
      if (!address) break;
      RequestMonitor monitor(loop_, peers_, context_.array_monitor, *address, request_);
      Task<Result<FetchedBlock>> attempt = peers_.fetch_block(*address, request_, demand_);
      if (may_move)
        attempt =
            monitor_attempt(std::move(attempt), *address, monitor, /*may_leave_slow_link=*/false);
      if (auto result = co_await std::move(attempt)) co_return result;
      failed_addresses.push_back(*address);
    }
    co_await sleep_for(loop_, backoff.take_next_delay(context_.runtime.random));
  }
}

// One such request per file is pending at a time. In a region that hangs for every reader, each
// would add a hung read, and a node reads no block of a file that has too many of those.
Task<Result<FetchedBlock>> NodeFetch::fetch_past_late_nodes() {
  const BlockAddress file_address{request_.address.digest, request_.address.file};
  for (;; co_await sleep_for(loop_, kMinFetchRetryDelay)) {
    if (excluded_addresses_.empty() || excluded_addresses_.size() >= kMaxErrorNodeCount) continue;
    AsyncMutex& mutex = context_.file_mutexes.try_emplace(file_address, loop_).first->second;
    const AsyncMutex::Lock lock = co_await mutex.acquire_lock();
    const auto address = select_node(excluded_addresses_);
    if (!address) continue;
    if (auto result = co_await peers_.fetch_block(*address, request_, demand_)) co_return result;
    if (peers_.is_healthy(*address)) excluded_addresses_.push_back(*address);
  }
}

Task<Result<FetchedBlock>> NodeFetch::poll_caches() {
  return run_hedged(loop_, {.attempt_count = kCandidateNodeCount},
                    std::bind_front(&NodeFetch::poll_cache, this));
}

Task<Result<FetchedBlock>> NodeFetch::wait_for_source(const NetworkAddress& address,
                                                      RequestMonitor& monitor) {
  for (Backoff backoff(kMinFetchRetryDelay, kFailoverTarget);;) {
    Result<FetchedBlock> result = co_await peers_.fetch_block(address, request_, demand_);
    if (result || result.error().code != ErrorCode::kUnavailable || !peers_.is_healthy(address) ||
        !has_waiter()) {
      co_return result;
    }
    monitor.record_refusal();
    co_await sleep_for(loop_, backoff.take_next_delay(context_.runtime.random));
    context_.failover_count.Increment();
  }
}

Task<Result<FetchedBlock>> NodeFetch::monitor_attempt(Task<Result<FetchedBlock>> attempt,
                                                      const NetworkAddress& address,
                                                      RequestMonitor& monitor,
                                                      bool may_leave_slow_link) {
  const auto has_faster_source = [=, this, &address] {
    if (!may_leave_slow_link) return false;
    // The successor's link may be slow as well.
    NodeRouter::Addresses addresses = {address};
    while (const auto successor = context_.router.select_owner(request_.fingerprint, addresses)) {
      if (!peers_.has_backlog(*successor)) return true;
      addresses.push_back(*successor);
      if (addresses.size() > kCandidateNodeCount) break;
    }
    return addresses.size() == 1 && get_total_failover_duration() >= kFailoverTarget;
  };
  const TimePoint start_time = loop_.get_time();
  return supervise_task(loop_, std::move(attempt), RequestMonitor::kCheckInterval,
                        RequestMonitor::kCheckInterval, [=, this, &monitor, &address]() -> Status {
                          if (!has_waiter() && !demand_.get_priority().is_preload()) return {};
                          LateFiles& files = context_.late_files;
                          const TimePoint now = loop_.get_time();
                          if (files.is_suspect(address, request_.address, now))
                            monitor.skip_grace_period();
                          Status status = has_waiter()
                                              ? monitor.check_request(get_total_failover_duration(),
                                                                      has_faster_source)
                                              : monitor.check_preload();
                          if (status || !monitor.has_array_delay()) return status;
                          files.record_late_read(address, request_.address, start_time, now);
                          if (std::ranges::count(late_addresses_, address) == 0)
                            late_addresses_.push_back(address);
                          return status;
                        });
}

Task<std::optional<FetchedBlock>> NodeFetch::fetch_from_caches(
    std::optional<NetworkAddress> end_address, NodeRouter::Addresses& asked_addresses) {
  if (end_address && context_.router.is_owner(request_.fingerprint, *end_address))
    co_return std::nullopt;
  NodeRouter::Addresses addresses;
  for (const NetworkAddress& address :
       context_.router.list_reachable_nodes(request_.fingerprint, kCandidateNodeCount)) {
    if (address == end_address) break;
    if (std::ranges::count(asked_addresses, address) > 0 ||
        peers_.get_health(address) == PeerHealth::kRetryable) {
      continue;
    }
    addresses.push_back(address);
    asked_addresses.push_back(address);
  }
  if (addresses.empty()) co_return std::nullopt;
  const TimePoint start_time = loop_.get_time();
  Result<FetchedBlock> result = co_await run_hedged(
      loop_, {.attempt_count = addresses.size(), .timeout = kMinHeartbeatTimeout},
      [&](std::size_t index) {
        return peers_.fetch_cached_block(addresses[index], request_.fingerprint);
      });
  if (result) co_return result.take_value();
  failover_duration_ += loop_.get_time() - start_time;
  co_return std::nullopt;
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
