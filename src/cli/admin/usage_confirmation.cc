#include "cli/admin/usage_confirmation.h"

#include <fmt/format.h>

#include "agent/control/control_client.h"
#include "agent/control/control_json.h"
#include "cli/admin/catalog_sync.h"
#include "cluster/agent_identity.h"
#include "cluster/rpc/json_method.h"
#include "repository/hosts.h"

namespace bootcache {
namespace {

Task<Result<VersionUsers>> fetch_version_users(EventLoop& loop, Network& network,
                                               const Catalog& catalog, Host host,
                                               const UsageQuery& query, CatalogPosition position) {
  VersionUsersQuery argument{.sequence_number = position.sequence_number,
                             .checksum = position.checksum};
  if (query.version) {
    argument.image = query.version->image_name;
    argument.version = query.version->version;
    if (query.matches_digest) argument.digest = query.version->digest.to_hex();
  }
  VersionUsers users = CO_TRY(co_await call_json_method<VersionUsers>(
      loop, network, *host.agent_address, kListVersionUsersMethod, argument));
  if (users.host != host.name) {
    co_return make_error(ErrorCode::kUnavailable, "its address is used by the agent of {}",
                         users.host);
  }
  // Releases up to 0.3.0 report no directory_id, and ignore argument.digest.
  if (!users.directory_id && argument.digest && users.ids.empty()) {
    ControlClient agent(loop, network, *host.agent_address);
    const std::vector<DesktopInfo> desktops = CO_TRY(co_await agent.list_desktops());
    for (const DesktopInfo& desktop : desktops) {
      if (desktop.digest == argument.digest) users.ids.push_back(desktop.id);
    }
  }
  if (users.directory_id && catalog.get_directory_id(host.name) == 0) {
    const auto id = co_await fetch_directory_id(
        loop, network, catalog, {host.name, DaemonRole::kAgent, *host.agent_address});
    if (id.value_or(0) != users.directory_id) users.directory_id = 0;
  }
  co_return users;
}

Status check_data_directory(const Catalog& catalog, const Host& host, const VersionUsers& users) {
  if (!users.directory_id) return {};
  const std::uint64_t expected_id = catalog.get_directory_id(host.name);
  if (expected_id == 0 ? users.directory_id != 0U : users.directory_id == expected_id) return {};
  return make_replaced_directory_error(ErrorCode::kUnavailable, host.name, *host.agent_address);
}

// `replies` are those of `query.agent_hosts`, followed by those of `query.optional_agent_hosts`.
Status check_usage_replies(const CatalogLog& log, const UsageQuery& query,
                           const std::vector<Result<VersionUsers>>& replies) {
  std::vector<std::string> users;
  std::vector<std::string> failures;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const Result<VersionUsers>& reply = replies[index];
    if (reply && !reply->ids.empty())
      users.push_back(fmt::format("host {}: {}", reply->host, join_first_items(reply->ids, ", ")));
    if (index >= query.agent_hosts.size()) continue;
    const Host& host = query.agent_hosts[index];
    if (reply && !log.contains_position(reply->position)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the repository lacks record {} of the catalog of host {}; check this host's "
          "mount or, after restoring a backup, run `bootcache cluster restore` and "
          "restart the daemons",
          reply->position.sequence_number, host.name);
    }
    const Status status =
        reply ? check_data_directory(log.get_catalog(), host, *reply) : Failure(reply.error());
    if (status) continue;
    // An agent that rejects the key is running, so `host remove` must not take it for stopped.
    if (!query.version && status.error().code == ErrorCode::kPermissionDenied)
      return Failure(status.error());
    failures.push_back(fmt::format("host {}: {}", host.name, status.error().message));
  }
  if (!users.empty()) {
    users.insert(users.end(), failures.begin(), failures.end());
    return make_error(ErrorCode::kFailedPrecondition, "it is in use; {} these desktops first\n  {}",
                      query.version ? "delete or reset" : "delete",
                      join_first_items(users, "\n  "));
  }
  if (failures.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "these agents did not confirm that it is unused; if a host is decommissioned, "
                    "run `bootcache host remove NAME --force`\n  {}",
                    join_first_items(failures, "\n  "));
}

void record_directory_ids(RepositoryWriter& writer,
                          const std::vector<Result<VersionUsers>>& replies) {
  // A record would fork a stale copy of the repository.
  if (std::ranges::any_of(replies, [&](const Result<VersionUsers>& reply) {
        return reply && !writer.get_log().contains_position(reply->position);
      }))
    return;
  for (const Result<VersionUsers>& reply : replies) {
    const std::uint64_t id = reply ? reply->directory_id.value_or(0) : 0;
    // The removal does not depend on the record, and the next command tries it again.
    if (id != 0 && writer.get_catalog().get_directory_id(reply->host) == 0)
      std::ignore = record_agent_directory(writer, reply->host, id);
  }
}

// `silent_host_names` has the optional hosts that did not answer an earlier query of this command.
Task<Status> confirm_unused(CommandContext& context, RepositoryWriter& writer,
                            std::shared_ptr<std::set<std::string>> silent_host_names,
                            UsageQuery query) {
  std::erase_if(query.optional_agent_hosts,
                [&](const Host& host) { return silent_host_names->contains(host.name); });
  if (query.agent_hosts.empty() && query.optional_agent_hosts.empty()) co_return {};
  EventLoop& loop = context.get_loop();
  Network* network = CO_TRY(context.get_network());
  std::vector<Task<Result<VersionUsers>>> calls;
  calls.reserve(query.agent_hosts.size() + query.optional_agent_hosts.size());
  for (const Host& host : query.agent_hosts)
    calls.push_back(
        fetch_version_users(loop, *network, writer.get_catalog(), host, query, query.position));
  // A removed host starts no boot, and must be able to answer without the repository.
  for (const Host& host : query.optional_agent_hosts)
    calls.push_back(fetch_version_users(loop, *network, writer.get_catalog(), host, query, {}));
  const auto replies = co_await gather_results(loop, std::move(calls));
  for (std::size_t index = 0; index < query.optional_agent_hosts.size(); ++index) {
    if (!replies[query.agent_hosts.size() + index])
      silent_host_names->insert(query.optional_agent_hosts[index].name);
  }
  CO_TRY(writer.refresh_catalog());
  const Status status = check_usage_replies(writer.get_log(), query, replies);
  if (!query.version) co_return status;
  // A successful first query is followed by the retirement and a second query.
  const auto latest =
      writer.get_catalog().get_version({query.version->image_name, query.version->version});
  if (!status || (latest && latest->is_retired)) record_directory_ids(writer, replies);
  co_return status;
}

}  // namespace

ConfirmUnused make_usage_confirmation(CommandContext& context, RepositoryWriter& writer) {
  return std::bind_front(confirm_unused, std::ref(context), std::ref(writer),
                         std::make_shared<std::set<std::string>>());
}

}  // namespace bootcache
