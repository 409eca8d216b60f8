#include <nlohmann/json.hpp>

#include "cli/admin/cluster_status.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"

namespace bootcache {
namespace {

struct StatusArguments {
  DaemonQuery query;
  bool use_json = false;
};

std::vector<TableRow> make_status_table(const std::vector<DaemonReport>& reports) {
  std::vector<TableRow> rows = {{"HOST", "ROLE", "ADDRESS", "STATE", "RELEASE", "ERROR"}};
  for (const auto& [daemon, status] : reports) {
    rows.push_back({daemon.name, to_string(daemon.role), daemon.address.to_string(),
                    std::string(status ? "ready" : "down") + (daemon.is_drained ? ",drained" : ""),
                    status ? status->release : "", status ? "" : status.error().message});
  }
  return rows;
}

Task<Status> run_status_command(CommandContext& context, const StatusArguments& arguments) {
  const std::vector<DaemonReport> reports =
      CO_TRY(co_await query_daemons(context, arguments.query));
  const Status readiness = check_readiness(reports);
  print_report(arguments.use_json, {{"ready", readiness.has_value()}, {"daemons", reports}},
               make_status_table(reports));
  co_return readiness;
}

}  // namespace

void add_status_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "status",
       .summary = "Ask every registered daemon whether it is ready",
       .example = "--json",
       .details = "The exit code is 0 only if every daemon that is not drained is ready."},
      run_status_command);
  command.add_option("timeout", kDurationValue, arguments.query.timeout,
                     "Time for each daemon to answer");
  command.add_json_flag(arguments.use_json);
}

}  // namespace bootcache
