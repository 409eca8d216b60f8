#include <fmt/format.h>

#include "cli/admin/boot_set_queries.h"
#include "cli/admin/repository_access.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "cli/framework/progress_bar.h"
#include "common/json.h"
#include "image/fingerprint_map.h"
#include "node/warm_up.h"

namespace bootcache {
namespace {

struct WarmArguments {
  std::vector<std::string> images;
  bool is_check_only = false;
};

Task<Result<WarmUpReport>> warm_with_progress(CommandContext& context, const ImageVersion& version,
                                              bool is_check_only) {
  Network* network = CO_TRY(context.get_network());
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  const Catalog catalog = reader->get_catalog();
  ProgressBar progress_bar(is_check_only ? "Checking" : "Warming");
  const auto report_progress = [&](std::uint64_t finished_page_count, std::uint64_t page_count) {
    progress_bar.update_progress(finished_page_count * kImageBytesPerPage,
                                 page_count * kImageBytesPerPage);
  };
  co_return co_await warm_version(context.get_runtime(), *network, catalog, version,
                                  {.is_check_only = is_check_only, .on_progress = report_progress});
}

// Updates `reports`, because loading one version can evict another.
Task<> recheck_versions(CommandContext& context, std::span<const ImageVersion> versions,
                        std::span<Result<WarmUpReport>> reports) {
  const auto count_missing_blocks = [](const Result<WarmUpReport>& report) {
    return report ? report->block_count - report->cached_block_count : 0;
  };
  ReloadBudget budget;
  for (const auto& report : reports)
    budget.block_count += report ? report->initially_cached_block_count : 0;
  while (true) {
    std::uint64_t missing_block_count = 0;
    for (std::size_t index = 0; index < versions.size(); ++index) {
      if (!reports[index]) continue;
      reports[index] =
          co_await warm_with_progress(context, versions[index], /*is_check_only=*/true);
      missing_block_count += count_missing_blocks(reports[index]);
    }
    if (!budget.take_pass(missing_block_count)) co_return;
    for (std::size_t index = 0; index < versions.size(); ++index) {
      if (count_missing_blocks(reports[index]) == 0) continue;
      reports[index] =
          co_await warm_with_progress(context, versions[index], /*is_check_only=*/false);
    }
  }
}

struct WarmOutput {
  Json objects = Json::array();
  std::vector<TableRow> rows = {{"VERSION", "BLOCKS", "CACHED", "BOOT_SETS", "PLAN_BASED_ON"}};
  std::string errors;

  void add_error(const ImageVersion& version, std::string_view message) {
    errors += fmt::format("\n  {}: {}", version.to_string(), message);
  }
};

// Returns the names of the hosts that lack the boot set of the version at `index`.
std::vector<std::string> report_missing_boot_sets(const ImageVersion& version, std::size_t index,
                                                  std::span<const HostBootSets> hosts,
                                                  bool is_check_only, WarmOutput& output) {
  std::vector<std::string> host_names;
  for (const auto& [name, report] : hosts) {
    const Status status =
        report ? check_boot_set(report->boot_sets[index])
               : make_error(ErrorCode::kUnavailable, "did not answer: {}", report.error().message);
    if (status) continue;
    host_names.push_back(name);
    const std::string message = fmt::format("the agent of {} {}", name, status.error().message);
    // A host that is off must not make the others' warm-up fail.
    if (!report && !is_check_only) {
      fmt::print(stderr, "warning: {}: {}\n", version.to_string(), message);
    } else {
      output.add_error(version, message);
    }
  }
  return host_names;
}

void report_version(const ImageVersion& version, std::size_t index, const WarmUpReport& report,
                    std::span<const HostBootSets> hosts, bool is_check_only, WarmOutput& output) {
  for (const std::string& name : report.failed_node_names) {
    fmt::print(stderr, "warning: node {} failed, so its successors own its share of {}\n", name,
               version.to_string());
  }
  if (report.cached_block_count < report.block_count) {
    output.add_error(
        version, fmt::format("the nodes have {}{}", report.describe_cached_blocks(),
                             is_check_only ? ""
                                           : fmt::format(" after loading the other versions; {}",
                                                         kNodeCapacityAdvice)));
  }
  if (lacks_profile(hosts, index)) hosts = {};
  const std::vector<std::string> unloaded_hosts =
      report_missing_boot_sets(version, index, hosts, is_check_only, output);
  const std::size_t loaded_host_count = hosts.size() - unloaded_hosts.size();
  const std::uint64_t percentage =
      report.block_count == 0 ? 100 : 100 * report.cached_block_count / report.block_count;
  std::set<std::string> plan_bases;
  for (const HostBootSets& host : hosts) {
    if (host.report) plan_bases.insert(host.report->boot_sets[index].plan_basis);
  }
  plan_bases.erase("");
  output.rows.push_back(
      {version.to_string(), std::to_string(report.block_count), fmt::format("{}%", percentage),
       hosts.empty() ? "none" : fmt::format("{}/{}", loaded_host_count, hosts.size()),
       fmt::to_string(fmt::join(plan_bases, ", "))});
  output.objects.push_back({{"name", version.image_name},
                            {"version", version.version},
                            {"block_count", report.block_count},
                            {"cached_block_count", report.cached_block_count},
                            {"failed_nodes", report.failed_node_names},
                            {"has_boot_set", !hosts.empty()},
                            {"plan_based_on", plan_bases},
                            {"loaded_host_count", loaded_host_count},
                            {"unloaded_hosts", unloaded_hosts}});
}

Task<Status> run_warm_command(CommandContext& context, const WarmArguments& arguments) {
  const bool is_check_only = arguments.is_check_only;
  const auto versions = CO_TRY(co_await select_versions(context, arguments.images));
  std::vector<Result<WarmUpReport>> reports;
  reports.reserve(versions.size());
  for (const ImageVersion& version : versions)
    reports.push_back(co_await warm_with_progress(context, version, is_check_only));
  const std::vector<HostBootSets> hosts =
      CO_TRY(co_await query_host_boot_sets(context, versions, {.starts_loading = !is_check_only}));
  if (!is_check_only && versions.size() > 1) co_await recheck_versions(context, versions, reports);

  WarmOutput output;
  for (std::size_t index = 0; index < versions.size(); ++index) {
    if (reports[index]) {
      report_version(versions[index], index, *reports[index], hosts, is_check_only, output);
    } else {
      output.add_error(versions[index], reports[index].error().message);
    }
  }
  context.print_result(output.objects, format_table(output.rows));
  if (output.errors.empty()) co_return {};
  co_return make_error(
      ErrorCode::kUnavailable, "{}{}",
      is_check_only ? "these versions are not loaded" : "cannot warm these versions",
      output.errors);
}

}  // namespace

void add_image_warm_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image warm",
       .summary = "Load versions into the nodes, and their boot sets into the agents",
       .example = "win11 debian@7",
       .details = "Daemons do this by themselves unless --preload is off. Boots keep their "
                  "priority. Without boots, it uses most of the array's rated capacity."},
      run_warm_command);
  add_versions_positional(command, arguments.images);
  command
      .add_flag("check", arguments.is_check_only,
                "Only report what is cached, and exit 1 unless everything is")
      .restrict_to_command();
  command.add_json_flag();
}

}  // namespace bootcache
