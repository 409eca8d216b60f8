#include "agent/desktop/desktop_ownership.h"

#include <boost/algorithm/string/replace.hpp>

#include "common/bytes.h"

namespace bootcache {
namespace {

// More than the snapshots that a resumed guest gets before its first write.
constexpr std::uint64_t kSkippedEpochCount = 4096;

}  // namespace

std::uint32_t compute_machine_checksum(const std::string& uuid) {
  return static_cast<std::uint32_t>(compute_checksum(to_bytes(uuid)));
}

std::string insert_uuid_hyphens(std::string digits) {
  for (const std::size_t index : {20, 16, 12, 8}) {
    if (index < digits.size()) digits.insert(index, "-");
  }
  return digits;
}

Failure make_saved_guest_error(const std::string& desktop_id) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{0}' has the disk of a saved guest; resume that guest, or discard "
                    "its writes with 'bootcache desktop reset {0} --force'",
                    desktop_id);
}

DesktopOwnership DesktopOwnership::enter_state(GuestState next_state) const {
  DesktopOwnership next = *this;
  next.state = next_state;
  if (next.is_active() && !is_active()) {
    ++next.epoch;
    next.has_disconnected = false;
  }
  // Snapshots may have incremented the label of the run that ended. A later run must exceed it.
  if (state == GuestState::kResuming && has_started && next.is_saved())
    next.epoch += kSkippedEpochCount;
  if (next_state == GuestState::kRunning) {
    next.confirmed_epoch = next.epoch;
    next.needs_run_label = false;
    next.min_image_time_ms = 0;
  }
  next.has_started = false;
  next.is_save_removed = false;
  next.previous_state = next.is_unconfirmed() ? state : GuestState::kOff;
  if (!next.is_active()) next.process = {};
  return next;
}

bool OwnershipRules::is_outdated_report(const GuestEvent& event) const {
  if (!event.is_from_monitor) return false;
  if (!boot_id_ || ownership_.announced_start.step != AnnouncedStart::Step::kNone) return true;
  if (!ownership_.is_saved()) return !has_current_run(event);
  // A failed resume has taken an epoch without confirming it.
  return event.saved_run != GuestRun{*boot_id_, ownership_.confirmed_epoch};
}

Status OwnershipRules::check_owner(const GuestEvent& event) const {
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

Status OwnershipRules::check_not_saved() const {
  // After a restore whose failure was not reported, the save image is still valid.
  if (!ownership_.is_saved() && ownership_.state != GuestState::kResuming) return {};
  return make_saved_guest_error(id_);
}

Status OwnershipRules::check_known_not_saved() const {
  TRY(check_not_saved());
  if (!ownership_.may_be_saved()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{0}' may have the disk of a saved guest, because the libvirt hook "
                    "has not reported why its guest stopped; resume that guest, or discard its "
                    "writes with 'bootcache desktop reset {0} --force'",
                    id_);
}

Status OwnershipRules::check_power_on(const GuestEvent& event) const {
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
      ownership_.is_saved() && ownership_.announced_start.step == AnnouncedStart::Step::kRestore &&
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

Status OwnershipRules::check_resume(const GuestEvent& event) const {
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

bool OwnershipRules::has_save_evidence(const GuestEvent& event) const {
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

Status OwnershipRules::check_unannounced_start(const VirtualMachine& machine) const {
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

Failure OwnershipRules::make_other_owner_error(const std::string& domain_name) const {
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{0}' belongs to the domain with UUID {1}; {2}. To take over '{0}' "
                    "and discard its writes, run 'bootcache desktop reset {0} --force'",
                    id_, ownership_.owner_uuid, format_own_desktop_advice(domain_name));
}

Failure OwnershipRules::make_unannounced_resume_error() const {
  return make_error(ErrorCode::kFailedPrecondition,
                    "QEMU loads guest memory that desktop '{}' cannot match to its disk: migration "
                    "and snapshot revert are unsupported, and a restore needs the libvirt hook; "
                    "power the guest on instead",
                    id_);
}

DesktopOwnership OwnershipRules::apply_new_label(const GuestEvent& event) const {
  DesktopOwnership next = ownership_;
  if (!next.is_active() || is_other_owner(event.domain_uuid) || !has_current_run(event))
    return next;
  next.epoch = event.saved_run->epoch;
  if (next.state == GuestState::kRunning) next.confirmed_epoch = next.epoch;
  return next;
}

DesktopOwnership OwnershipRules::apply_stop(const GuestEvent& event) const {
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

bool OwnershipRules::confirms_start(const GuestEvent& event) const {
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

bool OwnershipRules::defers_to_release(const GuestEvent& event) const {
  return event.type == GuestEventType::kStopped && event.stop_reason == StopReason::kUnknown &&
         !event.has_managed_save && !event.has_guest_run.has_value() &&
         (ownership_.has_started || !ownership_.is_unconfirmed());
}

}  // namespace bootcache
