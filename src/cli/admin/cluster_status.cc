#include "cli/admin/cluster_status.h"

#include <algorithm>

#include "cluster/catalog/catalog_announcement.h"
#include "common/json.h"

namespace bootcache {
namespace {

Result<DaemonStatus> check_identity(Result<DaemonStatus> status, const DaemonAddress& daemon,
                                    const std::string& cluster_id) {
  if (!status || (status->name == daemon.name && status->role == to_string(daemon.role) &&
                  status->cluster_id == cluster_id)) {
    return status;
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} {} of cluster {} answered at this address; correct it with 'bootcache host add'",
      status->role, status->name, status->cluster_id);
}

// If all daemons have stale mounts, only the command's own catalog reveals that.
Task<> check_catalog_position(CommandContext& context, const CatalogLog& log, Duration timeout,
                              DaemonReport& report) {
  Result<DaemonStatus>& status = report.status;
  if (!report.check_health() || status->catalog_checksum == log.get_catalog().checksum) co_return;
  Network& network = context.get_local_network();
  const Status position =
      co_await confirm_catalog(context.get_loop(), network, report.daemon, log, timeout);
  if (!position) status->repository_error = position.error().message;
  std::erase_if(status->lost_hosts,
                [&](const std::string& name) { return log.get_catalog().hosts.contains(name); });
}

void add_lost_hosts(std::vector<DaemonReport>& reports) {
  std::set<std::string> names;
  for (const DaemonReport& report : reports) {
    if (report.check_health())
      names.insert(report.status->lost_hosts.begin(), report.status->lost_hosts.end());
  }
  for (const std::string& name : names) {
    reports.push_back({{.name = name, .role = DaemonRole::kAgent},
                       make_error(ErrorCode::kNotFound,
                                  "the restored backup lacks this host; run 'bootcache cluster "
                                  "restore' again to register it")});
  }
}

}  // namespace

Status DaemonReport::check_health() const {
  if (!status) return Failure(status.error());
  if (status->repository_error.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "cannot read the repository: {}",
                    status->repository_error);
}

Task<Result<std::vector<DaemonReport>>> query_daemons(CommandContext& context, DaemonQuery query) {
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  const CatalogLog log = reader->get_log();
  std::vector<DaemonReport> reports =
      CO_TRY(co_await query_daemons(context, log.get_catalog(), query));
  co_await run_concurrently(context.get_loop(), reports.size(), SIZE_MAX, [&](std::size_t index) {
    return check_catalog_position(context, log, query.timeout, reports[index]);
  });
  if (!query.host) add_lost_hosts(reports);
  co_return reports;
}

Task<Result<std::vector<DaemonReport>>> query_daemons(CommandContext& context,
                                                      const Catalog& catalog, DaemonQuery query) {
  Network* network = CO_TRY(context.get_network());
  std::vector<DaemonAddress> daemons = list_daemons(catalog);
  if (query.host) {
    std::erase_if(daemons, [&](const DaemonAddress& daemon) { return daemon.name != query.host; });
    if (daemons.empty()) {
      co_return make_error(ErrorCode::kNotFound,
                           "host '{}' is not registered; see 'bootcache host list'", *query.host);
    }
  }
  std::vector<Result<DaemonStatus>> statuses =
      co_await fetch_statuses(context.get_loop(), *network, daemons, query.timeout);
  std::vector<DaemonReport> reports;
  reports.reserve(daemons.size());
  for (std::size_t index = 0; index < daemons.size(); ++index) {
    reports.push_back({daemons[index], check_identity(std::move(statuses[index]), daemons[index],
                                                      catalog.cluster_id)});
  }
  co_return reports;
}

void to_json(Json& json, const DaemonReport& report) {
  const auto& [daemon, status] = report;
  const Status health = report.check_health();
  json = {{"name", daemon.name},
          {"role", to_string(daemon.role)},
          {"address", daemon.address.to_string()},
          {"drained", daemon.is_drained},
          {"ready", health.has_value()}};
  if (!health) json["error"] = health.error().message;
  if (!status) return;
  json["release"] = status->release;
  json["catalog_sequence_number"] = status->catalog_sequence_number;
  json["key_ids"] = status->key_ids;
  json["metrics"] = status->metrics;
}

Status check_readiness(const std::vector<DaemonReport>& reports) {
  // A script that polls during setup must not take an empty cluster for a ready one.
  if (reports.empty()) {
    return make_error(ErrorCode::kUnavailable, "no host is registered; run 'bootcache host add'");
  }
  const auto has_failed = [](const DaemonReport& report) {
    return !report.check_health() && !report.daemon.is_drained;
  };
  const auto failure = std::ranges::find_if(reports, has_failed);
  if (failure == reports.end()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "{0} of {1} daemons are not ready, starting with the {2} of {3}: {4}; see "
                    "'systemctl status bootcache-{2}' on that host",
                    std::ranges::count_if(reports, has_failed), reports.size(),
                    to_string(failure->daemon.role), failure->daemon.name,
                    failure->check_health().error().message);
}

}  // namespace bootcache
