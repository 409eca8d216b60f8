#include "cli/admin/catalog_sync.h"
#include "cli/admin/repository_access.h"
#include "cli/admin/usage_confirmation.h"
#include "cli/commands/commands.h"
#include "common/json.h"
#include "common/names.h"
#include "common/text.h"
#include "repository/removal.h"

namespace bootcache {
namespace {

constexpr const char* kPendingRemovalAdvice =
    "A pending removal completes once every agent has confirmed it, if bootcache-removal.timer is "
    "enabled on one host. A host that has confirmed refuses the version. `bootcache image remove "
    "NAME@VERSION --cancel` withdraws the removal.";

struct ImageRemoveArguments {
  std::string image;
  bool should_cancel = false;
  bool selects_pending = false;
};

struct ImagePruneArguments {
  std::string name;
  std::optional<std::uint32_t> keep_count;
};

Result<std::uint32_t> parse_keep_count(std::string_view text) {
  if (std::uint32_t count = 0; parse_integer(text, count)) return count;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid value '{}': expected a nonnegative integer", text);
}

Task<Status> remove_and_report(CommandContext& context, RepositoryWriter& writer,
                               std::vector<ImageVersion> versions, ConfirmUnused confirm_unused) {
  if (!versions.empty()) CO_TRY(co_await recover_lost_names(context, writer));
  const auto attempts =
      CO_TRY(co_await remove_versions(writer, std::move(versions), std::move(confirm_unused)));
  auto objects = Json::array();
  std::string text;
  for (const auto& [version, status, is_pending] : attempts) {
    const char* result = is_pending ? "pending" : "kept";
    objects.push_back({{"name", version.image_name},
                       {"version", version.version},
                       {"result", status ? "removed" : result},
                       {"reason", status ? Json() : Json(status.error().message)}});
    text +=
        status ? fmt::format("Removed {}\n", version.to_string())
               : fmt::format("{} is {}: {}\n", version.to_string(), result, status.error().message);
  }
  context.print_result(objects, text);
  if (std::ranges::any_of(attempts, &RemovalAttempt::is_pending))
    fmt::print(stderr, "{}\n", kPendingRemovalAdvice);
  co_return {};
}

Task<Status> remove_pending_versions(CommandContext& context, RepositoryWriter& writer) {
  std::vector<ImageVersion> versions;
  for (const ImageVersion* version : writer.get_catalog().list_versions()) {
    if (version->is_removal_pending) versions.push_back(*version);
  }
  return remove_and_report(context, writer, std::move(versions),
                           make_usage_confirmation(context, writer));
}

Task<Status> cancel_removals(CommandContext& context, RepositoryWriter& writer,
                             const ImageReference& reference) {
  std::vector<ImageReference> references;
  for (const ImageVersion* version : writer.get_catalog().list_versions()) {
    if (!reference.version && version->image_name == reference.name &&
        (version->is_retired || version->is_removal_pending))
      references.push_back({reference.name, version->version});
  }
  if (references.empty()) references.push_back(reference);
  for (const ImageReference& selected : references) {
    const ImageVersion version = CO_TRY(restore_version(writer, selected));
    fmt::print("{} is available for new boots\n", version.to_string());
  }
  // An agent that knows the cancellation rejects a backup that has the earlier confirmations.
  co_await inform_daemons(context, writer);
  co_return {};
}

Task<Status> run_image_remove_command(CommandContext& context,
                                      const ImageRemoveArguments& arguments) {
  if (arguments.selects_pending != arguments.image.empty() ||
      (arguments.selects_pending && arguments.should_cancel)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "expected either IMAGE, with or without --cancel, or --pending");
  }
  if (arguments.selects_pending) {
    RepositoryWriter writer =
        CO_TRY(open_repository_writer(context, RepositoryWriter::open_unattended_repository));
    co_return co_await remove_pending_versions(context, writer);
  }
  const ImageReference reference = CO_TRY(parse_image_reference(arguments.image));
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  if (arguments.should_cancel) co_return co_await cancel_removals(context, writer, reference);
  CO_TRY(co_await recover_lost_names(context, writer));
  const Result<ImageVersion> removed =
      co_await remove_version(writer, reference, make_usage_confirmation(context, writer));
  if (removed) {
    fmt::print("Removed {}\n", removed->to_string());
    co_return {};
  }
  const Result<ImageVersion> version = writer.get_catalog().get_version(reference);
  if (!version || !version->is_removal_pending) co_return Failure(removed.error());
  co_return make_error(removed.error().code, "{}\n{}", removed.error().message,
                       kPendingRemovalAdvice);
}

Task<Status> run_image_prune_command(CommandContext& context,
                                     const ImagePruneArguments& arguments) {
  CO_TRY(validate_name("image name", arguments.name));
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  const std::vector<ImageVersion> versions =
      CO_TRY(list_prunable_versions(writer.get_catalog(), arguments.name, *arguments.keep_count));
  ConfirmUnused confirm_unused = make_usage_confirmation(context, writer);
  // The timer leaves these, because it also runs while a backup is being copied back.
  CO_TRY(co_await remove_abandoned_files(writer, std::ref(confirm_unused)));
  co_return co_await remove_and_report(context, writer, versions, std::ref(confirm_unused));
}

void add_image_remove_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image remove",
       .summary = "Delete a version that no desktop uses",
       .example = "win11@1",
       .details = "Every agent must confirm that it has no desktop or pin of the version. If one "
                  "does not answer, the exit code is 1 and the removal stays pending. The hosts "
                  "that have confirmed then refuse the version. The "
                  "current version can be removed only as the image's last."},
      run_image_remove_command);
  command.add_positional("IMAGE", arguments.image, "NAME@VERSION, or NAME for its last version")
      .set_required(false);
  command
      .add_flag(
          "cancel", arguments.should_cancel,
          "Withdraw a pending removal, or undo an interrupted one; with NAME, all of the image")
      .restrict_to_command();
  command
      .add_flag("pending", arguments.selects_pending,
                "Retry all pending removals, as bootcache-removal.timer does")
      .restrict_to_command();
}

void add_image_prune_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image prune",
       .summary = "Delete an image's old versions",
       .example = "win11 --keep 3",
       .details = "Current, staged, assigned, pinned and used versions stay. If an agent does not "
                  "answer, the "
                  "removals stay pending. Neither case changes the exit code."},
      run_image_prune_command);
  command.add_positional("NAME", arguments.name, "The image");
  const ValueType<std::uint32_t> keep_value{"N", parse_keep_count, kCountValue.format_value};
  command.add_option("keep", keep_value, arguments.keep_count, "Number of newest versions to keep")
      .set_required()
      .restrict_to_command();
  command.add_json_flag();
}

}  // namespace

void add_image_removal_commands(CommandSet& commands) {
  add_image_remove_command(commands);
  add_image_prune_command(commands);
}

}  // namespace bootcache
