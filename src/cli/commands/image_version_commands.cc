
#include "cli/admin/activity_monitor.h"
#include "cli/admin/catalog_sync.h"
#include "cli/admin/repository_access.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "cli/framework/progress_bar.h"
#include "common/json.h"
#include "repository/garbage_collection.h"
#include "repository/verify.h"
#include "repository/versions.h"

namespace bootcache {
namespace {

constexpr std::size_t kShortDigestLength = 12;

struct ImageArguments {
  std::string image;
};

struct VerifyArguments {
  std::vector<std::string> images;
};

Result<std::vector<const ImageVersion*>> list_matching_versions(const Catalog& catalog,
                                                                const std::string& image) {
  std::vector<const ImageVersion*> versions = catalog.list_versions();
  if (image.empty()) return versions;
  const ImageReference reference = TRY(parse_image_reference(image));
  std::erase_if(versions, [&](const ImageVersion* version) {
    return version->image_name != reference.name ||
           (reference.version && reference.version != version->version);
  });
  if (versions.empty()) TRY(catalog.get_version(reference));
  return versions;
}

Task<Status> run_image_list_command(CommandContext& context, const ImageArguments& arguments) {
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  const auto versions = CO_TRY(list_matching_versions(reader->get_catalog(), arguments.image));
  auto objects = Json::array();
  std::vector<TableRow> rows = {{"VERSION", "STATE", "SIZE", "PUBLISHED", "DIGEST", "PROFILE"}};
  for (const ImageVersion* version : versions) {
    const auto& object =
        objects.emplace_back(describe_version(context, reader->get_catalog(), *version));
    const std::string state = object.at("state").get<std::string>() +
                              (version->is_removal_pending ? ",removal-pending" : "") +
                              (version->pin_holders.empty() ? "" : ",pinned");
    rows.push_back({version->to_string(), state, format_size(version->size_bytes),
                    object.at("published_at"),
                    version->digest.to_hex().substr(0, kShortDigestLength),
                    version->profile_fingerprint.is_zero() ? "" : "stored"});
  }
  context.print_result(objects, format_table(rows));
  co_return {};
}

template <VersionChange kChange>
Status run_set_current_command(CommandContext& context, const ImageArguments& arguments) {
  const ImageReference reference = TRY(parse_image_reference(arguments.image));
  RepositoryWriter writer = TRY(open_repository_writer(context));
  const auto report_success = [&](const ImageVersion& version) {
    Status majority = announce_version_change(context, writer, version);
    reserve_catalog_space(writer);
    context.print_result(describe_version(context, writer.get_catalog(), version),
                         fmt::format("{} is current for new boots\n", version.to_string()));
    return majority;
  };
  const ImageVersion current = TRY(set_current_version(writer, reference, kChange, report_success));
  std::fflush(stdout);
  context.run_task(warn_about_unreadable_source(context, current));
  return {};
}

Task<Result<VerificationReport>> verify_with_progress(CommandContext& context,
                                                      BackgroundScheduler& scheduler,
                                                      const ImageVersion& version) {
  Array* array = CO_TRY(context.get_array());
  ProgressBar progress_bar("Verifying");
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  const Json description = describe_version(context, reader->get_catalog(), version);
  co_return co_await verify_version(
      scheduler, *array, version,
      {.data_location = description.at("data_path").get<std::string>(),
       .read_timeout = CommandContext::kArrayTimeout,
       .report_progress = std::bind_front(&ProgressBar::update_progress, &progress_bar)});
}

Task<Status> run_verify_command(CommandContext& context, const VerifyArguments& arguments) {
  const auto versions = CO_TRY(co_await select_versions(context, arguments.images));
  CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  BackgroundScheduler scheduler(context.get_runtime(), *reader, kBlockSize);
  TaskScope monitor;
  monitor.spawn_task(monitor_cluster_activity(context, reader->get_catalog(), scheduler));
  auto objects = Json::array();
  std::vector<TableRow> rows = {{"VERSION", "INTACT_BLOCKS", "DAMAGED_BLOCKS"}};
  std::string errors;
  for (const ImageVersion& version : versions) {
    const VerificationReport report =
        CO_TRY(co_await verify_with_progress(context, scheduler, version));
    for (const auto& [position, message] : report.first_errors) {
      if (position.first == VersionFile::kProfile) {
        errors += fmt::format("\n  {} profile, which only `image profile` replaces: {}",
                              version.to_string(), message);
        continue;
      }
      errors += fmt::format("\n  {} {} block {}: {}", version.to_string(),
                            position.first == VersionFile::kMap ? "map" : "data", position.second,
                            message);
    }
    rows.push_back({version.to_string(), std::to_string(report.intact_block_count),
                    std::to_string(report.damaged_block_count)});
    objects.push_back({{"name", version.image_name},
                       {"version", version.version},
                       {"intact_block_count", report.intact_block_count},
                       {"damaged_block_count", report.damaged_block_count}});
  }
  context.print_result(objects, format_table(rows));
  if (errors.empty()) co_return {};
  co_return make_error(ErrorCode::kCorruption,
                       "blocks are damaged; publish the original disk again with --staged to "
                       "repair them{}",
                       errors);
}

// Returns the positional argument.
Option& add_image_command(CommandSet& commands, CommandDescription description, auto* handler,
                          const std::string& image_help) {
  auto [command, arguments] = commands.add_command(std::move(description), handler);
  command.add_json_flag();
  return command.add_positional("IMAGE", arguments.image, image_help);
}

void add_verify_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image verify",
       .summary = "Check the blocks of versions on the array against their fingerprints",
       .example = "win11@3"},
      run_verify_command);
  add_versions_positional(command, arguments.images);
  command.add_json_flag();
}

}  // namespace

void add_image_version_commands(CommandSet& commands) {
  add_image_command(
      commands,
      {.name = "image list", .summary = "List the published versions", .example = "win11"},
      run_image_list_command, "NAME or NAME@VERSION; all images if omitted")
      .set_required(false);
  add_image_command(commands,
                    {.name = "image promote",
                     .summary = "Make a version current for new boots",
                     .example = "win11@4"},
                    run_set_current_command<VersionChange::kPromote>,
                    "NAME@VERSION, or NAME for its highest version");
  add_image_command(commands,
                    {.name = "image rollback",
                     .summary = "Return new boots to an earlier version",
                     .example = "win11"},
                    run_set_current_command<VersionChange::kRollBack>,
                    "NAME@VERSION, or NAME for the version that was current before");
  add_verify_command(commands);
}

}  // namespace bootcache
