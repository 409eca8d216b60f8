#include "node/peer_tier.h"

#include "common/future.h"

namespace bootcache {
namespace {

constexpr Duration kLookupTimeout = 400ms;
// The requester may already have spent its own timeout on that node.
constexpr Duration kSuspectLookupTimeout = 50ms;

}  // namespace

PeerTier::PeerTier(Runtime runtime, Membership& membership, PeerClient& peers,
                   BlockSource& array_source, Function<void(const Fingerprint&)> on_array_read)
    : loop_(runtime.loop),
      membership_(membership),
      peers_(peers),
      array_source_(array_source), on_array_read_(std::move(on_array_read)),
      reread_counter_(runtime.metrics),
      lookups_(runtime.metrics.add_counter("bootcache_previous_owner_lookups_total",
                                           "Cache-only requests to a block's previous owner.")),
      hits_(runtime.metrics.add_counter("bootcache_previous_owner_hits_total",
                                        "Misses that a previous owner served.")) {}

Task<Result<FetchedBlock>> PeerTier::fetch_block(BlockRequest request, Demand& demand) {
  for (const PreviousOwner& owner : membership_.find_previous_owners(request.fingerprint)) {
    lookups_.Increment();
    if (std::optional<FetchedBlock> fetched = co_await fetch_from_peer(owner, request.fingerprint)) {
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

Task<std::optional<FetchedBlock>> PeerTier::fetch_from_peer(PreviousOwner owner,
                                                            Fingerprint fingerprint) {
  const Future<Result<FetchedBlock>> result(loop_);
  TaskScope request;
  request.spawn_task(peers_.fetch_cached_block(owner.address, fingerprint),
                     [result](Result<FetchedBlock> reply) { result.set_value(std::move(reply)); });
  co_await result.wait_until_ready(owner.is_suspect ? kSuspectLookupTimeout : kLookupTimeout);
  if (!result.is_ready() || !result.get_value()) co_return std::nullopt;
  co_return result.get_value().take_value();
}

}  // namespace bootcache
