#include "cli/hypervisor/libvirt_hook.h"

#include <algorithm>

#include "agent/desktop/desktop_store.h"
#include "cli/hypervisor/libvirt_domain.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr Duration kAgentPollInterval = 100ms;

// An agent that lacks the method is about to be restarted by a package upgrade.
bool is_agent_absent(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kUnsupported;
}

// Whether libvirt starts the guest with memory that no "restore" call has matched to the disk.
bool loads_foreign_memory(const std::optional<std::string>& async_job) {
  return async_job == "snapshot" || async_job == "migration in";
}

// libvirt 9.0 passes no shutoff reason, but its status file names the job until "stopped" returns.
void set_stop_reason(GuestEvent& event, const std::string& reason,
                     const std::optional<std::string>& async_job, bool has_daemon) {
  if (async_job ? async_job == "save" : reason == "saved") {
    event.stop_reason = StopReason::kSave;
  } else if (async_job) {
    event.stop_reason = StopReason::kPowerOff;
    event.has_guest_run = async_job != "start" && !loads_foreign_memory(async_job);
  } else if (reason != "-") {
    event.stop_reason = StopReason::kPowerOff;
    // `virsh destroy` can also end a start.
    if (reason == "shutdown" || reason == "failed") event.has_guest_run = reason == "shutdown";
  } else if (has_daemon && !event.saved_run) {
    event.has_guest_run = false;  // A start that succeeds gets a label.
  }
}

// One call of the hook for a domain that has a desktop.
class DomainHook {
 public:
  DomainHook(const HookEnvironment& environment, const HookCall& call, const DomainDesktop& domain)
      : environment_(environment),
        call_(call),
        domain_(domain),
        deadline_(environment.loop.get_time() + environment.agent_timeout) {}

  Task<Result<std::string>> run_operation(GuestEventType type) {
    const GuestEvent event = make_guest_event(type);
    const Result<DesktopInfo> reply = co_await report_to_desktops(event);
    if (!reply && type == GuestEventType::kRestore && event.has_managed_save) {
      // libvirt 11.3 deletes the managed save image if "restore" fails, so "prepare" fails instead.
      co_return set_domain_refusal(call_.domain_xml, reply.error().message);
    }
    const GuestRun run = CO_TRY(reply).run;
    // The live XML names the run, so that a save image does too. Only "restore" can edit that XML.
    if (type == GuestEventType::kRestore && domain_.run) {
      co_return set_domain_run(call_.domain_xml, {run.boot_id, run.epoch + 1});
    }
    if (type == GuestEventType::kStarted && environment_.daemon != nullptr && domain_.run != run) {
      environment_.daemon->start_run_label_update(domain_.domain_id, run);
    }
    co_return "";
  }

 private:
  [[nodiscard]] GuestEvent make_guest_event(GuestEventType type) const {
    const LibvirtDaemon* daemon = environment_.daemon;
    const auto async_job =
        daemon != nullptr ? daemon->read_async_job(call_.domain_name) : std::nullopt;
    GuestEvent event{
        .id = domain_.id,
        .type = type,
        .domain_uuid = domain_.domain_uuid,
        .domain_name = call_.domain_name,
        .is_configured_domain =
            domain_.configured_uuid == domain_.domain_uuid && !domain_.configured_uuid.empty(),
        .has_managed_save = daemon != nullptr && daemon->has_managed_save(call_.domain_name),
        .loads_foreign_memory = loads_foreign_memory(async_job),
        .saved_run = domain_.run,
        .hardware_uuid = domain_.hardware_uuid};
    if (event.is_stop()) set_stop_reason(event, call_.shutoff_reason, async_job, daemon != nullptr);
    return event;
  }

  // Returns the first error, or the domain's own desktop. Every desktop gets a stop.
  Task<Result<DesktopInfo>> report_to_desktops(GuestEvent event) {
    Result<DesktopInfo> reply = co_await report_until_deadline(event);
    event.saved_run.reset();
    for (const std::string& id : domain_.other_disk_ids) {
      if (!reply && !event.is_stop()) break;
      event.id = id;
      const Result<DesktopInfo> other_reply = co_await report_until_deadline(event);
      // Another program may own that socket.
      if (reply && !other_reply && other_reply.error().code != ErrorCode::kNotFound) {
        reply = other_reply;
      }
    }
    co_return reply;
  }

  Task<Result<DesktopInfo>> report_until_deadline(GuestEvent event) {
    while (true) {
      Result<DesktopInfo> reply = co_await report_event(event);
      if (reply || reply.error().code == ErrorCode::kNotFound) co_return reply;
      // Nothing repeats a stop, and the host may be shutting down.
      if (event.is_stop() &&
          co_await queue_guest_stop(environment_.loop, environment_.desktop_storage, event)) {
        // An agent that has started meanwhile has not read the queue.
        co_return (co_await report_event(event)).value_or(DesktopInfo{});
      }
      if (!is_agent_absent(reply.error()) || environment_.loop.get_time() >= deadline_) {
        co_return reply;
      }
      co_await sleep_for(environment_.loop, kAgentPollInterval);
    }
  }

  Task<Result<DesktopInfo>> report_event(GuestEvent event) {
    ControlClient& agent = environment_.agent;
    if (event.is_stop() || event.type == GuestEventType::kStarted) {
      co_return co_await agent.report_guest_event(std::move(event));
    }
    CO_TRY(check_attachment());
    Result<std::vector<DesktopInfo>> desktops = co_await agent.list_desktops({event.id});
    const bool is_missing = !desktops && desktops.error().code == ErrorCode::kNotFound;
    if (!desktops && !(is_missing && event.is_prepare() && event.id == domain_.id)) {
      co_return Failure(desktops.error());
    }
    const DesktopInfo desktop = is_missing ? DesktopInfo{} : desktops->at(0);
    if (desktop.owner_uuid != event.domain_uuid) {
      CO_TRY(check_not_copy());
      if (environment_.daemon == nullptr || !environment_.daemon->has_domain(desktop.owner_uuid)) {
        event.undefined_owner_uuid = desktop.owner_uuid;
      }
    }
    // A saved guest may resume, because its XML cannot change until it is powered off.
    if (event.type == GuestEventType::kPrepare && !event.has_managed_save &&
        desktop.guest_state != GuestState::kSaved) {
      CO_TRY(domain_.lifecycle_status);
    }
    if (is_missing) {
      CO_TRY(co_await agent.create_desktops({.ids = {event.id},
                                             .settings = domain_.initial_settings,
                                             .domain_uuid = event.domain_uuid}));
    }
    Result<DesktopInfo> reply = co_await agent.report_guest_event(event);
    // The agent of release 0.2 cannot decode kStart, which only repeats kPrepare.
    if (!reply && event.type == GuestEventType::kStart &&
        reply.error().code == ErrorCode::kInvalidArgument) {
      co_return desktop;
    }
    co_return reply;
  }

  [[nodiscard]] Status check_attachment() const {
    if (!domain_.refusal.empty()) return Failure({ErrorCode::kFailedPrecondition, domain_.refusal});
    if (domain_.is_attached_directly) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "desktop '{1}' is not a disk of domain {0}, or is under a snapshot's layer, "
                      "whose writes would reach the next user; attach it again with 'virsh dumpxml "
                      "--inactive --security-info {0} | bootcache desktop config {1} --domain - | "
                      "virsh define /dev/stdin'",
                      call_.domain_name, domain_.id);
  }

  // A domain whose original is gone is that domain's replacement.
  [[nodiscard]] Status check_not_copy() const {
    const std::string& original_uuid = domain_.configured_uuid;
    if (original_uuid.empty() || original_uuid == domain_.domain_uuid ||
        (environment_.daemon != nullptr && !environment_.daemon->has_domain(original_uuid))) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "domain {} is a copy of the domain with UUID {}, which desktop '{}' belongs "
                      "to; {}",
                      call_.domain_name, original_uuid, domain_.id,
                      format_own_desktop_advice(call_.domain_name));
  }

  const HookEnvironment& environment_;
  const HookCall& call_;
  const DomainDesktop& domain_;
  TimePoint deadline_;
};

}  // namespace

bool is_handled_operation(std::string_view operation) {
  return operation == "migrate" || std::ranges::count(kGuestEventNames, operation) > 0;
}

Task<Result<std::string>> run_libvirt_hook(const HookEnvironment& environment, HookCall call) {
  const std::optional<DomainDesktop> domain = CO_TRY(find_domain_desktop(call.domain_xml));
  if (!domain) co_return "";
  if (call.operation == "migrate") {
    // Only a running guest's XML has a run. If that is missing, the open or "started" is refused.
    if (!domain->run) co_return "";
    co_return make_error(
        ErrorCode::kUnsupported,
        "domain {} cannot migrate, because the writes of desktop {} are on the "
        "source host's disk; shut it down, and migrate it with --offline --persistent. If it is "
        "shut off, it was defined from a running guest's XML; run 'desktop config' on that XML",
        call.domain_name, domain->id);
  }
  const auto* const name = std::ranges::find(kGuestEventNames, call.operation);
  DomainHook hook(environment, call, *domain);
  co_return co_await hook.run_operation(
      static_cast<GuestEventType>(name - kGuestEventNames.begin()));
}

}  // namespace bootcache
