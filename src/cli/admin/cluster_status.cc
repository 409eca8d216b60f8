#include "cli/admin/cluster_status.h"

#include <algorithm>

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

}  // namespace

Status DaemonReport::check_health() const {
  if (!status) return Failure(status.error());
  if (status->repository_error.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "cannot read the repository: {}",
                    status->repository_error);
}

Task<Result<std::vector<DaemonReport>>> query_daemons(CommandContext& context, DaemonQuery query) {
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  co_return co_await query_daemons(context, reader->get_catalog(), std::move(query));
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
