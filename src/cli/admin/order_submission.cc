#include "cli/admin/order_submission.h"

#include "cli/admin/agent_queries.h"
#include "cli/admin/catalog_sync.h"
#include "cli/admin/repository_access.h"
#include "cli/framework/output.h"
#include "common/names.h"
#include "repository/garbage_collection.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxRecordDesktopCount = 256;

// The result exceeds the serial of every earlier order, whatever this host's clock is.
Task<Result<std::uint32_t>> select_order_time(CommandContext& context, RepositoryWriter& writer) {
  const std::uint32_t last_serial = CO_TRY(co_await recover_lost_names(context, writer));
  const auto unix_time =
      static_cast<std::uint32_t>(context.get_loop().get_wall_time().time_since_epoch() / 1s);
  co_return std::max(unix_time, last_serial + 1);
}

Task<Result<AgentReplies<DesktopInfo>>> list_labeled_desktops(CommandContext& context,
                                                              std::string label,
                                                              CatalogPosition position) {
  AgentReplies<DesktopInfo> replies =
      CO_TRY(co_await query_agents(context, /*is_local=*/false, &ControlClient::select_desktops,
                                   DesktopSelection{.sequence_number = position.sequence_number,
                                                    .checksum = position.checksum}));
  std::erase_if(replies.items,
                [&](const DesktopInfo& desktop) { return desktop.settings.label != label; });
  co_return replies;
}

// An empty UUID would match every host's desktop with that ID, so the creation key replaces it.
// Removes the desktops that have neither, and returns an error if there are any.
Status identify_ownerless_desktops(std::vector<DesktopInfo>& desktops) {
  for (DesktopInfo& desktop : desktops) {
    if (desktop.owner_uuid.empty() && desktop.settings.creation_id != 0)
      desktop.owner_uuid = desktop.settings.format_creation_key();
  }
  const std::size_t removed_count = std::erase_if(
      desktops, [](const DesktopInfo& desktop) { return desktop.owner_uuid.empty(); });
  if (removed_count == 0) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} of the desktops are from release 0.3.0 or earlier, and have no owning domain",
      removed_count);
}

// Returns those `desktops` that have both an owner and an assignment of an image other than `image`
// to their creation key, with that key as `owner_uuid`.
std::vector<DesktopInfo> list_superseded_creation_keys(const Catalog& catalog,
                                                       const std::vector<DesktopInfo>& desktops,
                                                       const ImageReference& image) {
  std::vector<DesktopInfo> superseded;
  for (const DesktopInfo& desktop : desktops) {
    const std::string key = desktop.settings.format_creation_key();
    const ImageAssignment assignment = catalog.get_assignment("", desktop.id, key);
    if (desktop.owner_uuid != key && assignment.domain_uuid == key && assignment.image != image)
      superseded.push_back({.id = desktop.id, .owner_uuid = key});
  }
  return superseded;
}

Status append_assignments(RepositoryWriter& writer, std::vector<DesktopInfo> desktops,
                          const ImageReference& image, std::uint32_t unix_time) {
  while (!desktops.empty()) {
    AssignDesktopsRecord record{.unix_time = unix_time, .image = image};
    for (; !desktops.empty() && record.domain_uuids.size() < kMaxRecordDesktopCount;
         desktops.pop_back()) {
      record.domain_uuids[desktops.back().id] = desktops.back().owner_uuid;
    }
    TRY(writer.append_record(record));
  }
  return {};
}

// Only an order that can release a version for a removal uses the reserve. Others would exhaust it.
Status append_label_order(RepositoryWriter& writer, const ResetLabelRecord& record) {
  const ImageReference previous =
      writer.get_catalog().get_assignment(record.label, "", std::nullopt).image;
  const bool releases_version = !record.image.name.empty() && !previous.name.empty() &&
                                previous != record.image &&
                                (previous.version || previous.name != record.image.name);
  if (!releases_version) return writer.append_record(record);
  const std::uint32_t previous_serial = writer.get_catalog().order_serial;
  const auto make_update = [&](const Catalog& catalog) -> CatalogUpdate {
    const ImageAssignment assignment = catalog.get_assignment(record.label, "", std::nullopt);
    if (assignment.serial > previous_serial && assignment.image == record.image)
      return std::nullopt;
    return record;
  };
  return run_with_reserve(writer, [&] { return writer.update_catalog(make_update); });
}

}  // namespace

Task<Status> order_label_reset(CommandContext& context, std::string label,
                               std::optional<ImageReference> image) {
  CO_TRY(validate_label(label));
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  auto replies = CO_TRY(co_await list_labeled_desktops(context, label, {}));
  // A label whose desktops are gone must still be able to release its version.
  if (replies.status && replies.items.empty() &&
      !writer.get_catalog().label_orders.contains(label)) {
    co_return make_error(ErrorCode::kNotFound,
                         "no desktop has the label '{}'; see 'bootcache desktop list --all-hosts'",
                         label);
  }
  const std::uint32_t unix_time = CO_TRY(co_await select_order_time(context, writer));
  CO_TRY(append_label_order(writer, {unix_time, image.value_or(ImageReference{}), label}));
  const CatalogPosition position = writer.get_catalog().get_position();
  const ChangeReport report = co_await inform_daemons(context, writer);
  replies = CO_TRY(co_await list_labeled_desktops(context, label, position));
  std::vector<TableRow> rows = {{"DESKTOP", "HOST", "RESET"}};
  for (const DesktopInfo& desktop : replies.items) {
    rows.push_back(
        {desktop.id, desktop.host, desktop.has_pending_order ? "at the next power-on" : "done"});
  }
  print_table(rows);
  if (!replies.status) {
    fmt::print(
        stderr,
        "warning: the order is recorded, and applies by each desktop's next power-on, but {}\n",
        replies.status.error().message);
  }
  co_return check_majority(report, "the order");
}

Task<Result<ChangeReport>> order_desktop_assignment(CommandContext& context, ControlClient& agent,
                                                    ResetDesktopsRequest request,
                                                    std::vector<DesktopInfo> previous_desktops,
                                                    bool has_reset_all) {
  const ImageReference image = request.image.value_or(ImageReference{});
  const std::set<std::string> selected_ids(request.ids.begin(), request.ids.end());
  std::map<std::string, DesktopInfo> previous_by_id;
  for (const DesktopInfo& desktop : previous_desktops) previous_by_id[desktop.id] = desktop;
  const std::vector<DesktopInfo> all_desktops = CO_TRY(co_await agent.list_desktops());
  std::vector<DesktopInfo> desktops;
  bool changes_image = false;
  for (DesktopInfo desktop : all_desktops) {
    const DesktopInfo& previous = previous_by_id[desktop.id];
    const bool has_new_image = desktop.settings.image == image && previous.settings.image != image;
    const bool is_reset = has_reset_all || has_new_image ||
                          (desktop.settings.image == image && desktop.state == DesktopState::kNew);
    if (!selected_ids.contains(desktop.id) || !is_reset) continue;
    changes_image |= has_new_image;
    desktop.owner_uuid = desktop.settings.domain_uuid;
    // Agents up to release 0.4.0 do not store the domain of their settings.
    if (desktop.owner_uuid.empty()) {
      desktop.owner_uuid = request.defined_domains.contains(desktop.id)
                               ? request.defined_domains.at(desktop.id).domain_uuid
                               : previous.owner_uuid;
    }
    desktops.push_back(std::move(desktop));
  }
  if (desktops.empty()) co_return ChangeReport();
  // Unlike the writer's calls, this read has a timeout.
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader(kRepositoryTimeout));
  const Catalog& catalog = reader->get_catalog();
  CO_TRY(catalog.get_host(desktops.at(0).host));
  // Only a new record resets the progress of a removal.
  const RemovalProgress removal = CO_TRY(catalog.get_version(image)).removal;
  changes_image |= removal.overrides_assignments || !removal.confirmations.empty();
  // A script that repeats the command before each power-on must not grow the catalog.
  std::erase_if(desktops, [&](const DesktopInfo& desktop) {
    const std::string domain_uuid =
        desktop.owner_uuid.empty() ? desktop.settings.format_creation_key() : desktop.owner_uuid;
    const ImageAssignment newest =
        catalog.get_assignment(desktop.settings.label, desktop.id, domain_uuid);
    const ImageAssignment own = catalog.get_assignment("", desktop.id, domain_uuid);
    const auto defined = request.defined_domains.find(desktop.id);
    const bool is_superseded = defined != request.defined_domains.end() &&
                               defined->second.order_serial >= own.serial &&
                               defined->second.image != image;
    return !changes_image && !is_superseded && own.image == image &&
           own.domain_uuid == domain_uuid && own.serial == newest.serial;
  });
  const Status status = identify_ownerless_desktops(desktops);
  // An equal assignment may be that of a command that has missed its majority, or was killed.
  if (desktops.empty() && !catalog.has_had_outage_boots) {
    CO_TRY(status);
    if (catalog.has_leases()) co_await sleep_for(context.get_loop(), kLeaseExpiryDelay);
    co_return ChangeReport();
  }
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  const std::uint32_t unix_time = CO_TRY(co_await select_order_time(context, writer));
  CO_TRY(append_assignments(writer,
                            list_superseded_creation_keys(writer.get_catalog(), desktops, image),
                            image, unix_time));
  CO_TRY(append_assignments(writer, std::move(desktops), image, unix_time));
  const ChangeReport report =
      co_await announce_change(context.get_runtime(), context.get_network(), writer);
  // The agent must know this order, so that a later local command supersedes it.
  std::ignore = co_await agent.select_desktops(
      {{}, writer.get_catalog().sequence_number, writer.get_catalog().checksum});
  if (report.majority_status) CO_TRY(status);
  co_return report;
}

}  // namespace bootcache
