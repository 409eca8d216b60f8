#include "node/peer_tier.h"

#include "cluster/rpc/failover_timing.h"
#include "common/async/async.h"
#include "common/async/hedge.h"

namespace bootcache {
namespace {

constexpr Duration kOwnerPollInterval = 500ms;

}  // namespace

PeerTier::PeerTier(Runtime runtime, Membership& membership, PeerClient& peers,
                   BlockSource& array_source,
                   Function<void(const BlockRequest&, const Priority&)> on_array_read)
    : loop_(runtime.loop),
      membership_(membership),
      peers_(peers),
      array_source_(array_source),
      on_array_read_(std::move(on_array_read)),
      reread_counter_(runtime.metrics),
      lookups_(runtime.metrics.add_counter("bootcache_previous_owner_lookups_total",
                                           "Misses for which previous owners were asked.")),
      hits_(runtime.metrics.add_counter("bootcache_previous_owner_hits_total",
                                        "Misses that a previous owner served.")) {}

Task<Result<FetchedBlock>> PeerTier::fetch_block(BlockRequest request, Demand& demand) {
  if (request.is_relayed) co_return co_await fetch_from_owner(request, demand);
  if (request.is_delegated) co_return co_await read_from_array(request, demand);
  if (const auto owners = membership_.find_previous_owners(request.fingerprint); !owners.empty()) {
    lookups_.Increment();
    if (auto fetched = co_await fetch_from_any(owners, request.fingerprint, demand)) {
      hits_.Increment();
      membership_.renew_joining();
      co_return fetched;
    }
  }
  const ClusterNode* owner = membership_.get_ownership().find_owner(request.fingerprint);
  if (owner != nullptr && *owner == membership_.get_local_node())
    co_return co_await read_from_array(request, demand);
  // The owner can return while this read waits in the queue or for the end of an outage.
  co_return co_await run_hedged(
      loop_, {.attempt_count = 3, .delay = kOwnerPollInterval, .is_first_error_final = true},
      [&](std::size_t index) {
        return index == 0 ? read_from_array(request, demand)
                          : poll_preceding_node(request.fingerprint, index - 1);
      });
}

Task<Result<FetchedBlock>> PeerTier::poll_preceding_node(const Fingerprint& fingerprint,
                                                         std::size_t rank) {
  while (true) {
    const std::vector<NetworkAddress> ranking = membership_.get_ownership().rank_nodes(
        fingerprint, rank + 1, [](const ClusterNode&) { return true; });
    if (ranking.size() > rank &&
        std::ranges::count(ranking, membership_.get_local_node().address) == 0 &&
        peers_.get_health(ranking.back()) != PeerHealth::kRetryable) {
      if (auto fetched = co_await peers_.fetch_cached_block(ranking.back(), fingerprint))
        co_return fetched;
    }
    co_await sleep_for(loop_, kOwnerPollInterval);
  }
}

Task<Result<FetchedBlock>> PeerTier::read_from_array(const BlockRequest& request, Demand& demand) {
  FetchedBlock fetched = CO_TRY(co_await array_source_.fetch_block(request, demand));
  reread_counter_.record_read(request.fingerprint);
  on_array_read_(request, demand.get_priority());
  co_return fetched;
}

Task<Result<FetchedBlock>> PeerTier::fetch_from_owner(BlockRequest request, Demand& demand) {
  const Ownership& ownership = membership_.get_ownership();
  const ClusterNode& local_node = membership_.get_local_node();
  const ClusterNode* owner = ownership.find_owner(request.fingerprint);
  // Requests move only up the ranking, so nodes with different catalogs cannot form a cycle.
  if (std::ranges::count(ownership.get_nodes(), local_node) == 0 || *owner == local_node)
    co_return make_error(ErrorCode::kNotFound, "no other node ranks higher for the block");
  request.is_relayed = false;
  co_return co_await peers_.fetch_block(owner->address, request, demand);
}

// It waits only for array reads, and never for another lookup, so nodes cannot wait for each other.
Task<Result<FetchedBlock>> PeerTier::fetch_from_previous_owner(NetworkAddress address,
                                                               Fingerprint fingerprint,
                                                               std::size_t& progress_count) {
  for (Duration delay = 2ms;; delay = std::min(2 * delay, kSuspectOwnerTimeout / 2)) {
    Result<FetchedBlock> result = co_await peers_.fetch_cached_block(address, fingerprint);
    if (result || result.error().code != ErrorCode::kAlreadyExists) co_return result;
    ++progress_count;
    co_await sleep_for(loop_, delay);
  }
}

Task<Result<FetchedBlock>> PeerTier::fetch_from_any(const std::vector<PreviousOwner>& owners,
                                                    const Fingerprint& fingerprint,
                                                    const Demand& demand) {
  std::size_t progress_count = 0;
  auto lookup = run_hedged(loop_, {.attempt_count = owners.size()}, [&](std::size_t index) {
    return fetch_from_previous_owner(owners[index].address, fingerprint, progress_count);
  });
  const Duration timeout = owners.front().is_suspect ? kSuspectOwnerTimeout : kPreviousOwnerTimeout;
  co_return co_await supervise_task(loop_, std::move(lookup), timeout, timeout, [&]() -> Status {
    if (std::exchange(progress_count, 0) > 0) return {};
    // While no desktop waits for the block, only heartbeats limit the lookup.
    if (!demand.get_priority().is_awaited()) return {};
    return make_error(ErrorCode::kTimeout, "no previous owner has answered");
  });
}

}  // namespace bootcache
