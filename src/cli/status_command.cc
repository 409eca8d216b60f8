#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/cluster_status.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace bootcache {
namespace {

struct StatusArguments {
  Duration timeout = 5s;
  bool use_json = false;
};

void print_json_reports(const std::vector<DaemonReport>& reports, bool is_ready) {
  nlohmann::json daemons = nlohmann::json::array();
  for (const auto& [daemon, status] : reports) {
    nlohmann::json entry = {{"name", daemon.name},
                            {"role", to_string(daemon.role)},
                            {"address", daemon.address.to_string()},
                            {"drained", daemon.is_drained},
                            {"ready", status.has_value()}};
    if (status) {
      entry["release"] = status->release;
      entry["catalog_sequence_number"] = status->catalog_sequence_number;
      entry["key_ids"] = status->key_ids;
      entry["metrics"] = status->metrics;
    } else {
      entry["error"] = status.error().message;
    }
    daemons.push_back(std::move(entry));
  }
  print_json({{"ready", is_ready}, {"daemons", std::move(daemons)}});
}

void print_report_table(const std::vector<DaemonReport>& reports) {
  std::vector<TableRow> rows = {{"HOST", "ROLE", "ADDRESS", "STATE", "RELEASE", "ERROR"}};
  for (const auto& [daemon, status] : reports) {
    rows.push_back({daemon.name, to_string(daemon.role), daemon.address.to_string(),
                    std::string(status ? "ready" : "down") + (daemon.is_drained ? ",drained" : ""),
                    status ? status->release : "", status ? "" : status.error().message});
  }
  print_table(rows);
}

Task<Status> run_status_command(CommandContext& context, const StatusArguments& arguments) {
  const std::vector<DaemonReport> reports =
      CO_TRY(co_await query_daemons(context, arguments.timeout));
  const auto has_failed = [](const DaemonReport& report) {
    return !report.status && !report.daemon.is_drained;
  };
  const auto failure_count = std::ranges::count_if(reports, has_failed);
  if (arguments.use_json) {
    print_json_reports(reports, failure_count == 0);
  } else {
    print_report_table(reports);
  }
  if (failure_count == 0) co_return Status();
  const DaemonAddress& first = std::ranges::find_if(reports, has_failed)->daemon;
  co_return make_error(ErrorCode::kUnavailable,
                       "{} of {} daemons are not ready, starting with the {} of {}; run 'bootcache "
                       "diagnose' on that host",
                       failure_count, reports.size(), to_string(first.role), first.name);
}

}  // namespace

void add_status_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "status",
       .summary = "Ask every registered daemon whether it is ready",
       .example = "--json",
       .details = "The exit code is 0 only if every daemon that is not drained is ready."},
      run_status_command);
  command.add_option("timeout", kDurationValue, arguments.timeout,
                     "Time for each daemon to answer");
  command.add_json_flag(arguments.use_json);
}

}  // namespace bootcache
