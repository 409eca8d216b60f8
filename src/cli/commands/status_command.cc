#include <nlohmann/json.hpp>

#include "cli/admin/cluster_status.h"
#include "cli/admin/outage_status.h"
#include "cli/admin/site_status.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "repository/catalog/catalog_file.h"

namespace bootcache {
namespace {

// A shorter --timeout applies only to the daemons.
constexpr Duration kMinRepositoryTimeout = 2s;

struct StatusArguments {
  DaemonQuery query;
};

std::vector<TableRow> make_status_table(const std::vector<DaemonReport>& reports) {
  std::vector<TableRow> rows = {{"HOST", "ROLE", "ADDRESS", "STATE", "RELEASE", "ERROR"}};
  for (const DaemonReport& report : reports) {
    const auto& [daemon, status] = report;
    const Status health = report.check_health();
    std::string state = "down";
    if (status) state = health ? "ready" : "degraded";
    rows.push_back({daemon.name, to_string(daemon.role), daemon.address.to_string(),
                    state + (daemon.is_drained ? ",drained" : ""), status ? status->release : "",
                    health ? "" : health.error().message});
  }
  return rows;
}

void print_status(CommandContext& context, const Catalog& catalog,
                  const std::vector<DaemonReport>& reports, const Status& readiness) {
  const std::vector<SiteStatus> sites = summarize_sites(reports);
  nlohmann::json output = {
      {"ready", readiness.has_value()}, {"daemons", reports}, {"sites", sites}};
  const OutageBootStatus outage_boots = summarize_outage_boots(catalog, reports);
  output["outage_boots"] = outage_boots;
  if (!readiness) output["error"] = readiness.error().message;
  context.print_result(output, format_table(make_status_table(reports)));
  if (context.get_options().use_json) return;
  if (has_remote_site(reports)) fmt::print("\n{}", format_table(make_site_table(sites)));
  if (outage_boots.is_enabled || outage_boots.boot_count > 0)
    fmt::print("\nOutage boots: {}\n", outage_boots.to_string());
}

Task<Status> run_status_command(CommandContext& context, const StatusArguments& arguments) {
  EventLoop& loop = context.get_loop();
  const Duration timeout = std::max(arguments.query.timeout, kMinRepositoryTimeout);
  const TimePoint deadline = loop.get_time() + timeout;
  TaskScope tasks;
  const auto reader = start_task(loop, tasks, context.get_catalog_reader(timeout));

  // If the repository does not answer, the daemons in the local copy tell how many hosts that
  // affects.
  std::vector<DaemonReport> reports;
  Catalog local_catalog;
  if (!co_await reader.wait_until_ready(timeout / 4) || !reader.get_value()) {
    if (const auto directory = find_local_catalog(context.get_options().data_directory))
      local_catalog = read_local_copy(get_posix_file_system(), *directory).get_catalog();
    reports =
        (co_await query_daemons(context, local_catalog, {.timeout = deadline - loop.get_time()}))
            .value_or(std::vector<DaemonReport>());
  }
  if (const Result<CatalogReader*> result = co_await reader; !result) {
    const Status failure = Failure(result.error());
    if (!reports.empty()) print_status(context, local_catalog, reports, failure);
    co_return failure;
  }
  std::vector<DaemonReport> current_reports =
      CO_TRY(co_await query_daemons(context, arguments.query));
  const Status readiness = check_readiness(current_reports);
  print_status(context, reader.get_value().value()->get_catalog(), current_reports, readiness);
  co_return readiness;
}

}  // namespace

void add_status_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "status",
       .summary = "Ask every registered daemon whether it is ready",
       .example = "--json",
       .details = "The exit code is 0 only if every daemon that is not drained is ready. A daemon "
                  "that cannot read the repository is degraded. If this command cannot read it, it "
                  "asks the daemons in the copy of the catalog in --data-directory."},
      run_status_command);
  command.add_option("timeout", kDurationValue, arguments.query.timeout,
                     "Time for the repository, and for each daemon, to answer");
  command.add_data_directory_option();
  command.add_json_flag();
}

}  // namespace bootcache
