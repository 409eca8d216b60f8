#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agent/control/control_client.h"
#include "cli/framework/command.h"

namespace bootcache {

// A directory on the command line selects a host, whereas one in the configuration is a default.
bool is_on_command_line(const Option& option);

// Returns a client for the agent of --run-directory.
ControlClient make_local_client(CommandContext& context);

// Like ControlClient::read_sector_size, but a failure only prints a warning.
Task<std::optional<std::uint64_t>> read_sector_size(ControlClient& agent, ImageReference image);

template <typename Item>
struct AgentReplies {
  std::vector<Item> items;
  Status status;  // Names each agent whose items are missing.
};

// Calls `method` on the agent of --run-directory if `is_local`, and otherwise on every registered
// agent in parallel.
template <typename Item, typename Argument>
Task<Result<AgentReplies<Item>>> query_agents(
    CommandContext& context, bool is_local,
    Task<Result<std::vector<Item>>> (ControlClient::*method)(Argument), Argument argument) {
  if (is_local) {
    ControlClient client = make_local_client(context);
    std::vector<Item> items = CO_TRY(co_await (client.*method)(argument));
    co_return AgentReplies<Item>{.items = std::move(items)};
  }
  const CatalogReader* catalog = CO_TRY(co_await context.get_catalog_reader());
  Network* network = CO_TRY(context.get_network());
  const std::vector<DaemonAddress> agents =
      list_daemons(catalog->get_catalog(), DaemonRole::kAgent);
  std::deque<ControlClient> clients;
  auto results =
      co_await call_concurrently(context.get_loop(), agents, [&](const DaemonAddress& agent) {
        return (clients.emplace_back(context.get_loop(), *network, agent.address).*
                method)(argument);
      });

  AgentReplies<Item> replies;
  std::string failures;
  for (std::size_t index = 0; index < agents.size(); ++index) {
    if (results[index]) {
      std::ranges::move(*results[index], std::back_inserter(replies.items));
    } else {
      failures += fmt::format("\n  {}: {}", agents[index].name, results[index].error().message);
    }
  }
  if (!failures.empty()) {
    replies.status =
        make_error(ErrorCode::kUnavailable,
                   "the list lacks the hosts whose agents did not answer:{}", failures);
  }
  co_return replies;
}

}  // namespace bootcache
