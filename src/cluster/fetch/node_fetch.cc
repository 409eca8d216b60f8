#include "cluster/fetch/node_fetch.h"

#include "cluster/rpc/failover_timing.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/async/hedge.h"
#include "common/log.h"

namespace bootcache {
namespace {

// In the first and last round: the owner, another node and this process. The owner itself asks
// further nodes, so the load of a damaged block does not grow with the number of agents.
constexpr int kMaxErrorCount = 3;
// After this many nodes that were slow to fail, the read has no time for another.
constexpr int kMaxSlowFailureCount = 2;

// A read leaves a slow link after this long, which leaves the time for its further blocks.
constexpr Duration kTransferDeadline = kReplyDeadline + 200ms;
// The time that a node gets to answer, even after that deadline.
constexpr Duration kMinTransferDuration = 500ms;
// A read can need three map blocks and its data block after kReplyDeadline.
constexpr Duration kOverloadReplyTimeout = 200ms;
static_assert(kReplyDeadline + 4 * kOverloadReplyTimeout < kMaxFailoverDuration);
// A fetch without a desktop fails once its block has hung for this long on several readers.
constexpr Duration kBackgroundHangTimeout = 15s;

}  // namespace

NodeFetch::NodeFetch(Context& context, const BlockRequest& request, Demand& demand)
    : context_(context),
      request_(request),
      demand_(demand),
      fetch_(context.readers, request, demand,
             [this](const BlockRequest& request) { return fetch_from_array(request); }) {}

// Errors are retried for retry_timeout, and an unavailable source without limit.
Task<Result<FetchedBlock>> NodeFetch::fetch_block() {
  RecentFailures& damaged_blocks = context_.damaged_blocks;
  const bool is_damaged =
      damaged_blocks.find_failure_time(request_.address, start_time_).has_value();
  Duration remaining_duration = is_damaged ? 0s : context_.retry_timeout;
  Backoff backoff(kMinFetchRetryDelay, kMaxFetchRetryDelay);
  for (bool is_full_round = true;;) {
    co_await run_round(is_full_round ? kMaxErrorCount : 1);
    const Priority& priority = demand_.get_priority();
    if (fetch_.result && (*fetch_.result || priority.is_speculative())) {
      if (*fetch_.result) {
        damaged_blocks.erase_failure(request_.address);
        (*fetch_.result)->failover_duration = fetch_.get_failover_duration();
      }
      co_return std::move(*fetch_.result);
    }
    // A desktop has joined after the node had declined the request.
    if (std::exchange(fetch_.result, {})) continue;
    const Error error = fetch_.get_error();
    if (priority.is_speculative()) co_return make_error(ErrorCode::kDeclined, "{}", error.message);
    if (!has_waiter()) co_return Failure(error);
    if (remaining_duration <= 0s && !is_outage(error)) {
      damaged_blocks.record_failure(request_.address, loop_.get_time());
      co_return Failure(error);
    }
    const Duration delay = backoff.take_next_delay(context_.runtime.random);
    remaining_duration = is_outage(error) ? context_.retry_timeout : remaining_duration - delay;
    is_full_round = remaining_duration <= 0s || is_outage(error);
    co_await wait_for_result(loop_.get_time() + delay);
  }
}

Task<> NodeFetch::wait_for_result(TimePoint end_time) {
  for (; !fetch_.result && loop_.get_time() < end_time; update_fetch())
    co_await fetch_.wait_for_event();
}

Task<> NodeFetch::ask_relay(NodeRouter::RelayRoute route, NodeRouter::Addresses& left_addresses) {
  if (demand_.get_priority().is_preload() || fetch_.get_wait_duration() >= kMinHeartbeatTimeout)
    co_return;
  const NetworkAddress& owner = route.owner_address;
  if (co_await ask_node(owner, /*max_error_count=*/1, route.relay_address) == Outcome::kSlow)
    left_addresses.push_back(owner);
}

bool NodeFetch::needs_cache_search(const std::optional<NetworkAddress>& address) const {
  return !address || !router_.is_owner(request_.fingerprint, *address) ||
         fetch_.has_failed(address);
}

Task<> NodeFetch::search_successors(NetworkAddress owner_address) {
  if (fetch_.result) co_return;
  co_await search_caches(/*end_address=*/std::nullopt, NodeRouter::Addresses(1, owner_address));
  if (fetch_.result) fetch_.record_lookup_hit(owner_address);
}

Task<> NodeFetch::run_round(int max_error_count) {
  const Priority& priority = demand_.get_priority();
  NodeRouter::Addresses left_addresses;
  if (const auto route = router_.select_relay(request_.fingerprint))
    co_await ask_relay(*route, left_addresses);
  if (const auto owner = router_.select_owner(request_.fingerprint, left_addresses);
      owner && fetch_.has_recent_lookup_hit(owner)) {
    co_await search_successors(*owner);
  }
  for (int slow_failure_count = 0; !fetch_.result;) {
    auto address = router_.select_owner(request_.fingerprint, left_addresses);
    if (slow_failure_count >= kMaxSlowFailureCount) {
      address.reset();
    } else if (needs_cache_search(address)) {
      co_await search_caches(address, left_addresses);
    }
    if (fetch_.result) break;
    if (!address) {
      if (!may_read_array() || co_await ask_array()) break;
      left_addresses.clear();
      slow_failure_count = 0;
      continue;
    }
    const TimePoint start_time = loop_.get_time();
    const Outcome outcome = co_await ask_node(*address, max_error_count);
    if (fetch_.result) break;
    const Duration duration = loop_.get_time() - start_time;
    context_.failover_count.Increment();
    log_debug("block_failover", "{} waiter_count={} node={} seconds={:.3f} error=\"{}\"",
              request_.address.to_string(), priority.waiter_count, address->to_string(),
              to_seconds(duration), fetch_.get_error().message);
    if (outcome == Outcome::kError || priority.is_idle_only()) break;
    // In an overload, the successor would only add a handshake.
    slow_failure_count += outcome == Outcome::kOverloaded
                              ? kMaxSlowFailureCount
                              : static_cast<int>(duration >= kMinTransferDuration &&
                                                 fetch_.get_wait_duration() >= kTransferDeadline);
    leave_node(*address, outcome, left_addresses);
  }
}

void NodeFetch::leave_node(const NetworkAddress& address, Outcome outcome,
                           NodeRouter::Addresses& left_addresses) {
  left_addresses.push_back(address);
  if (outcome == Outcome::kOverloaded) {
    context_.overload_end_time = loop_.get_time() + kFailoverTarget;
  } else if (outcome == Outcome::kSlow) {
    while (const auto successor = router_.select_owner(request_.fingerprint, left_addresses)) {
      if (!peers_.has_backlog(*successor)) break;
      left_addresses.push_back(*successor);
    }
  } else if (left_addresses.size() == 2) {
    peers_.probe_members();  // Many nodes may be down. This finds them in parallel.
  }
}

Task<NodeFetch::Outcome> NodeFetch::ask_node(NetworkAddress address, int max_error_count,
                                             std::optional<NetworkAddress> relay_address) {
  const Duration earlier_wait_duration = fetch_.get_wait_duration();
  const TimePoint start_time = loop_.get_time();
  awaited_address_ = address;
  fetch_.may_read_locally = may_read_array();
  fetch_.start_round(address, max_error_count);
  if (relay_address) {
    fetch_.start_attempt(address, fetch_through_relay(*relay_address, address));
  } else if (const auto replacement = fetch_.find_replacement(address)) {
    fetch_.start_attempt(*replacement);
  } else {
    fetch_.start_attempt(address, fetch_from_node(address));
  }
  for (; !fetch_.result; update_fetch()) {
    if (const auto outcome = check_node(address, earlier_wait_duration)) co_return *outcome;
    if (!fetch_.update_attempts()) break;
    co_await fetch_.wait_for_event();
  }
  // Reads of a disk or the array take longer on every node, and preloads have the lowest priority.
  if (const auto& result = fetch_.result;
      result && *result && !relay_address && !is_polling_caches_ &&
      (*result)->origin == BlockOrigin::kNodeMemory && !demand_.get_priority().is_preload()) {
    router_.record_latency(request_.fingerprint, address,
                           loop_.get_time() - start_time - (*result)->array_queue_time);
  }
  co_return Outcome::kError;
}

std::optional<NodeFetch::Outcome> NodeFetch::check_node(const NetworkAddress& address,
                                                        Duration earlier_wait_duration) {
  const BlockFetch::Attempt* attempt = fetch_.find_attempt(address);
  if (attempt == nullptr || !attempt->is_pending()) {
    if (attempt != nullptr && attempt->error && attempt->error->code == ErrorCode::kTimeout)
      return Outcome::kOverloaded;
    if (!peers_.is_healthy(address)) return Outcome::kLost;
    // Nothing shows that another reader can reach the source.
    if (attempt != nullptr && attempt->error && is_outage(*attempt->error) && !has_waiter())
      return Outcome::kError;
    return std::nullopt;
  }
  if (!has_waiter()) {
    if (fetch_.get_hang_duration() >= kBackgroundHangTimeout) return Outcome::kError;
    return std::nullopt;
  }
  if (attempt->start_time < context_.overload_end_time && !attempt->has_reply &&
      earlier_wait_duration >= kMaxHeartbeatTimeout &&
      attempt->transfer_duration >= kOverloadReplyTimeout) {
    return Outcome::kOverloaded;
  }
  if (attempt->transfer_duration <
      std::max(kTransferDeadline - earlier_wait_duration, kMinTransferDuration)) {
    return std::nullopt;
  }
  // If the next nodes have backlogs too, the slow link is probably that of this host.
  NodeRouter::Addresses addresses = {address};
  while (const auto successor = router_.select_owner(request_.fingerprint, addresses)) {
    if (!peers_.has_backlog(*successor)) return Outcome::kSlow;
    addresses.push_back(*successor);
    if (addresses.size() > kCandidateNodeCount) break;
  }
  if (addresses.size() == 1 && earlier_wait_duration >= kFailoverTarget) return Outcome::kSlow;
  return std::nullopt;
}

Task<bool> NodeFetch::ask_array() {
  awaited_address_.reset();
  fetch_.start_round(Reader(), /*max_error_count=*/1);
  const bool had_healthy_node = router_.has_healthy_node();
  while (!had_healthy_node && router_.has_late_node() &&
         fetch_.get_wait_duration() < kMaxFailoverDuration - kFailoverTarget) {
    co_await fetch_.wait_for_event();
    update_fetch();
    if (fetch_.result || router_.has_healthy_node()) co_return false;
  }
  const bool is_past_deadline = fetch_.get_wait_duration() >= kTransferDeadline;
  const TimePoint retry_time =
      loop_.get_time() + (is_past_deadline ? kMinFetchRetryDelay : kFailoverTarget);
  for (const auto& attempt = fetch_.start_attempt(Reader()); attempt.is_pending() && !fetch_.result;
       update_fetch()) {
    // The agent's array queue can outlast the nodes' outage by many seconds.
    if (!had_healthy_node && router_.has_healthy_node() && !std::exchange(has_left_array_, true)) {
      // A remote owner must keep the result of a read that it may have issued.
      if (!request_.crosses_link) fetch_.cancel_attempt(Reader());
      co_return false;
    }
    // This host's path to the array may never deliver the block.
    if (has_waiter() && loop_.get_time() >= retry_time) co_return false;
    co_await fetch_.wait_for_event();
  }
  co_return true;
}

void NodeFetch::update_fetch() {
  fetch_.update_clock();
  fetch_.may_read_locally = may_read_array();
  // Another host's fetch can bring the block into a node's cache while this one waits.
  if (!fetch_.result && has_waiter() && loop_.get_time() - start_time_ >= kFailoverTarget &&
      !std::exchange(is_polling_caches_, true)) {
    for (std::size_t rank = 0; rank < kCandidateNodeCount; ++rank)
      fetch_.add_lookup(poll_cache(rank));
  }
}

bool NodeFetch::may_read_array() const {
  const Priority& priority = demand_.get_priority();
  if (priority.is_preload()) return router_.update_ownership().get_nodes().empty();
  return !priority.is_idle_only();
}

NodeFetch::Read NodeFetch::fetch_through_relay(const NetworkAddress& relay_address,
                                               const NetworkAddress& owner_address) {
  context_.relayed_count.Increment();
  BlockRequest request = fetch_.make_request();
  request.is_relayed = true;
  // The owner gets heartbeats as it would for a direct request, so its failure is found as early.
  const auto check_owner = [this, owner_address]() -> Status {
    if (!peers_.is_healthy(owner_address))
      return make_error(ErrorCode::kUnavailable, "the block's owner has failed");
    peers_.probe_node(owner_address);
    return {};
  };
  return supervise_task(loop_, peers_.fetch_block(relay_address, request, demand_),
                        kDemandHeartbeatInterval, kDemandHeartbeatInterval, check_owner);
}

NodeFetch::Read NodeFetch::fetch_from_node(NetworkAddress address) {
  Backoff backoff(kMinFetchRetryDelay, kFailoverTarget);
  for (bool is_repeated = false;; is_repeated = true) {
    Result<FetchedBlock> result =
        co_await peers_.fetch_block(address, fetch_.make_request(), demand_);
    if (result || result.error().code != ErrorCode::kUnavailable || !peers_.is_healthy(address) ||
        !has_waiter()) {
      co_return result;
    }
    // The first error may be that of a timeout, after which the node has answered.
    if (!is_repeated) continue;
    fetch_.find_attempt(address)->refusal_time = loop_.get_time();
    context_.failover_count.Increment();
    co_await sleep_for(loop_, backoff.take_next_delay(context_.runtime.random));
  }
}

NodeFetch::Read NodeFetch::fetch_from_array(BlockRequest request) {
  NeighborLookup* const neighbors = context_.neighbors;
  auto fallback = neighbors != nullptr
                      ? std::make_unique<NeighborLookup::Fallback>(*neighbors, request_)
                      : nullptr;
  if (fallback && !router_.update_ownership().get_nodes().empty() &&
      (loop_.get_time() >= context_.overload_end_time || !router_.has_healthy_node())) {
    const bool needs_grace_period = request.wait_duration < kMaxHeartbeatTimeout;
    if (auto block =
            co_await fallback->fetch_from_neighbors(context_.readers.table, needs_grace_period))
      co_return FetchedBlock{block.take_value(), BlockOrigin::kArrayFallback};
  }
  log_debug("array_fallback", "{}", request.address.to_string());
  const TimePoint read_time = loop_.get_time();
  FetchedBlock fetched = CO_TRY(co_await context_.fallback_source.fetch_block(request, demand_));
  if (neighbors != nullptr) neighbors->record_array_read(loop_.get_time() - read_time);
  finished_fallback_ = std::move(fallback);
  context_.fallback_count.Increment();
  fetched.origin = BlockOrigin::kArrayFallback;
  co_return fetched;
}

Task<> NodeFetch::search_caches(std::optional<NetworkAddress> end_address,
                                const NodeRouter::Addresses& left_addresses) {
  NodeRouter::Addresses addresses;
  for (const NetworkAddress& address :
       router_.list_reachable_nodes(request_.fingerprint, kCandidateNodeCount)) {
    if (std::ranges::count(left_addresses, address) == 0 &&
        peers_.get_health(address) != PeerHealth::kRetryable &&
        (address != end_address || fetch_.has_failed(address))) {
      addresses.push_back(address);
    }
    if (address == end_address) break;
  }
  if (addresses.empty() || is_polling_caches_) co_return;
  Result<FetchedBlock> result = co_await run_hedged(
      loop_, {.attempt_count = addresses.size(), .timeout = kMinTransferDuration},
      [&](std::size_t index) {
        return peers_.fetch_cached_block(addresses[index], request_.fingerprint);
      });
  if (result) fetch_.result = std::move(result);
  fetch_.update_clock();
}

NodeFetch::Read NodeFetch::poll_cache(std::size_t rank) {
  // The awaited node is polled later, because its reply may merely be in a send queue.
  const TimePoint awaited_node_time = loop_.get_time() + kMaxHeartbeatTimeout - kFailoverTarget;
  while (true) {
    const auto address = router_.find_reachable_node(request_.fingerprint, rank);
    if (address && (address != awaited_address_ || loop_.get_time() >= awaited_node_time)) {
      auto result = co_await peers_.fetch_cached_block(*address, request_.fingerprint);
      if (result) co_return result;
    }
    co_await sleep_for(loop_, kMinFetchRetryDelay);
  }
}

}  // namespace bootcache
