#include "cli/admin/usage_confirmation.h"

#include <fmt/format.h>

#include "agent/control/control_json.h"
#include "cluster/daemon_methods.h"
#include "cluster/rpc/json_method.h"

namespace bootcache {
namespace {

std::string join_first_items(const std::vector<std::string>& items, std::string_view separator) {
  constexpr std::size_t kMaxItemCount = 10;
  const std::size_t count = std::min(items.size(), kMaxItemCount);
  std::string text = fmt::to_string(fmt::join(std::span(items).first(count), separator));
  if (count < items.size()) text += fmt::format("{}and {} more", separator, items.size() - count);
  return text;
}

// `replies` are in the order of `agents`.
Status check_usage_replies(const UsageQuery& query, const std::vector<DaemonAddress>& agents,
                           const std::vector<Result<std::string>>& replies) {
  std::vector<std::string> users;
  std::vector<std::string> failures;
  for (std::size_t index = 0; index < agents.size(); ++index) {
    const auto reply = decode_json_reply<VersionUsers>(replies[index]);
    const std::string& name = agents[index].name;
    if (!reply) {
      failures.push_back(fmt::format("host {}: {}", name, reply.error().message));
    } else if (reply->host != name) {
      failures.push_back(
          fmt::format("host {}: its address is used by the agent of {}", name, reply->host));
    } else if (!reply->ids.empty()) {
      users.push_back(fmt::format("host {}: {}", name, join_first_items(reply->ids, ", ")));
    }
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

}  // namespace

Task<Status> confirm_unused(CommandContext& context, UsageQuery query) {
  if (query.agent_hosts.empty()) co_return {};
  VersionUsersQuery argument{.sequence_number = query.sequence_number};
  if (query.version) {
    argument.image = query.version->image_name;
    argument.version = query.version->version;
  }
  std::vector<DaemonAddress> agents;
  agents.reserve(query.agent_hosts.size());
  for (const Host& host : query.agent_hosts) {
    agents.push_back(
        {.name = host.name, .role = DaemonRole::kAgent, .address = *host.agent_address});
  }
  Network* network = CO_TRY(context.get_network());
  const auto replies =
      co_await call_daemons(context.get_loop(), *network, agents,
                            {.method = kListVersionUsersMethod, .argument = encode_json(argument)});
  co_return check_usage_replies(query, agents, replies);
}

}  // namespace bootcache
