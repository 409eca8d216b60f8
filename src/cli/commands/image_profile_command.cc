#include "cli/admin/repository_access.h"
#include "cli/commands/commands.h"
#include "cli/recording/boot_recorder.h"
#include "cli/recording/plan_inheritance.h"
#include "repository/versions.h"

namespace bootcache {
namespace {

struct ProfileArguments {
  std::string image;
  std::vector<std::string> trace_paths;
  bool use_traces = false;
  bool use_learned_profile = false;
  bool should_clear = false;
  RecordingOptions recording;
};

Task<Result<BlockIndexes>> load_profile(CommandContext& context, const ProfileArguments& arguments,
                                        RepositoryWriter& writer, const ImageVersion& version) {
  if (arguments.use_learned_profile) {
    const LoadPlan plan = CO_TRY(co_await fetch_version_plan(context, writer, version));
    co_return plan.list_boot_blocks();
  }
  std::vector<Trace> traces;
  for (const std::string& path : arguments.trace_paths) {
    Trace trace = CO_TRY(load_trace(path));
    traces.push_back(std::move(trace));
  }
  co_return make_profile_from_traces(traces, {version.size_bytes});
}

Status run_profile_command(CommandContext& context, const ProfileArguments& arguments) {
  const std::array modes = {arguments.recording.is_enabled, arguments.use_traces,
                            arguments.use_learned_profile, arguments.should_clear};
  if (std::ranges::count(modes, true) != 1 ||
      arguments.use_traces == arguments.trace_paths.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected exactly one of --record, --trace FILE..., --learned and --clear");
  }
  const ImageReference reference = TRY(parse_image_reference(arguments.image));
  RepositoryWriter writer = TRY(open_repository_writer(context));
  const ImageVersion version = TRY(writer.get_catalog().resolve_version(reference));
  if (arguments.should_clear) {
    TRY(store_profile(writer, {version.image_name, version.version}, std::nullopt));
    fmt::print("Cleared the stored profile of {}\n", version.to_string());
    return {};
  }

  const BlockIndexes blocks =
      TRY(arguments.recording.is_enabled
              ? record_boot(context, version, arguments.recording)
              : context.run_task(load_profile(context, arguments, writer, version)));
  if (blocks.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the profile is empty, because the boots read no block of {} in common",
                      version.to_string());
  }
  fmt::print("{}", TRY(store_boot_profile(writer, version, blocks)));
  return {};
}

}  // namespace

void add_image_profile_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image profile",
       .summary = "Store a boot profile with a version",
       .example = "win11@4 --record",
       .details = "A profile is the order in which a boot reads its blocks. Agents learn it by "
                  "themselves; a stored one lets even the first boots of a cold cluster prefetch."},
      run_profile_command);
  command.add_positional("IMAGE", arguments.image, "NAME or NAME@VERSION");
  command.add_positional("FILE", arguments.trace_paths, "With --trace: one CSV trace per boot")
      .set_required(false);
  command.add_flag("trace", arguments.use_traces, "Build the profile from the FILE arguments")
      .restrict_to_command();
  command
      .add_flag("learned", arguments.use_learned_profile,
                "Store the profile that the cluster has learned from recent boots")
      .restrict_to_command();
  command.add_flag("clear", arguments.should_clear, "Delete the stored profile")
      .restrict_to_command();
  add_recording_options(command, arguments.recording);
}

}  // namespace bootcache
