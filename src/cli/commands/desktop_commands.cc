#include <algorithm>
#include <nlohmann/json.hpp>

#include "agent/control/control_json.h"
#include "agent/desktop/desktop_state_machine.h"
#include "cli/admin/agent_queries.h"
#include "cli/admin/order_submission.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "common/json.h"
#include "hypervisor/libvirt_daemon.h"

namespace bootcache {
namespace {

constexpr auto& kProtocolValue = kEnumValue<FrontendProtocol, kProtocolNames>;

constexpr ValueType<ImageReference> kImageValue = {
    "NAME[@VERSION]", parse_image_reference,
    [](const ImageReference& image) { return image.to_string(); }};

// A label must reach the agent unchanged through JSON, and through a domain's XML.
Result<std::string> parse_label(std::string_view text) {
  std::string label(text);
  if (Json::parse(encode_json(label)) == label && label.find("\uFFFE") == std::string::npos &&
      label.find("\uFFFF") == std::string::npos) {
    return label;
  }
  return make_error(ErrorCode::kInvalidArgument, "expected UTF-8 text without U+FFFE and U+FFFF");
}

constexpr ValueType<std::string> kLabelValue = {"TEXT", parse_label,
                                                [](const std::string& label) { return label; }};

struct DesktopResetArguments {
  ResetDesktopsRequest request;
  bool use_all_hosts = false;
};

struct DesktopListArguments {
  std::vector<std::string> ids;
  bool use_all_hosts = false;
};

// A new image or label is for the domain that is defined with the desktop.
DefinedDomains find_target_domains(const std::vector<std::string>& ids,
                                   const std::string& run_directory) {
  DefinedDomains domains = find_defined_domains(ids, run_directory);
  if (domains.size() < ids.size() && !can_read_domain_definitions()) {
    fmt::print(stderr,
               "warning: this user cannot read libvirt's domain definitions, so the new image or "
               "label is for the domain that was last configured or started with the desktop\n");
  }
  return domains;
}

Task<Status> run_create_command(CommandContext& context, const CreateDesktopsRequest& arguments) {
  ControlClient client = make_local_client(context);
  CreateDesktopsRequest request = arguments;
  request.defined_domains = find_defined_domains(request.ids, context.get_options().run_directory);
  const std::vector<DesktopInfo> desktops = CO_TRY(co_await client.create_desktops(request));
  std::string uris;
  for (const DesktopInfo& desktop : desktops) uris += desktop.uri + "\n";
  context.print_result(desktops, uris);
  co_return {};
}

// The agent cannot read libvirt's files, which show a save that no hook has reported.
Task<Status> check_unreported_saves(ControlClient& client, std::vector<std::string> ids) {
  const std::vector<DesktopInfo> desktops = CO_TRY(co_await client.list_desktops());
  for (const std::string& id : find_unreported_saves(desktops)) {
    if (std::ranges::count(ids, id) > 0) co_return make_saved_guest_error(id);
  }
  for (const DesktopInfo& desktop : desktops) {
    if (std::ranges::count(ids, desktop.id) > 0) CO_TRY(check_saves_are_readable(desktop));
  }
  co_return {};
}

Task<Status> run_reset_command(CommandContext& context, const DesktopResetArguments& arguments) {
  ResetDesktopsRequest request = arguments.request;
  if (arguments.use_all_hosts) {
    if (request.label.value_or("").empty() || !request.ids.empty() || request.is_forced) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "--all-hosts needs a nonempty --label, and excludes desktop IDs and --force");
    }
    co_return co_await order_label_reset(context, request.label.value_or(""), request.image);
  }
  if (request.ids.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "give either desktop IDs, or --label and --all-hosts");
  }
  ControlClient client = make_local_client(context);
  if (!request.is_forced) CO_TRY(co_await check_unreported_saves(client, request.ids));
  if (request.image || request.label)
    request.defined_domains = find_target_domains(request.ids, context.get_options().run_directory);
  if (!request.image) co_return co_await client.reset_desktops(request);
  const std::vector<DesktopInfo> desktops = CO_TRY(co_await client.list_desktops());
  const Status reset = co_await client.reset_desktops(request);
  // Hosts whose repository is read-only can reset their own desktops.
  const Result<ChangeReport> order =
      co_await order_desktop_assignment(context, client, request, desktops, reset.has_value());
  if (!order) {
    fmt::print(stderr,
               "warning: the new image applies only on this host, because it could not be recorded "
               "in the catalog: {}\n",
               order.error().message);
  }
  co_return reset&& order ? check_majority(*order, "the assignment") : reset;
}

Task<Status> run_delete_command(CommandContext& context, const DeleteDesktopsRequest& arguments) {
  ControlClient client = make_local_client(context);
  if (!arguments.is_forced) CO_TRY(co_await check_unreported_saves(client, arguments.ids));
  co_return co_await client.delete_desktops(arguments.ids, arguments.is_forced);
}

void print_desktop_table(const std::vector<DesktopInfo>& desktops) {
  std::vector<TableRow> rows = {
      {"DESKTOP", "HOST", "STATE", "IMAGE", "VERSION", "OVERLAY", "FRONTEND", "GUEST", "LABEL"}};
  for (const DesktopInfo& desktop : desktops) {
    rows.push_back({desktop.id, desktop.host,
                    std::string(kDesktopStateNames[static_cast<std::size_t>(desktop.state)]),
                    desktop.settings.image.to_string(),
                    desktop.version ? std::to_string(*desktop.version) : "",
                    format_size(desktop.overlay_bytes),
                    kProtocolValue.format_value(desktop.settings.protocol),
                    std::string(kGuestStateNames[static_cast<std::size_t>(desktop.guest_state)]),
                    desktop.settings.label});
    if (!desktop.error.empty()) fmt::print(stderr, "{}: {}\n", desktop.id, desktop.error);
  }
  print_table(rows);
}

Task<Status> run_desktop_list_command(CommandContext& context,
                                      const DesktopListArguments& arguments) {
  if (arguments.use_all_hosts && !arguments.ids.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "give either desktop IDs or --all-hosts");
  }
  const bool is_local = !arguments.use_all_hosts;
  const AgentReplies<DesktopInfo> replies = CO_TRY(
      co_await query_agents(context, is_local, &ControlClient::list_desktops, arguments.ids));
  if (context.get_options().use_json) {
    print_json(replies.items);
  } else {
    print_desktop_table(replies.items);
  }
  const std::string leftovers = is_local ? describe_leftover_desktops(replies.items) : "";
  if (!leftovers.empty()) fmt::print(stderr, "Warning: {}\n", leftovers);
  co_return replies.status;
}

void add_create_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "desktop create",
       .summary = "Create desktops on this host and print their URIs",
       .example = "b12-01 b12-02 --image win11 --label B12",
       .details = "A desktop gets its version when a client first opens it, and keeps that version "
                  "and its writes until 'desktop reset'. Creating an existing desktop changes only "
                  "its label, and fails if its image or front end differs."},
      run_create_command);
  DesktopSettings& settings = arguments.settings;
  command.add_positional("ID", arguments.ids, "Desktop IDs");
  command
      .add_option("image", kImageValue, settings.image,
                  "The image; without @VERSION, each boot gets the current version")
      .set_required();
  command.add_option("frontend", kProtocolValue, settings.protocol,
                     "nbd, or vhost-user to print socket paths for vhost-user-blk");
  command
      .add_option("label", kLabelValue, settings.label,
                  "Text that groups desktops in 'boot list', such as a room")
      .restrict_to_command();
  command
      .add_flag("volatile-writes", settings.has_volatile_writes,
                "Flushes do not wait for the disk; after a host crash, the desktop needs a reset")
      .restrict_to_command();
  command.add_run_directory_option();
  command.add_json_flag();
}

void add_reset_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "desktop reset",
       .summary = "Discard desktops' writes, so that their next open is a new boot",
       .example = "b12-01 b12-02 --image win11@4",
       .details = "It is refused while a desktop's client process is connected, or is waiting to "
                  "reconnect after a restart of the agent, and while its guest is saved.\n\nWith "
                  "--all-hosts, it records an order in the repository. Each unused desktop with "
                  "--label is reset now, and every other one at its next power-on, on any host."},
      run_reset_command);
  command.add_positional("ID", arguments.request.ids, "Desktop IDs of this host")
      .set_required(false);
  command.add_flag("all-hosts", arguments.use_all_hosts, "Reset every desktop that has --label")
      .restrict_to_command();
  command.add_option("image", kImageValue, arguments.request.image, "Also change the image")
      .restrict_to_command();
  command
      .add_option("label", kLabelValue, arguments.request.label,
                  "Also change the label; with --all-hosts, select the desktops")
      .restrict_to_command();
  command
      .add_flag("force", arguments.request.is_forced,
                "Also discard a saved guest's writes, remove the owning domain, and revoke a "
                "client that has yet to reconnect")
      .restrict_to_command();
  command.add_run_directory_option();
}

void add_delete_command(CommandSet& commands) {
  auto [command, arguments] =
      commands.add_command({.name = "desktop delete",
                            .summary = "Delete desktops that are not in use, with their writes",
                            .example = "b12-01 b12-02"},
                           run_delete_command);
  command.add_positional("ID", arguments.ids, "Desktop IDs");
  command.add_flag("force", arguments.is_forced, "Also delete the disk of a saved guest")
      .restrict_to_command();
  command.add_run_directory_option();
}

void add_desktop_list_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "desktop list",
       .summary = "List desktops with their states and versions",
       .example = "--all-hosts",
       .details = "States: new (the next open is a boot), connected, reconnecting (its client "
                  "outlived a restart of the agent), disconnected (it keeps its version and "
                  "writes), and damaged (opens are refused)."},
      run_desktop_list_command);
  command.add_positional("ID", arguments.ids, "Desktop IDs of this host; the default is all")
      .set_required(false);
  command.add_flag("all-hosts", arguments.use_all_hosts, "Ask every registered agent");
  command.add_run_directory_option();
  command.add_json_flag();
}

}  // namespace

void add_desktop_commands(CommandSet& commands) {
  add_create_command(commands);
  add_reset_command(commands);
  add_delete_command(commands);
  add_desktop_list_command(commands);
}

}  // namespace bootcache
