#include "hypervisor/libvirt_hook.h"

#include <unistd.h>

#include <algorithm>

#include "agent/desktop/desktop_store.h"
#include "common/async/async.h"
#include "hypervisor/libvirt_domain.h"

namespace bootcache {
namespace {

constexpr Duration kAgentPollInterval = 100ms;
// The time that a guest's monitor gets to report the removal of a managed save image.
constexpr Duration kSaveRemovalDelay = 3s;
// `virsh destroy` writes the status file and the log's line at about the same time.
constexpr std::uint64_t kMaxStatusDelayMs = 200;
constexpr std::uint64_t kMinSaveDurationMs = 10;

// Whether libvirt starts the guest with memory that no "restore" call has matched to the disk.
bool loads_foreign_memory(const std::optional<std::string>& async_job) {
  return async_job == "snapshot" || async_job == "migration in";
}

// Applies one of libvirt's shutoff reasons.
void apply_shutoff_reason(GuestEvent& event, const std::string& reason) {
  event.stop_reason = reason == "saved" ? StopReason::kSave : StopReason::kPowerOff;
  // `virsh destroy` can also end a start, and "daemon" is a restarted daemon that ends one.
  if (reason == "shutdown" || reason == "failed" || reason == "daemon")
    event.has_guest_run = reason == "shutdown";
}

// libvirt 9.0 passes no shutoff reason, but its status file names the job until "stopped" returns.
void set_stop_reason(GuestEvent& event, const std::string& reason,
                     const std::optional<std::string>& async_job, bool has_daemon) {
  if (async_job == "save" || reason == "saved") {
    event.stop_reason = StopReason::kSave;
  } else if (async_job) {
    event.stop_reason = StopReason::kPowerOff;
    event.has_guest_run = async_job != "start" && !loads_foreign_memory(async_job);
  } else if (reason != "-") {
    apply_shutoff_reason(event, reason);
  } else if (has_daemon && !event.saved_run) {
    event.has_guest_run = false;  // A start that succeeds gets a label.
  }
}

StopReason get_stop_reason(const std::optional<LoggedStop>& stop) {
  if (!stop) return StopReason::kUnknown;
  return stop->reason == "saved" ? StopReason::kSave : StopReason::kPowerOff;
}

// The job is wrong if libvirt could not update its status file, or if a save was interrupted. The
// log has the actual reason, unless its line is older than that file.
void apply_logged_stop(GuestEvent& event, const LoggedStop& stop, std::uint64_t status_time_ms) {
  if (stop.time_ms + kMaxStatusDelayMs < status_time_ms) return;
  if (stop.reason != "saved" && stop.reason != "destroyed" && stop.reason != "shutdown") {
    if (event.stop_reason == StopReason::kUnknown) apply_shutoff_reason(event, stop.reason);
    return;
  }
  event.stop_reason = get_stop_reason(stop);
  event.has_guest_run = true;
  // A save writes that file before its image. A later time is from a restart of libvirt.
  if (stop.reason != "saved" || status_time_ms + kMinSaveDurationMs <= stop.time_ms) {
    event.min_image_time_ms = status_time_ms;
  }
}

template <typename T>
std::optional<T> find_map_value(const std::map<std::string, T>& values, const std::string& key) {
  return values.contains(key) ? std::optional(values.at(key)) : std::nullopt;
}

// One call of the hook for a domain that has a desktop.
class DomainHook {
 public:
  DomainHook(const HookEnvironment& environment, const HookCall& call, DomainDesktop domain)
      : environment_(environment),
        call_(call),
        domain_(std::move(domain)),
        deadline_(environment.loop.get_time() + environment.agent_timeout) {}

  Task<Result<std::string>> run_operation(GuestEventType type) {
    GuestEvent event = make_guest_event(type);
    if (type == GuestEventType::kRestore && environment_.daemon != nullptr) identify_image(event);
    if (event.is_prepare() && event.saved_run && environment_.daemon != nullptr)
      identify_image(event);
    if (type == GuestEventType::kStarted && environment_.daemon != nullptr) {
      environment_.daemon->sync_log(call_.domain_name);
    }
    const Result<DesktopRuns> reply = co_await report_to_desktops(event);
    if (!reply && type == GuestEventType::kRestore && event.has_managed_save) {
      // libvirt 11.3 deletes the managed save image if "restore" fails, so "prepare" fails instead.
      co_return set_domain_refusal(call_.domain_xml, reply.error().message);
    }
    DesktopRuns other_runs = CO_TRY(reply);
    if (type == GuestEventType::kRestore) {
      for (auto& [id, next_run] : other_runs) ++next_run.epoch;
    }
    const GuestRun run = other_runs.extract(domain_.id).mapped();
    // The live XML names the run, so that a save image does too. Only "restore" can edit that XML.
    if (type == GuestEventType::kRestore)
      co_return set_domain_run(call_.domain_xml, run, other_runs);
    if (type == GuestEventType::kStarted && environment_.daemon != nullptr) {
      if (domain_.run != run || domain_.other_runs != other_runs) {
        environment_.daemon->start_run_label_update(domain_.domain_id, run, other_runs);
      }
      environment_.daemon->start_lifecycle_monitor(call_.domain_name, domain_.domain_id);
    }
    co_return "";
  }

 private:
  [[nodiscard]] GuestEvent make_guest_event(GuestEventType type) const {
    const LibvirtDaemon* daemon = environment_.daemon;
    const auto async_job =
        daemon != nullptr ? daemon->read_async_job(call_.domain_name) : std::nullopt;
    GuestEvent event{.id = domain_.id,
                     .type = type,
                     .domain_uuid = domain_.domain_uuid,
                     .domain_name = call_.domain_name,
                     .is_configured_domain = domain_.configured_uuid == domain_.domain_uuid &&
                                             !domain_.configured_uuid.empty(),
                     .loads_foreign_memory = loads_foreign_memory(async_job),
                     .saved_run = domain_.run,
                     .hardware_uuid = domain_.hardware_uuid,
                     .call_time_ms = to_unix_milliseconds(environment_.loop.get_wall_time()),
                     .configured_settings = domain_.initial_settings,
                     .is_from_monitor = call_.is_from_monitor};
    event.snapshot_count = domain_.snapshot_count;
    event.has_managed_save = call_.has_managed_save;
    // A status file without any job is outdated, or a restarted daemon has dropped its job.
    const bool lacks_job = async_job == "none" && !daemon->has_destroy_job(call_.domain_name);
    if (event.is_stop()) {
      set_stop_reason(event, call_.shutoff_reason, lacks_job ? std::nullopt : async_job,
                      daemon != nullptr && !lacks_job);
    }
    if (daemon == nullptr) return event;
    const std::optional<LoggedStop> logged_stop = daemon->read_logged_stop(call_.domain_name);
    if (!event.is_stop()) {
      event.logged_stop_reason = get_stop_reason(logged_stop);
    } else if (async_job && logged_stop && event.has_guest_run != false) {
      apply_logged_stop(event, *logged_stop, daemon->read_status_time_ms(call_.domain_name));
    }
    event.has_managed_save = daemon->has_managed_save(call_.domain_name, event.min_image_time_ms);
    return event;
  }

  // `virsh restore --xml` replaces the XML that the hook gets, so the image's own labels count.
  void identify_image(GuestEvent& event) {
    for (const SaveImageHeader& image :
         environment_.daemon->list_restored_images(call_.domain_name)) {
      const auto saved = find_domain_desktop(image.domain_xml).value_or(std::nullopt);
      if (!saved || saved->domain_uuid != domain_.domain_uuid) continue;
      // Either of two concurrent restores may be this one, so the older image decides.
      if (event.image_time_ms != 0 && event.image_time_ms < image.time_ms) continue;
      event.image_time_ms = image.time_ms;
      if (!saved->run || event.is_prepare()) continue;
      event.saved_run = saved->run;
      event.snapshot_count = saved->snapshot_count;
      domain_.other_runs = saved->other_runs;
    }
  }

  [[nodiscard]] bool is_other_disk(const std::string& id) const {
    return domain_.other_disk_ids.contains(id) || domain_.layered_disk_ids.contains(id);
  }

  // Returns `event` for another desktop of the domain.
  [[nodiscard]] GuestEvent make_other_event(GuestEvent event, const std::string& id) const {
    event.id = id;
    event.is_further_desktop = true;
    // `desktop config` reassigns only the desktop that it names.
    event.is_configured_domain = false;
    event.saved_run = find_map_value(domain_.other_runs, id);
    event.configured_settings = domain_.find_settings(id);
    if (!is_other_disk(id) && event.stop_reason == StopReason::kSave) {
      // The saved guest does not need a desktop that was detached.
      event.stop_reason = StopReason::kPowerOff;
      event.has_guest_run = true;
      event.has_managed_save = false;
    }
    return event;
  }

  // Returns the first error, or each desktop's run. Every desktop gets a stop.
  Task<Result<DesktopRuns>> report_to_desktops(GuestEvent event) {
    std::set<std::string> other_ids = domain_.other_disk_ids;
    other_ids.insert(domain_.layered_disk_ids.begin(), domain_.layered_disk_ids.end());
    if (event.is_stop()) {
      for (const auto& [id, run] : domain_.other_runs) other_ids.insert(id);
    }
    std::vector events = {event};
    for (const std::string& id : other_ids) events.push_back(make_other_event(event, id));
    Result<DesktopRuns> runs = DesktopRuns();
    for (const GuestEvent& desktop_event : events) {
      if (!runs && !event.is_stop()) break;
      const Result<DesktopInfo> reply = co_await report_to_desktop(desktop_event);
      if (runs && reply) runs->emplace(desktop_event.id, reply->run);
      // Another program may own another disk's socket.
      if (runs && !reply &&
          (desktop_event.id == domain_.id || reply.error().code != ErrorCode::kNotFound)) {
        runs = Failure(reply.error());
      }
    }
    co_return runs;
  }

  Task<Result<DesktopInfo>> report_to_desktop(GuestEvent event) {
    Result<DesktopInfo> reply = co_await report_until_deadline(event);
    if (reply || event.type != GuestEventType::kPrepare || event.is_further_desktop ||
        reply.error().code != ErrorCode::kFailedPrecondition) {
      co_return reply;
    }
    event.is_further_desktop = co_await prepare_other_used_desktop(event);
    if (!event.is_further_desktop) co_return reply;
    co_return co_await report_until_deadline(event);
  }

  // Returns whether another desktop, on which this domain's guest ended without a report, accepts
  // the power-on `event` on its own evidence. After a resume, that requires a write, which has
  // invalidated the save image.
  Task<bool> prepare_other_used_desktop(GuestEvent event) {
    for (const std::string& id : domain_.other_disk_ids) {
      const std::vector ids = {id};
      const auto desktops = co_await environment_.agent.list_desktops(ids);
      if (!desktops || desktops->at(0).owner_uuid != event.domain_uuid ||
          desktops->at(0).guest_state != GuestState::kUnknown) {
        continue;
      }
      GuestEvent other_event = make_other_event(event, id);
      other_event.is_further_desktop = false;
      if (co_await report_event(other_event)) co_return true;
    }
    co_return false;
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
      if (reply.error().code != ErrorCode::kUnavailable ||
          environment_.loop.get_time() >= deadline_) {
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
    if (!domain_.refusal.empty())
      co_return Failure({ErrorCode::kFailedPrecondition, domain_.refusal});
    Result<std::vector<DesktopInfo>> desktops = co_await agent.list_desktops({event.id});
    const bool is_missing = !desktops && desktops.error().code == ErrorCode::kNotFound;
    if (!desktops && !(is_missing && event.is_prepare() && event.configured_settings)) {
      if (is_missing && event.id != domain_.id) CO_TRY(check_foreign_socket(event));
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
    if (event.is_prepare() && !event.has_managed_save &&
        desktop.guest_state != GuestState::kSaved) {
      CO_TRY(check_attachment(event.id));
      if (event.type == GuestEventType::kPrepare) CO_TRY(domain_.lifecycle_status);
    }
    if (is_missing) {
      const auto created = co_await agent.create_desktops(
          {.ids = {event.id},
           .settings = event.configured_settings.value_or(DesktopSettings{}),
           .domain_uuid = event.domain_uuid});
      // The caller takes kNotFound for a socket that is not a desktop's.
      if (!created && created.error().code == ErrorCode::kNotFound) {
        co_return Failure({ErrorCode::kFailedPrecondition, created.error().message});
      }
      CO_TRY(created);
    }
    co_return co_await agent.report_guest_event(event);
  }

  // Whether the disk `event.id`, which is not a desktop of this host, can belong to another
  // program.
  [[nodiscard]] Status check_foreign_socket(const GuestEvent& event) const {
    const std::string path = fmt::format("{}/{}.sock", domain_.socket_directory, event.id);
    // Another hook can create the socket during "prepare".
    const bool is_desktop =
        event.type == GuestEventType::kRestore
            ? event.saved_run || event.configured_settings
            : event.type == GuestEventType::kStart && ::access(path.c_str(), F_OK) != 0;
    if (!is_desktop) return {};
    return make_error(
        ErrorCode::kFailedPrecondition,
        "desktop '{1}' of domain {0} does not exist on this host; restore a saved guest "
        "on the host that saved it, or run 'bootcache desktop create {1} --image IMAGE' "
        "before a power-on",
        call_.domain_name, event.id);
  }

  [[nodiscard]] Status check_attachment(const std::string& id) const {
    if (domain_.layered_disk_ids.contains(id)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "desktop '{1}' of domain {0} is under a snapshot's layer, whose writes would "
          "reach the next user; make it the disk's <source> again with 'virsh edit'",
          call_.domain_name, id);
    }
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
  DomainDesktop domain_;
  TimePoint deadline_;
};

// An offline migration moves neither the save image nor the writes.
Task<Status> check_not_saved_elsewhere(const HookEnvironment& environment, std::string domain_name,
                                       DomainDesktop domain) {
  const GuestEvent query{
      .id = domain.id, .domain_uuid = domain.domain_uuid, .saved_host = domain.saved_host};
  auto desktops = co_await environment.agent.find_saved_guests(query);
  if (desktops && !desktops->empty()) {
    co_await sleep_for(environment.loop, kSaveRemovalDelay);
    desktops = co_await environment.agent.find_saved_guests(query);
  }
  if (CO_TRY(desktops).empty()) co_return {};
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "domain {0} cannot migrate, because its guest is saved on host {1}; resume it "
      "there and shut it down, or discard it there with 'bootcache desktop reset {2} --force'",
      domain_name, desktops->front().host, domain.id);
}

}  // namespace

bool is_handled_operation(std::string_view operation) {
  return operation == "migrate" || operation == "reconnect" ||
         std::ranges::count(kGuestEventNames, operation) > 0;
}

Task<Result<std::string>> run_libvirt_hook(const HookEnvironment& environment, HookCall call) {
  const std::optional<DomainDesktop> domain = CO_TRY(find_domain_desktop(call.domain_xml));
  if (!domain) co_return "";
  if (call.operation == "reconnect") {
    if (environment.daemon == nullptr) co_return "";
    environment.daemon->cancel_logged_stop(call.domain_name);
    environment.daemon->start_lifecycle_monitor(call.domain_name, domain->domain_id);
    co_return "";
  }
  if (call.operation == "migrate") {
    // Only a running guest's XML has a run. If that is missing, the open or "started" is refused.
    if (!domain->run) {
      CO_TRY(co_await check_not_saved_elsewhere(environment, call.domain_name, *domain));
      co_return "";
    }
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
