#include "cli/cluster_status.h"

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

Task<Result<std::vector<DaemonReport>>> query_daemons(CommandContext& context, Duration timeout) {
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  Network* network = CO_TRY(context.get_network());
  const std::vector<DaemonAddress> daemons = list_daemons(reader->get_catalog());
  std::vector<Result<DaemonStatus>> statuses =
      co_await fetch_statuses(context.get_loop(), *network, daemons, timeout);
  std::vector<DaemonReport> reports;
  reports.reserve(daemons.size());
  for (std::size_t index = 0; index < daemons.size(); ++index) {
    reports.push_back({daemons[index], check_identity(std::move(statuses[index]), daemons[index],
                                                      reader->get_catalog().cluster_id)});
  }
  co_return reports;
}

double sum_metric(const DaemonStatus& status, std::string_view name, std::string_view label) {
  double sum = 0;
  for (const auto& [key, value] : status.metrics) {
    if (std::string_view(key).substr(0, key.find('{')) == name &&
        key.find(label, name.size()) != std::string::npos) {
      sum += value;
    }
  }
  return sum;
}

}  // namespace bootcache
