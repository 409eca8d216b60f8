#include <algorithm>

#include "cli/admin/agent_queries.h"
#include "cli/commands/commands.h"
#include "cli/hypervisor/libvirt_daemon.h"
#include "cli/hypervisor/libvirt_domain.h"

// Translates libvirt's hook calls to guest events; the agent decides. journal/libvirt.md lists the
// sequences of calls.

namespace bootcache {
namespace {

struct HookArguments {
  std::string domain_name;
  std::string operation;
  std::vector<std::string> extra_arguments;  // The sub-operation, then the shutoff reason or "-".
  std::string run_directory;
};

// libvirt 9.0 passes no shutoff reason, but its status file names the job until "stopped" returns.
StopReason get_stop_reason(const HookArguments& arguments,
                           const std::optional<std::string>& async_job) {
  if (async_job) return async_job == "save" ? StopReason::kSave : StopReason::kPowerOff;
  const std::string reason =
      arguments.extra_arguments.size() > 1 ? arguments.extra_arguments[1] : "-";
  if (reason == "saved") return StopReason::kSave;
  return reason == "-" ? StopReason::kUnknown : StopReason::kPowerOff;
}

GuestEvent make_guest_event(GuestEventType type, const HookArguments& arguments,
                            const DomainDesktop& desktop,
                            const std::optional<LibvirtDaemon>& daemon) {
  const auto async_job = daemon ? daemon->read_async_job(arguments.domain_name) : std::nullopt;
  return {.id = desktop.id,
          .type = type,
          .domain_uuid = desktop.domain_uuid,
          .domain_name = arguments.domain_name,
          .is_configured_domain = !desktop.configured_uuid.empty(),
          .has_managed_save = daemon && daemon->has_managed_save(arguments.domain_name),
          .reverts_snapshot = async_job == "snapshot",
          .saved_run = desktop.run,
          .stop_reason = get_stop_reason(arguments, async_job)};
}

// The checks that need only the XML, and so also work on a host that lacks the desktop.
Status check_domain(const DomainDesktop& desktop, const std::string& domain_name) {
  if (!desktop.refusal.empty()) return Failure({ErrorCode::kFailedPrecondition, desktop.refusal});
  if (desktop.is_copy()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "domain {} is a copy of the domain with UUID {}, which desktop '{}' belongs "
                      "to; {}",
                      domain_name, desktop.configured_uuid, desktop.id,
                      format_own_desktop_advice(domain_name));
  }
  if (desktop.is_attached_directly) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{1}' is not a disk of domain {0}, or is under a snapshot's layer, "
                    "whose writes would reach the next user; attach it again with 'virsh dumpxml "
                    "--inactive --security-info {0} | bootcache desktop config {1} --domain - | "
                    "virsh define /dev/stdin'",
                    domain_name, desktop.id);
}

Task<Result<DesktopInfo>> report_event(ControlClient& agent, const DomainDesktop& desktop,
                                       GuestEvent event) {
  if (event.type == GuestEventType::kRestore || event.type == GuestEventType::kPrepare) {
    CO_TRY(check_domain(desktop, event.domain_name));
  }
  if (event.type == GuestEventType::kPrepare) {
    const auto desktops = co_await agent.list_desktops({desktop.id});
    if (!desktops && desktops.error().code == ErrorCode::kNotFound) {
      CO_TRY(co_await agent.create_desktops(
          {.ids = {desktop.id}, .settings = desktop.initial_settings}));
    }
  }
  co_return co_await agent.report_guest_event(std::move(event));
}

Task<Status> run_hook_command(CommandContext& context, const HookArguments& arguments) {
  const auto* const name = std::ranges::find(kGuestEventNames, arguments.operation);
  // Any other operation must succeed: libvirt kills a running guest if "reconnect" fails.
  if (name == kGuestEventNames.end() && arguments.operation != "migrate") co_return {};
  const std::string xml = CO_TRY(read_domain_xml("-"));
  const std::optional<DomainDesktop> desktop = CO_TRY(find_domain_desktop(xml));
  if (!desktop) co_return {};
  if (arguments.operation == "migrate") {
    co_return make_error(ErrorCode::kUnsupported,
                         "domain {} cannot migrate, because the writes of desktop {} are on the "
                         "source host's disk; shut it down and start it on this host",
                         arguments.domain_name, desktop->id);
  }
  const auto type = static_cast<GuestEventType>(name - kGuestEventNames.begin());
  const std::optional<LibvirtDaemon> daemon = LibvirtDaemon::find_calling_daemon();
  const GuestEvent event = make_guest_event(type, arguments, *desktop, daemon);
  // libvirt also reports a stop after check_domain has refused a start.
  if (event.is_stop() && (desktop->is_copy() || !desktop->refusal.empty())) co_return {};
  ControlClient agent = make_local_client(context, arguments.run_directory);
  const Result<DesktopInfo> reply = co_await report_event(agent, *desktop, event);
  if (!reply && type == GuestEventType::kRestore && event.has_managed_save) {
    // libvirt 11.3 deletes the managed save image if "restore" fails, so "prepare" fails instead.
    fmt::print("{}", CO_TRY(set_domain_refusal(xml, reply.error().message)));
    co_return {};
  }
  const DesktopInfo info = CO_TRY(reply);

  // The live XML names the run, so that a save image does too. Only "restore" can edit that XML.
  if (type == GuestEventType::kRestore && desktop->run) {
    fmt::print("{}", CO_TRY(set_domain_run(xml, {info.run.boot_id, info.run.epoch + 1})));
  }
  if (type == GuestEventType::kStarted && daemon && desktop->run != info.run) {
    // Without it, a later restore is checked against the guest state only.
    std::ignore = daemon->start_live_metadata_update(desktop->domain_id, kRunNamespace,
                                                     format_run_element(info.run));
  }
  co_return {};
}

}  // namespace

void add_libvirt_hook_command(CommandSet& commands) {
  commands.add_group("hook", "Entry points for hypervisor managers");
  auto [command, arguments] = commands.add_command(
      {.name = "hook libvirt",
       .summary = "Act as libvirt's qemu hook",
       .example = "b12-01 prepare begin - < b12-01.xml",
       .details = "It reads the domain XML from stdin. For a domain that 'desktop config' "
                  "prepared, it gives each power-on a clean disk, lets a saved guest resume only "
                  "on the disk that it left, and refuses clones, snapshot reverts and migration. "
                  "It ignores other domains."},
      run_hook_command);
  command.add_positional("DOMAIN", arguments.domain_name, "Name of the domain");
  command.add_positional("OPERATION", arguments.operation, "Such as prepare or restore");
  command.add_positional("EXTRA", arguments.extra_arguments, "The sub-operation and shutoff reason")
      .set_required(false);
  command.add_run_directory_option(arguments.run_directory);
}

}  // namespace bootcache
