#include "cli/admin/catalog_sync.h"

#include <fmt/format.h>

#include "cluster/catalog/catalog_announcement.h"
#include "cluster/membership/agent_identity.h"
#include "repository/hosts.h"
#include "repository/restore.h"

namespace bootcache {

Task<ChangeReport> inform_daemons(CommandContext& context, RepositoryWriter& writer,
                                  FormerVoters former_voters) {
  const Result<Network*> network = context.get_network();
  const ChangeReport report =
      co_await announce_change(context.get_runtime(), network, writer, former_voters);
  std::vector<DaemonAddress> new_agents = report.informed_agents;
  std::erase_if(new_agents, [&](const DaemonAddress& agent) {
    return writer.get_catalog().get_directory_id(agent.name) != 0;
  });
  const auto ids =
      co_await call_concurrently(context.get_loop(), new_agents, [&](const auto& agent) {
        return fetch_directory_id(context.get_loop(), **network, writer.get_catalog(), agent);
      });
  for (std::size_t index = 0; index < ids.size(); ++index) {
    // The command has had its effect, and the next one tries this again.
    if (ids[index])
      std::ignore = record_agent_directory(writer, new_agents[index].name, *ids[index]);
  }
  co_return report;
}

Status check_majority(const ChangeReport& report, std::string_view change,
                      std::string_view command) {
  if (report.majority_status) return {};
  return make_error(ErrorCode::kUnavailable,
                    "{} is stored and takes effect, but a boot in an array outage could miss it: "
                    "{}, and then repeat the check with {}",
                    change, report.majority_status.error().message, command);
}

Status announce_version_change(CommandContext& context, RepositoryWriter& writer,
                               const ImageVersion& version) {
  const ChangeReport report = context.run_task(inform_daemons(context, writer));
  std::vector<std::string> failures;
  for (const auto& [daemon, error] : report.uninformed_daemons) {
    if (daemon.role == DaemonRole::kAgent)
      failures.push_back(fmt::format("host {}: {}", daemon.name, error.message));
  }
  if (!failures.empty()) {
    fmt::print(stderr,
               "warning: these agents did not confirm the change, and get it only through their "
               "mounts or other hosts:\n  {}\n",
               join_first_items(failures, "\n  "));
  }
  return check_majority(report, fmt::format("{} as the current version", version.to_string()),
                        fmt::format("'bootcache image promote {}'", version.to_string()));
}

Task<Result<std::uint32_t>> recover_lost_names(CommandContext& context, RepositoryWriter& writer) {
  std::uint32_t order_serial = writer.get_catalog().get_last_order_serial();
  if (writer.get_catalog().restore_time == 0) co_return order_serial;
  const Result<Network*> network = context.get_network();
  if (!network) co_return order_serial;
  std::vector<Catalog> lost_catalogs = co_await fetch_lost_catalogs(
      context.get_loop(), **network, writer.get_log(), LostCatalogs::kSuperseded);
  // The others show that this repository is itself stale, or is being restored.
  std::erase_if(lost_catalogs, [&](const Catalog& lost) {
    return lost.restore_time >= writer.get_catalog().restore_time;
  });
  const std::vector<std::string> names = CO_TRY(preserve_lost_names(writer, lost_catalogs));
  print_registered_hosts(names);
  for (const Catalog& lost : lost_catalogs)
    order_serial = std::max(order_serial, lost.get_last_order_serial());
  co_return order_serial;
}

void print_registered_hosts(const std::vector<std::string>& names) {
  if (names.empty()) return;
  fmt::print(
      stderr,
      "Took the entries of these hosts from the daemons, which are newer than the backup's: {}\n",
      fmt::join(names, ", "));
}

std::string join_first_items(const std::vector<std::string>& items, std::string_view separator) {
  constexpr std::size_t kMaxItemCount = 10;
  const std::size_t count = std::min(items.size(), kMaxItemCount);
  std::string text = fmt::to_string(fmt::join(std::span(items).first(count), separator));
  if (count < items.size()) text += fmt::format("{}and {} more", separator, items.size() - count);
  return text;
}

}  // namespace bootcache
