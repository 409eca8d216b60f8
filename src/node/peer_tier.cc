#include "node/peer_tier.h"

#include "common/async/future.h"

namespace bootcache {
namespace {

// The requester may already have spent its own timeout on the same node, and a read should take at
// most a second. While no desktop waits for the block, only heartbeats limit the lookup.
constexpr Duration kLookupTimeout = 120ms;
constexpr Duration kSuspectLookupTimeout = 50ms;

}  // namespace

PeerTier::PeerTier(Runtime runtime, Membership& membership, PeerClient& peers,
                   BlockSource& array_source, Function<void(const Fingerprint&)> on_array_read)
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
  if (const auto owners = membership_.find_previous_owners(request.fingerprint); !owners.empty()) {
    lookups_.Increment();
    if (std::optional<FetchedBlock> fetched =
            co_await fetch_from_any(owners, request.fingerprint, demand)) {
      hits_.Increment();
      membership_.renew_joining();
      co_return std::move(*fetched);
    }
  }
  FetchedBlock fetched = CO_TRY(co_await array_source_.fetch_block(request, demand));
  reread_counter_.record_read(request.fingerprint);
  on_array_read_(request.fingerprint);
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

Task<std::optional<FetchedBlock>> PeerTier::fetch_from_any(const std::vector<PreviousOwner>& owners,
                                                           Fingerprint fingerprint,
                                                           const Demand& demand) {
  const Future<std::optional<FetchedBlock>> result(loop_);
  std::size_t reply_count = 0;
  const auto handle_reply = [&](Result<FetchedBlock> reply) {
    if (result.is_ready()) return;
    if (reply) {
      result.set_value(reply.take_value());
    } else if (++reply_count == owners.size()) {
      result.set_value(std::nullopt);
    }
  };
  TaskScope requests;
  for (const PreviousOwner& owner : owners) {
    requests.spawn_task(peers_.fetch_cached_block(owner.address, fingerprint), handle_reply);
  }
  const Duration timeout = owners.front().is_suspect ? kSuspectLookupTimeout : kLookupTimeout;
  while (!co_await result.wait_until_ready(timeout)) {
    if (!is_background(demand.get_priority().urgency)) co_return std::nullopt;
  }
  co_return std::move(result.get_value());
}

}  // namespace bootcache
