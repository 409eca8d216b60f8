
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
  bool use_json = false;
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

Task<Status> run_warm_command(CommandContext& context, const WarmArguments& arguments) {
  const auto versions = CO_TRY(co_await select_versions(context, arguments.images));
  auto objects = Json::array();
  std::vector<TableRow> rows = {{"VERSION", "BLOCKS", "CACHED"}};
  std::string errors;
  for (const ImageVersion& version : versions) {
    const auto report = co_await warm_with_progress(context, version, arguments.is_check_only);
    if (!report) {
      errors += fmt::format("\n  {}: {}", version.to_string(), report.error().message);
      continue;
    }
    for (const std::string& name : report->failed_node_names) {
      fmt::print(stderr, "warning: node {} failed, so its successors own its share of {}\n", name,
                 version.to_string());
    }
    const std::uint64_t percentage =
        report->block_count == 0 ? 100 : 100 * report->cached_block_count / report->block_count;
    rows.push_back(
        {version.to_string(), std::to_string(report->block_count), fmt::format("{}%", percentage)});
    objects.push_back({{"name", version.image_name},
                       {"version", version.version},
                       {"block_count", report->block_count},
                       {"cached_block_count", report->cached_block_count},
                       {"failed_nodes", report->failed_node_names}});
  }
  print_report(arguments.use_json, objects, rows);
  if (errors.empty()) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "cannot {} these versions{}",
                       arguments.is_check_only ? "check" : "warm", errors);
}

}  // namespace

void add_image_warm_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image warm",
       .summary = "Load every block of versions into the nodes",
       .example = "win11 debian@7",
       .details =
           "Boots keep their priority. Without boots, it uses most of the array's rated capacity."},
      run_warm_command);
  add_versions_positional(command, arguments.images);
  command.add_flag("check", arguments.is_check_only, "Only report how much is cached")
      .restrict_to_command();
  command.add_json_flag(arguments.use_json);
}

}  // namespace bootcache
