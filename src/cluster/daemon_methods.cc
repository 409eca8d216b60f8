#include "cluster/daemon_methods.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>

#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "repository/catalog/lost_history.h"

namespace bootcache {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DaemonStatus, name, role, release, cluster_id,
                                                catalog_sequence_number, catalog_checksum,
                                                repository_sequence_number, repository_checksum,
                                                lost_hosts, repository_error, key_ids, metrics)

namespace {

std::optional<NetworkAddress> find_former_agent_address(const CatalogReader& reader,
                                                        const std::string& name) {
  const Catalog& catalog = reader.get_catalog();
  if (catalog.unconfirmed_hosts.contains(name))
    return catalog.unconfirmed_hosts.at(name).agent_address;
  if (catalog.removed_hosts.contains(name) && catalog.removed_hosts.at(name).is_forced)
    return catalog.removed_hosts.at(name).host.agent_address;
  for (const CatalogLog& log : reader.get_superseded_logs()) {
    for (const Host& host : list_lost_hosts(catalog, log.get_catalog())) {
      if (host.name == name) return host.agent_address;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string to_string(DaemonRole role) { return role == DaemonRole::kNode ? "node" : "agent"; }

std::vector<DaemonAddress> list_daemons(const Catalog& catalog, std::optional<DaemonRole> role) {
  std::vector<DaemonAddress> daemons;
  for (const auto& [name, host] : catalog.hosts) {
    if (host.node_address && role != DaemonRole::kAgent) {
      daemons.push_back(
          {name, DaemonRole::kNode, *host.node_address, host.is_drained, catalog.get_site(name)});
    }
    if (host.agent_address && role != DaemonRole::kNode) {
      daemons.push_back(
          {name, DaemonRole::kAgent, *host.agent_address, host.is_drained, catalog.get_site(name)});
    }
  }
  return daemons;
}

Status check_host_name_spelling(const Catalog& catalog, const std::string& name) {
  if (catalog.hosts.contains(name)) return {};
  std::vector<std::string> names;
  for (const auto& [registered_name, host] : catalog.hosts) {
    if (boost::istarts_with(registered_name + '.', name + '.') ||
        boost::istarts_with(name, registered_name + '.')) {
      names.push_back(registered_name);
    }
  }
  if (names.empty()) return {};
  return make_error(ErrorCode::kNotFound,
                    "host '{0}' is registered as '{1}'; pass --name {2}, or set name = \"{2}\" in "
                    "the configuration file",
                    name, fmt::join(names, "' or '"), names.size() == 1 ? names[0] : "NAME");
}

Result<NetworkAddress> find_daemon_address(const Catalog& catalog, const std::string& name,
                                           DaemonRole role) {
  TRY(check_host_name_spelling(catalog, name));
  const auto address = role == DaemonRole::kNode ? &Host::node_address : &Host::agent_address;
  const auto host = catalog.hosts.find(name);
  if (host != catalog.hosts.end() && host->second.*address) return *(host->second.*address);
  return make_error(ErrorCode::kNotFound,
                    "no {1} is registered under the name '{0}'; check --name, or run "
                    "'bootcache host add {0} --{1} ADDRESS:PORT'",
                    name, to_string(role));
}

Task<Result<NetworkAddress>> find_listen_address(EventLoop& loop, CatalogReader& reader,
                                                 std::string name, DaemonRole role) {
  constexpr Duration kReadTimeout = 30s;
  const Catalog& catalog = reader.get_catalog();
  const auto find_former_address = [&] {
    return role == DaemonRole::kAgent ? find_former_agent_address(reader, name) : std::nullopt;
  };
  if (!find_daemon_address(catalog, name, role)) {
    std::ignore = co_await apply_timeout(loop, reader.refresh_from_repository(),
                                         find_former_address() ? kRepositoryTimeout : kReadTimeout,
                                         make_error(ErrorCode::kTimeout, "catalog read timeout"));
  }
  Result<NetworkAddress> address = find_daemon_address(catalog, name, role);
  if (const auto former_address = find_former_address(); !address && former_address)
    co_return *former_address;
  co_return address;
}

Task<std::vector<Result<std::string>>> call_daemons(EventLoop& loop, Network& network,
                                                    std::vector<DaemonAddress> daemons,
                                                    MethodCall call) {
  co_return co_await call_concurrently(loop, daemons, [&](const DaemonAddress& daemon) {
    return call_method(loop, network, daemon.address, call);
  });
}

void add_status_method(MethodTable& methods, Runtime runtime, Network& network,
                       CatalogReader& catalog, std::string name, DaemonRole role) {
  methods["status"] = [runtime, &network, &catalog, name = std::move(name),
                       role](const std::string& /*argument*/) {
    const Status repository_status = catalog.get_repository_status();
    std::vector<std::string> lost_hosts;
    for (const CatalogLog& log : catalog.get_superseded_logs()) {
      for (const Host& host : list_lost_hosts(catalog.get_catalog(), log.get_catalog()))
        lost_hosts.push_back(host.name);
    }
    return encode_json(DaemonStatus{
        .name = name,
        .role = to_string(role),
        .release = BOOTCACHE_VERSION,
        .cluster_id = catalog.get_catalog().cluster_id,
        .catalog_sequence_number = catalog.get_catalog().sequence_number,
        .catalog_checksum = catalog.get_catalog().checksum,
        .repository_sequence_number = catalog.get_repository_position().sequence_number,
        .repository_checksum = catalog.get_repository_position().checksum,
        .lost_hosts = std::move(lost_hosts),
        .repository_error = repository_status ? "" : repository_status.error().message,
        .key_ids = network.get_key_ids(),
        .metrics = runtime.metrics.export_values()});
  };
}

Task<std::vector<Result<DaemonStatus>>> fetch_statuses(EventLoop& loop, Network& network,
                                                       std::vector<DaemonAddress> daemons,
                                                       Duration timeout) {
  const std::vector<Result<std::string>> replies = co_await call_daemons(
      loop, network, std::move(daemons), {.method = "status", .timeout = timeout});
  std::vector<Result<DaemonStatus>> statuses;
  statuses.reserve(replies.size());
  for (const auto& reply : replies) statuses.push_back(decode_json_reply<DaemonStatus>(reply));
  co_return statuses;
}

}  // namespace bootcache
