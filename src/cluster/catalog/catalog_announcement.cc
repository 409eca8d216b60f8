#include "cluster/catalog/catalog_announcement.h"

#include <algorithm>

#include "cluster/catalog/catalog_peers.h"
#include "cluster/membership/lost_host_reports.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "repository/catalog/lost_history.h"

namespace bootcache {
namespace {

constexpr const char* kFollowCatalogMethod = "follow_catalog";
constexpr const char* kReadSupersededMethod = "read_superseded_catalogs";
constexpr std::size_t kMaxSourceCount = 3;
constexpr Duration kLocalCopyTimeout = 1s;
// Once a source is known, the time that another daemon still gets for its own mount.
constexpr Duration kOwnMountDelay = 250ms;
constexpr Duration kRelayedFollowTimeout = 3s;

struct FollowRequest {
  std::uint64_t sequence_number = 0;
  std::uint64_t checksum = 0;
  std::vector<std::string> sources;  // Addresses. Without any, the daemon reads its own mount.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FollowRequest, sequence_number, checksum, sources)

Task<Status> follow_catalog(EventLoop& loop, CatalogReader& catalog, FollowRequest request) {
  const CatalogPosition position{request.sequence_number, request.checksum};
  const CatalogLog& log = catalog.get_log();
  if (!log.contains_position(position)) {
    std::vector<Task<Status>> reads;
    if (request.sources.empty())
      reads.push_back(wait_for_own_read(catalog, catalog.request_recent_read(0s)));
    // A daemon that only the command's copy of the repository registers is no source.
    for (const DaemonAddress& daemon : list_daemons(catalog.get_catalog())) {
      if (catalog.get_peers() != nullptr &&
          std::ranges::count(request.sources, daemon.address.to_string()) > 0)
        reads.push_back(catalog.get_peers()->fetch_known_records(daemon.address));
    }
    co_await gather_results(loop, std::move(reads));
  }
  if (const Status status = log.check_position(position); !status) {
    const Status cause = catalog.get_repository_status();
    co_return Failure(
        Error{ErrorCode::kFailedPrecondition, (cause ? status : cause).error().message});
  }
  co_await catalog.wait_for_local_copy(kLocalCopyTimeout);
  co_return {};
}

Task<Status> request_follow(EventLoop& loop, Network& network, DaemonAddress daemon,
                            const CatalogLog& log, std::vector<std::string> sources,
                            Duration timeout) {
  const Catalog& catalog = log.get_catalog();
  co_return co_await call_json_method<void>(
      loop, network, daemon.address, kFollowCatalogMethod,
      FollowRequest{catalog.sequence_number, catalog.checksum, std::move(sources)}, timeout);
}

class Announcement {
 public:
  Announcement(Runtime runtime, Network& network, const CatalogLog& log, std::size_t daemon_count)
      : runtime_(runtime), network_(network), log_(log), pending_read_count_(daemon_count) {}

  Task<Status> inform_daemon(DaemonAddress daemon) {
    TaskScope scope;
    const Future<Status> own_read = start_task(runtime_.loop, scope, request_own_read(daemon));
    while (sources_.empty() && pending_read_count_ > 0) co_await results_.wait_for_notification();
    if (sources_.empty()) co_return co_await own_read;
    if (co_await own_read.wait_until_ready(kOwnMountDelay) && own_read.get_value()) co_return {};
    Status status = co_await request_fetch(daemon);
    // It may reach the daemons that have become sources meanwhile.
    if (!status && status.error().code == ErrorCode::kFailedPrecondition)
      status = co_await request_fetch(daemon);
    co_return status;
  }

 private:
  Task<Status> request_own_read(DaemonAddress daemon) {
    const Status status =
        co_await confirm_catalog(runtime_.loop, network_, daemon, log_, kRepositoryTimeout + 1s);
    if (status) sources_.insert(daemon.address.to_string());
    --pending_read_count_;
    results_.notify_all();
    co_return status;
  }

  Task<Status> request_fetch(DaemonAddress daemon) {
    std::vector<std::string> sources;
    std::ranges::sample(sources_, std::back_inserter(sources), kMaxSourceCount, runtime_.random);
    const Status status = co_await request_follow(runtime_.loop, network_, daemon, log_,
                                                  std::move(sources), kRelayedFollowTimeout);
    if (status) sources_.insert(daemon.address.to_string());
    co_return status;
  }

  Runtime runtime_;
  Network& network_;
  const CatalogLog& log_;
  std::size_t pending_read_count_;
  std::set<std::string> sources_;
  WaitQueue results_{runtime_.loop};
};

// Adds the results to `lost_catalogs` by checksum.
Task<> fetch_daemon_catalogs(EventLoop& loop, Network& network, NetworkAddress address,
                             const CatalogLog& log, LostCatalogs selection,
                             std::map<std::uint64_t, Catalog>& lost_catalogs) {
  const auto add_catalogs = [&](const Result<std::string>& reply) {
    for (const CatalogLog& found : split_logs(to_bytes(reply.value_or("")))) {
      const Catalog& catalog = found.get_catalog();
      if (catalog.cluster_id == log.get_catalog().cluster_id &&
          !log.contains_position(catalog.get_position()))
        lost_catalogs.try_emplace(catalog.checksum, catalog);
    }
  };
  std::vector<MethodCall> calls = {{.method = kReadSupersededMethod}};
  if (selection == LostCatalogs::kAll) calls.push_back(make_catalog_call({}, /*is_fresh=*/false));
  for (MethodCall& call : calls) {
    call.timeout = selection == LostCatalogs::kAll ? 10s : 2s;
    const Result<std::string> reply = co_await call_method(loop, network, address, call);
    if (!reply && is_outage(reply.error())) co_return;
    add_catalogs(reply);
  }
  if (selection == LostCatalogs::kSuperseded)
    add_catalogs(co_await fetch_reported_logs(loop, network, address));
}

}  // namespace

void add_announcement_methods(MethodTable& methods, EventLoop& loop, CatalogReader& catalog) {
  methods[kFollowCatalogMethod] = make_json_method<FollowRequest>(
      std::bind_front(follow_catalog, std::ref(loop), std::ref(catalog)));
  add_lost_host_methods(methods, loop, catalog);
  methods[kReadSupersededMethod] = [&catalog](const std::string& /*argument*/) {
    std::string bytes;
    for (const CatalogLog& log : catalog.get_superseded_logs()) {
      if (!covers_lost_catalog(catalog.get_newest_log().get_catalog(), log.get_catalog()))
        bytes += to_text(log.get_bytes());
    }
    return bytes;
  };
}

Task<Status> confirm_catalog(EventLoop& loop, Network& network, DaemonAddress daemon,
                             const CatalogLog& log, Duration timeout) {
  return request_follow(loop, network, std::move(daemon), log, {}, timeout);
}

Task<std::vector<Status>> announce_catalog(Runtime runtime, Network& network,
                                           std::vector<DaemonAddress> daemons,
                                           const CatalogLog& log) {
  Announcement announcement(runtime, network, log, daemons.size());
  std::vector<Task<Status>> tasks;
  tasks.reserve(daemons.size());
  for (const DaemonAddress& daemon : daemons) tasks.push_back(announcement.inform_daemon(daemon));
  co_return co_await gather_results(runtime.loop, std::move(tasks));
}

Task<std::vector<Catalog>> fetch_lost_catalogs(EventLoop& loop, Network& network,
                                               const CatalogLog& log, LostCatalogs selection) {
  std::map<std::uint64_t, Catalog> lost_catalogs;
  std::set<NetworkAddress> known_addresses;
  std::vector<NetworkAddress> addresses;
  const auto add_addresses = [&](const Catalog& catalog) {
    for (const DaemonAddress& daemon : list_daemons(catalog)) {
      if (known_addresses.insert(daemon.address).second) addresses.push_back(daemon.address);
    }
  };
  add_addresses(log.get_catalog());
  while (!addresses.empty()) {
    co_await run_concurrently(loop, addresses.size(), SIZE_MAX, [&](std::size_t index) {
      return fetch_daemon_catalogs(loop, network, addresses[index], log, selection, lost_catalogs);
    });
    addresses.clear();
    for (const auto& [checksum, catalog] : lost_catalogs) add_addresses(catalog);
  }
  std::vector<Catalog> catalogs;
  catalogs.reserve(lost_catalogs.size());
  for (auto& [checksum, catalog] : lost_catalogs) catalogs.push_back(std::move(catalog));
  co_return catalogs;
}

}  // namespace bootcache
