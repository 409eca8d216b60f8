#include <fmt/format.h>

#include <algorithm>

#include "cli/admin/cluster_status.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "cluster/transport/cluster_key.h"
#include "common/json.h"

namespace bootcache {
namespace {

Status run_rotate_command(CommandContext& context, const NoArguments& /*arguments*/) {
  const std::string& path = context.get_options().key_file;
  fmt::print("{}\n", TRY(rotate_key(path)).front().compute_id());
  fmt::print(stderr, "Copy {} to every host, then run 'bootcache key prune'.\n", path);
  return {};
}

// The agent of a removed host must still confirm that it has no desktops. One that does not answer
// is omitted, because its exclusion can be the purpose of the rotation.
Task<Result<std::vector<DaemonReport>>> query_removed_agents(CommandContext& context) {
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  Catalog catalog = reader->get_catalog();
  catalog.hosts = catalog.unconfirmed_hosts;
  std::vector<DaemonReport> reports = CO_TRY(co_await query_daemons(context, catalog, {}));
  std::erase_if(reports, [](const DaemonReport& report) {
    return report.daemon.role != DaemonRole::kAgent || !report.status;
  });
  co_return reports;
}

// Drained hosts count, because their agents keep serving.
Task<Status> check_key_distribution(CommandContext& context, std::string key_id) {
  std::vector<DaemonReport> reports = CO_TRY(co_await query_daemons(context));
  const std::vector<DaemonReport> removed_agents = CO_TRY(co_await query_removed_agents(context));
  reports.insert(reports.end(), removed_agents.begin(), removed_agents.end());
  std::vector<std::string> names;
  for (const auto& [daemon, status] : reports) {
    if (!status || std::ranges::count(status->key_ids, key_id) == 0) {
      names.push_back(
          fmt::format("{} {}{}", daemon.name, to_string(daemon.role), status ? "" : " (down)"));
    }
  }
  if (names.empty()) co_return {};
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "key {} is not confirmed by {}; copy the key file to those hosts, or use "
                       "--force to exclude them from the cluster",
                       key_id, fmt::join(names, ", "));
}

struct PruneArguments {
  bool is_forced = false;
};

Task<Status> run_prune_command(CommandContext& context, const PruneArguments& arguments) {
  const std::string& path = context.get_options().key_file;
  const ClusterKeys keys = CO_TRY(load_key_file(path));
  if (!arguments.is_forced)
    CO_TRY(co_await check_key_distribution(context, keys.front().compute_id()));
  CO_TRY(remove_old_keys(path, keys.front()));
  fmt::print(stderr, "Only key {} remains. Copy {} to every host.\n", keys.front().compute_id(),
             path);
  co_return {};
}

Task<Status> run_key_list_command(CommandContext& context, const NoArguments& /*arguments*/) {
  struct KeyUse {
    std::string state = "not in this file";
    int daemon_count = 0;
  };
  std::map<std::string, KeyUse> uses;
  const ClusterKeys keys = CO_TRY(load_key_file(context.get_options().key_file));
  for (const ClusterKey& key : keys)
    uses[key.compute_id()].state = key == keys.front() ? "current" : "old";
  const std::vector<DaemonReport> reports = CO_TRY(co_await query_daemons(context));
  for (const DaemonReport& report : reports) {
    if (!report.status) continue;
    for (const std::string& id : report.status->key_ids) ++uses[id].daemon_count;
  }

  Json entries = Json::array();
  std::vector<TableRow> rows = {{"KEY", "STATE", "DAEMONS"}};
  for (const auto& [id, use] : uses) {
    entries.push_back({{"id", id}, {"state", use.state}, {"daemon_count", use.daemon_count}});
    rows.push_back({id, use.state, fmt::format("{} of {}", use.daemon_count, reports.size())});
  }
  context.print_result(entries, format_table(rows));
  co_return {};
}

}  // namespace

void add_key_commands(CommandSet& commands) {
  commands.add_group("key", "Rotate the cluster key while the cluster runs");
  commands.add_command(
      {.name = "key rotate",
       .summary = "Add a new key to the key file, and print its ID",
       .details = "Two processes connect if their key files have any key in common, so hosts may "
                  "receive the file in any order. Running daemons notice the change."},
      run_rotate_command);
  auto [prune_command, prune_arguments] = commands.add_command(
      {.name = "key prune", .summary = "Remove the old keys, once every daemon has the new one"},
      run_prune_command);
  prune_command.add_flag("force", prune_arguments.is_forced, "Do not ask the daemons")
      .restrict_to_command();
  commands
      .add_command({.name = "key list", .summary = "Show how many daemons have each key"},
                   run_key_list_command)
      .first.add_json_flag();
}

}  // namespace bootcache
