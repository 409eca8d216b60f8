#include "cli/admin/order_submission.h"

#include "cli/admin/agent_queries.h"
#include "cli/admin/repository_access.h"
#include "cli/framework/output.h"
#include "common/names.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxRecordDesktopCount = 256;

std::uint32_t get_order_time(CommandContext& context) {
  return static_cast<std::uint32_t>(context.get_loop().get_wall_time().time_since_epoch() / 1s);
}

Task<Result<AgentReplies<DesktopInfo>>> list_labeled_desktops(CommandContext& context,
                                                              std::string label,
                                                              std::uint64_t sequence_number) {
  AgentReplies<DesktopInfo> replies =
      CO_TRY(co_await query_agents(context, std::nullopt, &ControlClient::select_desktops,
                                   DesktopSelection{.sequence_number = sequence_number}));
  std::erase_if(replies.items,
                [&](const DesktopInfo& desktop) { return desktop.settings.label != label; });
  co_return replies;
}

const char* describe_order_result(const DesktopInfo& desktop) {
  if (!desktop.settings.order_serial) return "after the agent's upgrade";
  return desktop.has_pending_order ? "at the next power-on" : "done";
}

}  // namespace

Task<Status> order_label_reset(CommandContext& context, std::string label,
                               std::optional<ImageReference> image) {
  CO_TRY(validate_label(label));
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  auto replies = CO_TRY(co_await list_labeled_desktops(context, label, 0));
  // A label whose desktops are gone must still be able to release its version.
  if (replies.status && replies.items.empty() &&
      !writer.get_catalog().label_orders.contains(label)) {
    co_return make_error(ErrorCode::kNotFound,
                         "no desktop has the label '{}'; see 'bootcache desktop list --all-hosts'",
                         label);
  }
  CO_TRY(writer.append_record(
      ResetLabelRecord{get_order_time(context), image.value_or(ImageReference{}), label}));
  replies =
      CO_TRY(co_await list_labeled_desktops(context, label, writer.get_catalog().sequence_number));
  std::vector<TableRow> rows = {{"DESKTOP", "HOST", "RESET"}};
  for (const DesktopInfo& desktop : replies.items) {
    rows.push_back({desktop.id, desktop.host, describe_order_result(desktop)});
  }
  print_table(rows);
  if (!replies.status) {
    fmt::print(
        stderr,
        "warning: the order is recorded, and applies by each desktop's next power-on, but {}\n",
        replies.status.error().message);
  }
  co_return {};
}

Task<Status> order_desktop_assignment(CommandContext& context, ControlClient& agent,
                                      std::vector<std::string> ids, ImageReference image,
                                      bool changes_image) {
  std::vector<DesktopInfo> desktops = CO_TRY(co_await agent.list_desktops(ids));
  // Unlike the writer's calls, this read has a timeout.
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader(kRepositoryTimeout));
  const Catalog& catalog = reader->get_catalog();
  CO_TRY(catalog.get_host(desktops.at(0).host));
  // A script that repeats the command before each power-on must not grow the catalog.
  std::erase_if(desktops, [&](const DesktopInfo& desktop) {
    const ImageAssignment newest =
        catalog.get_assignment(desktop.settings.label, desktop.id, desktop.owner_uuid);
    return !changes_image && newest.image == image && newest.domain_uuid == desktop.owner_uuid &&
           catalog.desktop_assignments.contains(desktop.id) &&
           catalog.desktop_assignments.at(desktop.id).serial == newest.serial;
  });
  if (desktops.empty()) co_return {};
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  while (!desktops.empty()) {
    AssignDesktopsRecord record{.unix_time = get_order_time(context), .image = image};
    for (; !desktops.empty() && record.domain_uuids.size() < kMaxRecordDesktopCount;
         desktops.pop_back()) {
      record.domain_uuids[desktops.back().id] = desktops.back().owner_uuid;
    }
    CO_TRY(writer.append_record(record));
  }
  // The agent must know this order, so that a later local command supersedes it.
  std::ignore = co_await agent.select_desktops({ids, writer.get_catalog().sequence_number});
  co_return {};
}

}  // namespace bootcache
