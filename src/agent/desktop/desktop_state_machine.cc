#include "agent/desktop/desktop_state_machine.h"

#include <boost/algorithm/string/replace.hpp>

namespace bootcache {
namespace {

using Step = AnnouncedStart::Step;

// libvirt reports nothing if it abandons a restore before "prepare", or if it crashes.
constexpr Duration kRestoreToPrepareTimeout = 60s;
constexpr Duration kPrepareToOpenTimeout = 5min;

}  // namespace

Failure make_saved_guest_error(std::string_view desktop_id) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{0}' has the disk of a saved guest; resume that guest, or discard "
                    "its writes with 'bootcache desktop reset {0} --force'",
                    desktop_id);
}

DesktopStateMachine::DesktopStateMachine(std::string_view desktop_id, const DesktopRecord& record,
                                         GuestEvidence evidence)
    : id_(desktop_id), record_(record), evidence_(evidence), ownership_(record.ownership) {
  ownership_.has_disconnected |= evidence.has_unreported_guest;
  if (record.boot) boot_id_ = record.boot->overlay.boot_id;
}

bool DesktopStateMachine::is_powered_off() const {
  return ownership_.state == GuestState::kOff ||
         (ownership_.state == GuestState::kRunning &&
          ownership_.save_reporting == SaveReporting::kCannotBeSaved &&
          !evidence_.is_process_alive);
}

bool DesktopStateMachine::has_failed_power_on() const {
  return ownership_.state == GuestState::kStarting && !evidence_.is_process_alive &&
         (ownership_.save_reporting == SaveReporting::kCannotBeSaved ||
          (ownership_.process.pid != 0 && !ownership_.has_started));
}

bool DesktopStateMachine::has_unreported_exit() const {
  if (ownership_.state != GuestState::kRunning || ownership_.process.pid == 0) return false;
  if (ownership_.save_reporting == SaveReporting::kByHook) return !evidence_.is_process_alive;
  return ownership_.save_reporting == SaveReporting::kUnknown && ownership_.has_disconnected &&
         ownership_.process.host_boot_id != evidence_.host_boot_id;
}

bool DesktopStateMachine::has_announced_start(Step step) const {
  const AnnouncedStart& start = ownership_.announced_start;
  return start.step == step && to_unix_seconds(evidence_.time) < start.deadline_seconds;
}

bool DesktopStateMachine::expects_guest() const {
  return has_announced_start(Step::kResume) || has_announced_start(Step::kPowerOn);
}

bool DesktopStateMachine::awaits_power_on() const {
  return has_announced_start(Step::kPowerOn) && !ownership_.is_active();
}

bool DesktopStateMachine::continues_restore(const GuestEvent& event) const {
  // The label of the hook's output for kRestore proves that call, even if its announcement expired.
  if (boot_id_ && ownership_.is_saved() &&
      event.saved_run == GuestRun{*boot_id_, ownership_.epoch + 1})
    return true;
  // A power-on can follow an abandoned restore. During a restore, libvirt keeps its image open.
  const bool may_load_image =
      event.has_managed_save || event.image_time_ms != 0 || !event.logged_stop_reason;
  // No call reports that another hook has failed a restore, whose image may be gone by now.
  return may_load_image && event.has_managed_save == ownership_.is_managed_save() &&
         (has_announced_start(Step::kRestore) || has_announced_start(Step::kResume));
}

bool DesktopStateMachine::has_logged_save(const GuestEvent& event) const {
  return event.logged_stop_reason == StopReason::kSave &&
         ownership_.owner_uuid == event.domain_uuid && !ownership_.is_untracked() &&
         (!ownership_.is_unconfirmed() || ownership_.has_started) &&
         (ownership_.is_active() || ownership_.state == GuestState::kUnknown);
}

bool DesktopStateMachine::is_outdated_report(const GuestEvent& event) const {
  if (!event.is_from_monitor) return false;
  if (!boot_id_ || ownership_.announced_start.step != Step::kNone) return true;
  if (!ownership_.is_saved()) return !has_current_run(event);
  // A failed resume has taken an epoch without confirming it.
  return event.saved_run != GuestRun{*boot_id_, ownership_.confirmed_epoch};
}

Status DesktopStateMachine::check_owner(const GuestEvent& event) const {
  if (!is_other_owner(event.domain_uuid)) return {};
  // An operator reassigns a desktop with `desktop config`, once it has no writes.
  if (event.is_configured_domain && !boot_id_) return {};
  // libvirt also forgets a transient domain when it is saved, but undefines a domain with a
  // managed save image only by deleting that image.
  if (event.is_prepare() && event.undefined_owner_uuid == ownership_.owner_uuid) {
    return ownership_.is_managed_save() ? Status() : check_not_saved();
  }
  return make_other_owner_error(event.domain_name);
}

Status DesktopStateMachine::check_not_saved() const {
  // After a restore whose failure was not reported, the save image is still valid.
  if (!ownership_.is_saved() && ownership_.state != GuestState::kResuming) return {};
  return make_saved_guest_error(id_);
}

Status DesktopStateMachine::check_known_not_saved() const {
  TRY(check_not_saved());
  if (!ownership_.may_be_saved()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{0}' may have the disk of a saved guest, because the libvirt hook "
                    "has not reported why its guest stopped; resume that guest, or discard its "
                    "writes with 'bootcache desktop reset {0} --force'",
                    id_);
}

Status DesktopStateMachine::check_power_on(const GuestEvent& event) const {
  if (event.has_managed_save) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the guest of desktop '{}' has a managed save image, but libvirt has not "
                      "announced its restore; run 'virsh start' again",
                      id_);
  }
  // The operator has already removed the managed save image, so no guest needs the writes.
  if (ownership_.is_managed_save()) return {};
  // The guest ended with its host, and only another desktop has a write that confirms the resume.
  const bool has_ended_resume = ownership_.state == GuestState::kResuming &&
                                ownership_.has_started && !ownership_.may_be_saved();
  // A restore that the other desktop refused has left this one saved, with the epochs skipped.
  const bool has_restore_after_resume =
      ownership_.is_saved() && ownership_.announced_start.step == Step::kRestore &&
      ownership_.epoch > ownership_.confirmed_epoch + kSkippedEpochCount;
  if (event.is_further_desktop && (has_ended_resume || has_restore_after_resume) &&
      !is_other_owner(event.domain_uuid)) {
    return {};
  }
  if (ownership_.is_untracked() && event.logged_stop_reason == StopReason::kSave) {
    return make_saved_guest_error(id_);
  }
  // The log of another domain says nothing about the owner's guest.
  const bool is_in_doubt =
      event.logged_stop_reason &&
      (event.logged_stop_reason != StopReason::kPowerOff || is_other_owner(event.domain_uuid));
  return is_in_doubt ? check_known_not_saved() : check_not_saved();
}

Status DesktopStateMachine::check_resume(const GuestEvent& event) const {
  const auto refuse_resume = [&](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "desktop '{}' on this host does not have the disk that the guest was saved "
                      "with: {}; restore it on the host that saved it, or discard the saved state "
                      "with 'virsh managedsave-remove' or by deleting its file",
                      id_, cause);
  };
  if (!boot_id_) return refuse_resume("it has not booted since it was created or reset");
  // The hook's reply to kRestore has the next epoch, which a second copy of the hook then reports.
  if (event.saved_run && (event.saved_run->boot_id != *boot_id_ ||
                          event.saved_run->epoch < ownership_.confirmed_epoch ||
                          event.saved_run->epoch > ownership_.epoch + 1 + event.snapshot_count)) {
    return refuse_resume(fmt::format("expected boot_id={} epoch={}, actual boot_id={} epoch={}",
                                     event.saved_run->boot_id, event.saved_run->epoch, *boot_id_,
                                     ownership_.epoch));
  }
  if (ownership_.state == GuestState::kOff) return refuse_resume("its last guest was not saved");
  if (event.image_time_ms != 0 && event.image_time_ms < ownership_.min_image_time_ms) {
    return refuse_resume(fmt::format(
        "the guest ran on after this save image was written (image_time_ms={} min_image_time_ms={} "
        "epoch={})",
        event.image_time_ms, ownership_.min_image_time_ms, ownership_.epoch));
  }
  if (ownership_.needs_run_label && !event.saved_run) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the XML of this restore lacks the metadata that matches a save image to "
                      "desktop '{}': expected boot_id={} epoch={}; omit --xml, or base it on "
                      "'virsh save-image-dumpxml' of the same image",
                      id_, *boot_id_, ownership_.epoch);
  }
  if (has_save_evidence(event)) return {};
  if (event.has_managed_save) return refuse_resume("its last guest did not end with this save");
  return make_error(
      ErrorCode::kFailedPrecondition,
      "no save of its last guest was reported for desktop '{}'; only if this image is "
      "from that guest's last stop on this host, run: virsh save-image-dumpxml FILE | "
      "bootcache hook libvirt -- '{}' release end saved\nThen restore it again",
      id_, boost::replace_all_copy(event.domain_name, "'", R"('\'')"));
}

bool DesktopStateMachine::has_save_evidence(const GuestEvent& event) const {
  if (ownership_.is_saved() || ownership_.state == GuestState::kResuming) return true;
  if (ownership_.is_untracked()) return event.saved_run || event.has_managed_save;
  // Without a label, the disk may be that of a virtual machine that ran after a reset.
  if (!event.saved_run && ownership_.owner_uuid != event.domain_uuid) return false;
  if (event.logged_stop_reason != StopReason::kSave) {
    if (ownership_.save_reporting == SaveReporting::kCannotBeSaved) return false;
    if (event.logged_stop_reason && !ownership_.has_disconnected) return false;
    if (event.logged_stop_reason == StopReason::kPowerOff && !event.has_managed_save) return false;
  }
  return event.saved_run || event.has_managed_save || ownership_.state == GuestState::kUnknown;
}

Status DesktopStateMachine::check_unannounced_start(const VirtualMachine& machine) const {
  if (machine.loads_memory) return make_unannounced_resume_error();
  if ((boot_id_ || machine.is_libvirt_domain) && is_other_owner(machine.uuid)) {
    return make_other_owner_error("DOMAIN");
  }
  TRY(check_not_saved());
  if (!machine.is_libvirt_domain || !boot_id_) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "libvirt started a guest on desktop '{0}' without the bootcache hook, and the "
                    "disk has an earlier boot's writes; install the hook and restart libvirtd, or "
                    "discard the writes with 'bootcache desktop reset {0}'",
                    id_);
}

Failure DesktopStateMachine::make_other_owner_error(const std::string& domain_name) const {
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{0}' belongs to the domain with UUID {1}; {2}. To take over '{0}' "
                    "and discard its writes, run 'bootcache desktop reset {0} --force'",
                    id_, ownership_.owner_uuid, format_own_desktop_advice(domain_name));
}

Failure DesktopStateMachine::make_unannounced_resume_error() const {
  return make_error(ErrorCode::kFailedPrecondition,
                    "QEMU loads guest memory that desktop '{}' cannot match to its disk: migration "
                    "and snapshot revert are unsupported, and a restore needs the libvirt hook; "
                    "power the guest on instead",
                    id_);
}

DesktopOwnership DesktopStateMachine::announce_start(const GuestEvent& event, Step step) const {
  GuestState state = ownership_.state;
  if (step == Step::kRestore) {
    state = event.has_managed_save ? GuestState::kManagedSaved : GuestState::kSaved;
  } else if (step == Step::kPowerOn) {
    // If this start fails, a save that was not reported must still be able to resume.
    const bool may_be_saved = state == GuestState::kUnknown || state == GuestState::kRunning;
    state = may_be_saved ? GuestState::kUnknown : GuestState::kOff;
  }
  DesktopOwnership next = record_.ownership.enter_state(state);
  next.owner_uuid = event.domain_uuid;
  // The resumed run's label must exceed the image's, which snapshots may have incremented.
  if (step == Step::kRestore && event.saved_run)
    next.epoch = std::max(next.epoch, event.saved_run->epoch);
  next.needs_run_label |= ownership_.is_active() && state == GuestState::kUnknown;
  // check_power_on has accepted the guest's exit, so a second attempt must succeed too.
  if (next.may_be_saved()) next.save_reporting = SaveReporting::kUnknown;
  const Duration timeout =
      step == Step::kRestore ? kRestoreToPrepareTimeout : kPrepareToOpenTimeout;
  next.announced_start = {
      step, to_unix_seconds(evidence_.time + timeout),
      compute_machine_checksum(event.hardware_uuid.empty() ? event.domain_uuid
                                                           : event.hardware_uuid)};
  return next;
}

Result<DesktopOwnership> DesktopStateMachine::begin_start(
    const ClientIdentity& client, const std::optional<VirtualMachine>& machine) const {
  const bool is_resume = ownership_.announced_start.step == Step::kResume;
  DesktopOwnership next = record_.ownership;
  if (!next.is_active()) {
    next = next.enter_state(is_resume ? GuestState::kResuming : GuestState::kStarting);
    next.save_reporting = SaveReporting::kByHook;
  }
  if (!machine) return next;
  if (compute_machine_checksum(machine->uuid) != next.announced_start.machine_checksum)
    return make_other_owner_error("DOMAIN");
  if (machine->loads_memory && !is_resume) return make_unannounced_resume_error();
  if (!machine->loads_memory && is_resume) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "an earlier restore of desktop '{}' did not finish; start or restore the guest again", id_);
  }
  next.process = client;
  next.announced_start = {};
  return next;
}

DesktopOwnership DesktopStateMachine::adopt_guest(const ClientIdentity& client,
                                                  const VirtualMachine& machine) const {
  DesktopOwnership next =
      record_.ownership.enter_state(GuestState::kOff).enter_state(GuestState::kRunning);
  next.owner_uuid = machine.uuid.substr(0, kMaxUuidLength);
  next.process = client;
  next.save_reporting =
      machine.is_libvirt_domain ? SaveReporting::kUnknown : SaveReporting::kCannotBeSaved;
  return next;
}

Result<DesktopOwnership> DesktopStateMachine::finish_start() const {
  if (!ownership_.is_active()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the hook has not announced this start of desktop '{}'; start the guest again", id_);
  }
  DesktopOwnership next = record_.ownership;
  next.has_started = next.is_unconfirmed();
  next.announced_start = {};
  return next;
}

Result<DesktopOwnership> DesktopStateMachine::confirm_start(const ClientIdentity& writer) const {
  const bool is_guest_write = (ownership_.is_active() && ownership_.process.pid == 0) ||
                              writer == ownership_.process ||
                              (ownership_.has_started && evidence_.is_process_alive);
  if (ownership_.is_saved() || !is_guest_write) TRY(check_known_not_saved());
  if (!is_guest_write && has_unreported_exit()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "desktop '{0}' is read-only for process {1}, because no stop of its guest "
                      "was reported, and that guest may be saved; start or resume it, or discard "
                      "its writes with 'bootcache desktop reset {0}'",
                      id_, writer.pid);
  }
  if (!is_guest_write || has_failed_power_on()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "desktop '{}' is read-only for process {}, because its guest has not "
                      "finished starting",
                      id_, writer.pid);
  }
  DesktopOwnership next = ownership_.enter_state(GuestState::kRunning);
  next.has_disconnected = false;
  return next;
}

DesktopOwnership DesktopStateMachine::fail_start() const {
  DesktopOwnership next = record_.ownership;
  next.announced_start = {};
  next.has_started = false;
  next.save_reporting = SaveReporting::kCannotBeSaved;
  return next;
}

DesktopRecord DesktopStateMachine::revert_start() const {
  DesktopOwnership next = ownership_.enter_state(ownership_.previous_state);
  // These describe the QEMU that failed, and not the previous guest.
  next.save_reporting = SaveReporting::kUnknown;
  next.has_disconnected = false;
  return {
      .settings = record_.settings,
      .boot = record_.replaced_boot,
      .ownership = next,
      .boot_order_serial = record_.replaced_boot_order_serial,
      .deferred_order_serial = std::max(record_.boot_order_serial, record_.deferred_order_serial)};
}

DesktopOwnership DesktopStateMachine::classify_exited_guest() const {
  DesktopOwnership next = record_.ownership;
  if (next.save_reporting != SaveReporting::kByHook || next.process.pid == 0 ||
      evidence_.is_process_alive)
    return next;
  if (!next.has_disconnected) {
    // A failing disk cannot store the disconnect of a save, so an order must wait for a power-on.
    if (next.state != GuestState::kRunning) next.save_reporting = SaveReporting::kCannotBeSaved;
  } else if (next.process.host_boot_id != evidence_.host_boot_id) {
    // A host's shutdown can end a guest after libvirt has exited.
    next.save_reporting = SaveReporting::kUnknown;
  }
  return next;
}

DesktopRecord DesktopStateMachine::discard_boot(DesktopSettings settings,
                                                bool removes_owner) const {
  DesktopOwnership next = record_.ownership.enter_state(GuestState::kOff);
  if (removes_owner) next.owner_uuid.clear();
  if (removes_owner || !has_announced_start(Step::kPowerOn)) next.announced_start = {};
  return {.settings = std::move(settings), .ownership = next};
}

DesktopOwnership DesktopStateMachine::apply_new_label(const GuestEvent& event) const {
  DesktopOwnership next = ownership_;
  if (!next.is_active() || is_other_owner(event.domain_uuid) || !has_current_run(event))
    return next;
  next.epoch = event.saved_run->epoch;
  if (next.state == GuestState::kRunning) next.confirmed_epoch = next.epoch;
  return next;
}

DesktopOwnership DesktopStateMachine::apply_stop(const GuestEvent& event) const {
  DesktopOwnership next = ownership_;
  next.announced_start = {};
  if (event.is_from_monitor && next.state == GuestState::kManagedSaved)
    next.is_save_removed = !event.has_managed_save;
  const bool is_save = event.stop_reason == StopReason::kSave;
  // The reason of kReleased corrects a power-off that kStopped inferred from a stale status file.
  const bool accepts_save = next.state == GuestState::kUnknown ||
                            (next.state == GuestState::kOff && has_current_run(event));
  if (!next.is_active() && !(accepts_save && is_save)) return next;
  if (defers_to_release(event)) return next;
  if (next.state == GuestState::kResuming && !confirms_start(event)) {
    return next.enter_state(event.has_managed_save ? GuestState::kManagedSaved
                                                   : next.previous_state);
  }
  if (next.is_unconfirmed()) next = next.enter_state(GuestState::kRunning);
  next = next.enter_state(event.has_managed_save                       ? GuestState::kManagedSaved
                          : is_save                                    ? GuestState::kSaved
                          : event.stop_reason == StopReason::kPowerOff ? GuestState::kOff
                                                                       : GuestState::kUnknown);
  if (next.is_saved()) next.owner_uuid = event.domain_uuid;
  if (has_current_run(event) && (next.is_saved() || event.has_guest_run == true))
    next.epoch = next.confirmed_epoch = event.saved_run->epoch;
  next.needs_run_label = has_current_run(event);
  // libvirt has stopped this run for an unknown reason, even if the agent missed its disconnect.
  if (next.state == GuestState::kUnknown && has_current_run(event)) {
    next.save_reporting = SaveReporting::kByHook;
    next.has_disconnected = true;
  }
  next.min_image_time_ms = std::max(next.min_image_time_ms, event.min_image_time_ms);
  return next;
}

bool DesktopStateMachine::confirms_start(const GuestEvent& event) const {
  if (event.stop_reason == StopReason::kSave) return true;
  if (ownership_.state == GuestState::kResuming) {
    // In doubt, the save image must stay valid.
    return event.has_guest_run.value_or(ownership_.has_started &&
                                        event.stop_reason == StopReason::kPowerOff);
  }
  // libvirt accepts the label of a power-on only after that start has succeeded.
  return event.has_managed_save || has_current_run(event) ||
         event.has_guest_run.value_or(ownership_.has_started);
}

bool DesktopStateMachine::defers_to_release(const GuestEvent& event) const {
  return event.type == GuestEventType::kStopped && event.stop_reason == StopReason::kUnknown &&
         !event.has_managed_save && !event.has_guest_run.has_value() &&
         (ownership_.has_started || !ownership_.is_unconfirmed());
}

}  // namespace bootcache
