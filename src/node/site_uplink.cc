#include "node/site_uplink.h"

#include <absl/cleanup/cleanup.h>

#include "node/transfer.h"
#include "profile/plan_protocol.h"

namespace bootcache {

SiteUplink::SiteUplink(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
                       BlockSource& array_source, std::string host_name)
    : runtime_(runtime),
      main_site_(runtime, peers, catalog, array, array_source, std::move(host_name)),
      scheduler_(runtime, std::bind_front(&SiteUplink::probe_link, this)) {
  if (main_site_.is_remote()) main_site_.get_cluster();  // This opens the channels.
}

Task<Result<FetchedBlock>> SiteUplink::fetch_block(BlockRequest request, Demand& demand) {
  return main_site_.is_remote() && !request.is_delegated ? fetch_over_link(request, demand)
                                                         : main_site_.fetch_block(request, demand);
}

Status SiteUplink::admit_request(const BlockRequest& request) {
  // Two nodes whose catalogs each have the other at the main site would wait for each other.
  if (request.crosses_link && main_site_.is_remote()) {
    return make_error(ErrorCode::kFailedPrecondition, "the node is not at the main site");
  }
  for (auto [entry, end] = idle_waiters_.equal_range(request.fingerprint); entry != end; ++entry) {
    idle_time_ = runtime_.loop.get_time() + kMinIdleDuration;
    entry->second->notify_all();
  }
  return {};
}

Task<Result<FetchedBlock>> SiteUplink::fetch_over_link(BlockRequest request, Demand& demand) {
  const TimePoint arrival_time = runtime_.loop.get_time();
  if (request.is_unrequested) co_await wait_for_idle_link(request.fingerprint, demand);
  LinkScheduler::Entry entry(scheduler_, demand);
  CO_TRY(co_await entry.wait_for_start());
  if (!request.is_unrequested) idle_time_ = runtime_.loop.get_time() + kMinIdleDuration;
  FetchedBlock fetched = CO_TRY(co_await main_site_.fetch_block(request, demand));
  if (fetched.origin == BlockOrigin::kArrayFallback) fetched.origin = BlockOrigin::kArray;
  // Agents must not take this node for a slow one because of the link.
  fetched.array_queue_time = runtime_.loop.get_time() - arrival_time;
  co_return fetched;
}

// Also returns once the block is requested.
Task<> SiteUplink::wait_for_idle_link(const Fingerprint& fingerprint, Demand& demand) {
  WaitQueue request(runtime_.loop);
  const auto entry = idle_waiters_.emplace(fingerprint, &request);
  const absl::Cleanup cleanup = [&] { idle_waiters_.erase(entry); };
  while (runtime_.loop.get_time() < idle_time_ && demand.get_priority().is_idle_preload()) {
    if (co_await request.wait_for_notification(idle_time_ - runtime_.loop.get_time())) break;
  }
}

Task<bool> SiteUplink::probe_link() {
  Fingerprint key;
  key.words.fill(runtime_.random());
  const Result<std::string> reply =
      co_await main_site_.get_cluster().call_owner(key, {.method = kCacheStateMethod});
  co_return reply.has_value();
}

void SiteUplink::forward_methods(MethodTable& methods) {
  methods[kSyncPlanMethod] =
      [this, method = std::move(methods.at(kSyncPlanMethod))](std::string argument) mutable {
        return main_site_.is_remote() ? sync_plan(method, std::move(argument))
                                      : method(std::move(argument));
      };
  MethodTable remote_methods;
  add_hint_method(remote_methods, [this](const std::vector<VersionBlockHint>& hints) {
    for (const auto& [digest, hint] : hints)
      main_site_.get_cluster().hint_blocks(digest, {&hint, 1});
    return Duration();
  });
  for (auto& [name, remote_method] : remote_methods) {
    methods[name] = [this, method = std::move(methods.at(name)),
                     forward = std::move(remote_method)](std::string argument) mutable {
      return (main_site_.is_remote() ? forward : method)(std::move(argument));
    };
  }
}

Task<Result<std::string>> SiteUplink::sync_plan(Method& local_method, std::string argument) {
  const auto digest = ByteReader(to_bytes(argument)).read_value<VersionDigest>();
  const MethodCall call{.method = kSyncPlanMethod, .argument = argument};
  if (auto reply = co_await main_site_.get_cluster().call_owner(digest, call)) co_return reply;
  co_return co_await local_method(std::move(argument));
}

}  // namespace bootcache
