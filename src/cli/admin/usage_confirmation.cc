#include "cli/admin/usage_confirmation.h"

#include <fmt/format.h>

#include "agent/control/control_json.h"
#include "cli/admin/catalog_sync.h"
#include "cluster/membership/agent_identity.h"
#include "cluster/peer/peer_client.h"
#include "cluster/rpc/json_method.h"
#include "repository/hosts.h"

namespace bootcache {
namespace {

Task<Result<VersionUsers>> fetch_version_users(EventLoop& loop, Network& network,
                                               const Catalog& catalog, Host host,
                                               const UsageQuery& query, CatalogPosition position) {
  VersionUsersQuery argument{.sequence_number = position.sequence_number,
                             .checksum = position.checksum,
                             .lists_pins = true};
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
  if (!users.directory_id)
    co_return make_error(ErrorCode::kUnsupported,
                         "its agent is older than release 0.4.0; upgrade it");
  if (catalog.get_directory_id(host.name) == 0) {
    const auto id = co_await fetch_directory_id(
        loop, network, catalog, {host.name, DaemonRole::kAgent, *host.agent_address});
    if (id.value_or(0) != users.directory_id) users.directory_id = 0;
  }
  co_return users;
}

Status check_data_directory(const Catalog& catalog, const Host& host, const VersionUsers& users) {
  const std::uint64_t expected_id = catalog.get_directory_id(host.name);
  if (expected_id == 0 ? users.directory_id != 0U : users.directory_id == expected_id) return {};
  return make_replaced_directory_error(ErrorCode::kUnavailable, host.name, *host.agent_address);
}

// Returns a paragraph for the matching desktops and one for the pins, if there are any.
std::vector<std::string> describe_users(const UsageQuery& query,
                                        const std::vector<Result<VersionUsers>>& replies) {
  std::vector<std::string> desktops;
  std::vector<std::string> pins;
  for (const Result<VersionUsers>& reply : replies) {
    if (reply && !reply->ids.empty())
      desktops.push_back(
          fmt::format("host {}: {}", reply->host, join_first_items(reply->ids, ", ")));
    if (reply && !reply->pins.empty())
      pins.push_back(fmt::format("host {}: {}", reply->host, join_first_items(reply->pins, ", ")));
  }
  std::vector<std::string> paragraphs;
  if (!desktops.empty()) {
    paragraphs.push_back(fmt::format("it is in use; {} these desktops first\n  {}",
                                     query.version ? "delete or reset" : "delete",
                                     join_first_items(desktops, "\n  ")));
  }
  if (!pins.empty()) {
    paragraphs.push_back(
        fmt::format("{}; once no overlay needs the version, run `bootcache image unpin {}`\n  {}",
                    query.version ? "it is pinned" : "it has pins",
                    query.version ? query.version->to_string() : "NAME@VERSION --host HOST",
                    join_first_items(pins, "\n  ")));
  }
  return paragraphs;
}

// `replies` are those of `query.agent_hosts`, followed by those of `query.optional_agent_hosts`.
Status check_usage_replies(const CatalogLog& log, const UsageQuery& query,
                           const std::vector<Result<VersionUsers>>& replies) {
  // Only an agent's answer can show that this repository is a stale copy.
  const bool has_answer =
      std::ranges::any_of(std::span(replies).first(query.agent_hosts.size()),
                          [](const Result<VersionUsers>& reply) { return reply.has_value(); });
  std::vector<std::string> failures;
  for (std::size_t index = 0; index < query.agent_hosts.size(); ++index) {
    const Result<VersionUsers>& reply = replies[index];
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
    if (status || (!reply && is_outage(reply.error()) && has_answer &&
                   query.confirmed_host_names.contains(host.name)))
      continue;
    // An agent that rejects the key is running, so `host remove` must not take it for stopped.
    if (!query.version && status.error().code == ErrorCode::kPermissionDenied)
      return Failure(status.error());
    failures.push_back(fmt::format("host {}: {}", host.name, status.error().message));
  }
  if (std::vector<std::string> reasons = describe_users(query, replies); !reasons.empty()) {
    if (!failures.empty()) reasons.push_back("  " + join_first_items(failures, "\n  "));
    return make_error(ErrorCode::kFailedPrecondition, "{}", fmt::join(reasons, "\n"));
  }
  if (failures.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "these agents did not confirm that it is unused; if a host is decommissioned, "
                    "run `bootcache host remove NAME --force`\n  {}",
                    join_first_items(failures, "\n  "));
}

// A record would fork such a copy of the repository.
bool is_stale_repository(const RepositoryWriter& writer,
                         const std::vector<Result<VersionUsers>>& replies) {
  return std::ranges::any_of(replies, [&](const Result<VersionUsers>& reply) {
    return reply && !writer.get_log().contains_position(reply->position);
  });
}

void record_directory_ids(RepositoryWriter& writer,
                          const std::vector<Result<VersionUsers>>& replies) {
  for (const Result<VersionUsers>& reply : replies) {
    const std::uint64_t id = reply ? reply->directory_id.value_or(0) : 0;
    // The removal does not depend on the record, and the next command tries it again.
    if (id != 0 && writer.get_catalog().get_directory_id(reply->host) == 0)
      std::ignore = record_agent_directory(writer, reply->host, id);
  }
}

// Returns UsageReport::confirmations.
DirectoryIds list_confirmations(const std::vector<Result<VersionUsers>>& replies) {
  DirectoryIds ids;
  for (const Result<VersionUsers>& reply : replies) {
    if (!reply) continue;
    const bool confirms = reply->is_durable && reply->ids.empty() && reply->pins.empty();
    ids[reply->host] = confirms ? reply->directory_id.value_or(0) : 0;
  }
  return ids;
}

// By host name: why an agent did not answer an earlier query of this command. It is not asked
// again, so that it costs one timeout in total.
using Outages = std::map<std::string, Error>;

Task<Result<VersionUsers>> query_agent(EventLoop& loop, Network& network, const Catalog& catalog,
                                       Outages& outages, Host host, const UsageQuery& query,
                                       CatalogPosition position) {
  if (outages.contains(host.name)) co_return Failure(outages.at(host.name));
  auto users = co_await fetch_version_users(loop, network, catalog, host, query, position);
  if (!users && is_outage(users.error())) outages.emplace(host.name, users.error());
  co_return users;
}

Task<UsageReport> confirm_unused(CommandContext& context, RepositoryWriter& writer,
                                 std::shared_ptr<Outages> outages, UsageQuery query) {
  if (query.agent_hosts.empty() && query.optional_agent_hosts.empty()) co_return {};
  EventLoop& loop = context.get_loop();
  const Result<Network*> network = context.get_network();
  if (!network) co_return {Failure(network.error())};
  const Catalog& catalog = writer.get_catalog();
  std::vector<Task<Result<VersionUsers>>> calls;
  calls.reserve(query.agent_hosts.size() + query.optional_agent_hosts.size());
  for (const Host& host : query.agent_hosts)
    calls.push_back(query_agent(loop, **network, catalog, *outages, host, query, query.position));
  // A removed host starts no boot, and must be able to answer without the repository.
  for (const Host& host : query.optional_agent_hosts)
    calls.push_back(query_agent(loop, **network, catalog, *outages, host, query, {}));
  const auto replies = co_await gather_results(loop, std::move(calls));
  if (const Status status = writer.refresh_catalog(); !status) co_return {status};
  const Status status = check_usage_replies(writer.get_log(), query, replies);
  if (!query.version || is_stale_repository(writer, replies)) co_return {status};
  // A successful first query is followed by the retirement and a second query.
  const auto latest = catalog.get_version(query.version->get_reference());
  if (!status || (latest && latest->is_retired)) record_directory_ids(writer, replies);
  co_return {status, list_confirmations(replies)};
}

}  // namespace

ConfirmUnused make_usage_confirmation(CommandContext& context, RepositoryWriter& writer) {
  return std::bind_front(confirm_unused, std::ref(context), std::ref(writer),
                         std::make_shared<Outages>());
}

}  // namespace bootcache
