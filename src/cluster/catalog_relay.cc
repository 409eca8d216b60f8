#include "cluster/catalog_relay.h"

#include <algorithm>

#include "common/async/async.h"

namespace bootcache {
namespace {

// Whatever the cluster's size, one read calls at most this many peers.
constexpr std::size_t kMaxPeerCount = 8;
// The next peer is called when a call fails, or has been unanswered for this long.
constexpr Duration kHedgeDelay = 250ms;
constexpr Duration kPeerCallTimeout = kRepositoryTimeout + 1s;
// Changing the peer keeps two hosts with the same stale repository from confirming each other.
constexpr Duration kPreferenceDuration = 1min;

// The argument, which identifies the bytes of the catalog that the caller has.
struct CatalogPrefix {
  std::uint64_t length = 0;
  std::uint64_t checksum = 0;
};

Task<Result<std::string>> relay_catalog(EventLoop& loop, CatalogReader& catalog,
                                        std::string argument) {
  ByteReader reader(to_bytes(argument));
  const auto prefix = reader.read_value<CatalogPrefix>();
  if (reader.is_truncated())
    co_return make_error(ErrorCode::kInvalidArgument, "truncated {} message", kReadCatalogMethod);
  if (const Status status = catalog.get_repository_status();
      !status && status.error().code == ErrorCode::kTimeout) {
    co_return Failure(status.error());
  }
  CO_TRY(co_await apply_timeout(
      loop, catalog.refresh_from_repository(), kRepositoryTimeout,
      make_error(ErrorCode::kTimeout, "the repository did not answer in {} s",
                 kRepositoryTimeout / 1s)));
  const ByteSpan bytes = catalog.get_log().get_bytes();
  if (bytes.size() < prefix.length ||
      compute_checksum(bytes.first(prefix.length)) != prefix.checksum) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the catalog of length={} does not extend the caller's of length={}",
                         bytes.size(), prefix.length);
  }
  co_return std::string(to_text(bytes.subspan(prefix.length)));
}

class HedgingCatalogPeers final : public CatalogPeers {
 public:
  HedgingCatalogPeers(Runtime runtime, Network& network, std::string host_name)
      : runtime_(runtime), network_(network), host_name_(std::move(host_name)) {}

  Task<Result<Bytes>> fetch_new_frames(const CatalogLog& log) override {
    const CatalogPrefix prefix{log.get_bytes().size(), compute_checksum(log.get_bytes())};
    const MethodCall call{.method = kReadCatalogMethod,
                          .argument = std::string(to_text(view_object_bytes(prefix))),
                          .timeout = kPeerCallTimeout};
    const std::vector<NetworkAddress> addresses = select_peers(log.get_catalog());
    Result<std::string> frames = make_error(ErrorCode::kUnavailable, "no other host is registered");
    std::size_t pending_call_count = 0;
    WaitQueue replies(runtime_.loop);
    TaskScope calls;
    for (const NetworkAddress& address : addresses) {
      ++pending_call_count;
      calls.spawn_task(call_method(runtime_.loop, network_, address, call),
                       [&](Result<std::string> reply) {
                         --pending_call_count;
                         replies.notify_all();
                         if (frames) return;
                         frames = std::move(reply);
                         if (frames) prefer_peer(address);
                       });
      if (pending_call_count > 0) co_await replies.wait_for_notification(kHedgeDelay);
      if (frames) break;
    }
    while (!frames && pending_call_count > 0) co_await replies.wait_for_notification();
    if (!frames) co_return Failure(frames.error());
    const ByteSpan bytes = to_bytes(*frames);
    co_return Bytes(bytes.begin(), bytes.end());
  }

 private:
  // Returns the peer that answered last, and random ones, which spreads the load. This host's other
  // daemon is excluded, because it has the same mount.
  std::vector<NetworkAddress> select_peers(const Catalog& catalog) {
    std::vector<const NetworkAddress*> candidates;
    for (const auto& [name, host] : catalog.hosts) {
      if (name == host_name_) continue;
      for (const auto* address : {&host.node_address, &host.agent_address}) {
        if (*address && *address != preferred_address_) candidates.push_back(&address->value());
      }
    }
    std::ranges::shuffle(candidates, runtime_.random);
    candidates.resize(std::min(candidates.size(), kMaxPeerCount - 1));
    std::vector<NetworkAddress> addresses;
    addresses.reserve(kMaxPeerCount);
    for (const NetworkAddress* address : candidates) addresses.push_back(*address);
    if (preferred_address_) {
      const bool has_expired = runtime_.loop.get_time() >= preference_deadline_;
      addresses.insert(addresses.begin() + (has_expired && !addresses.empty() ? 1 : 0),
                       *preferred_address_);
    }
    return addresses;
  }

  void prefer_peer(const NetworkAddress& address) {
    const TimePoint now = runtime_.loop.get_time();
    if (std::exchange(preferred_address_, address) != address || now >= preference_deadline_)
      preference_deadline_ = now + kPreferenceDuration;
  }

  Runtime runtime_;
  Network& network_;
  std::string host_name_;
  std::optional<NetworkAddress> preferred_address_;
  TimePoint preference_deadline_;
};

}  // namespace

void add_catalog_method(MethodTable& methods, EventLoop& loop, CatalogReader& catalog) {
  methods[kReadCatalogMethod] = [&loop, &catalog](std::string argument) {
    return relay_catalog(loop, catalog, std::move(argument));
  };
}

Task<Result<std::unique_ptr<CatalogReader>>> open_daemon_catalog(DaemonEnvironment environment,
                                                                 std::string host_name) {
  return open_catalog_reader(environment.runtime, environment.array, environment.storage,
                             std::make_unique<HedgingCatalogPeers>(
                                 environment.runtime, environment.network, std::move(host_name)));
}

}  // namespace bootcache
