#include "agent/desktop/desktop_ownership.h"

#include "common/bytes.h"

namespace bootcache {
namespace {

std::uint64_t compute_name_checksum(const GuestEvent& event) {
  return compute_checksum(to_bytes(event.domain_name));
}

}  // namespace

void DesktopOwnership::set_owner(const GuestEvent& event) {
  owner_uuid = event.domain_uuid;
  owner_name_checksum = compute_name_checksum(event);
}

DesktopOwnership DesktopOwnership::enter_state(GuestState next_state) const {
  DesktopOwnership next = *this;
  next.state = next_state;
  if (next_state == GuestState::kRunning) {
    ++next.epoch;
    next.has_run_label = false;
  }
  if (!next.is_active()) next.process = {};
  return next;
}

Status OwnershipRules::check_owner(const GuestEvent& event) const {
  // An operator reassigns a desktop with `desktop config`, once it has no writes.
  const bool is_reassigned = event.is_configured_domain && !boot_id_;
  // XML without a UUID gets a new one at each `virsh create`. A clone has another name.
  const bool is_recreated = event.type == GuestEventType::kPrepare && !event.is_configured_domain &&
                            compute_name_checksum(event) == ownership_.owner_name_checksum &&
                            check_not_saved();
  if (is_other_owner(event.domain_uuid) && !is_reassigned && !is_recreated) {
    return make_other_owner_error(event.domain_name);
  }
  return {};
}

Status OwnershipRules::check_not_saved() const {
  // After a restore whose failure was not reported, the save image is still valid.
  if (!ownership_.is_saved() && ownership_.state != GuestState::kResuming) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{0}' has the disk of a saved guest; resume that guest, or discard "
                    "its writes with 'bootcache desktop reset {0} --force'",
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
  if (ownership_.state == GuestState::kManagedSaved) return {};
  return check_not_saved();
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
  if (event.saved_run && !has_current_run(event)) {
    return refuse_resume(fmt::format("expected boot_id={} epoch={}, actual boot_id={} epoch={}",
                                     event.saved_run->boot_id, event.saved_run->epoch, *boot_id_,
                                     ownership_.epoch));
  }
  if (ownership_.state == GuestState::kOff) return refuse_resume("its last guest was not saved");
  if (ownership_.has_run_label && !event.saved_run) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the XML of this restore lacks the metadata that matches a save image to "
                      "desktop '{}': expected boot_id={} epoch={}; omit --xml, or base it on "
                      "'virsh save-image-dumpxml' of the same image",
                      id_, *boot_id_, ownership_.epoch);
  }
  // The agent was down when the guest stopped, so the saved state must prove its origin.
  if (ownership_.is_active() && !event.saved_run && !event.has_managed_save) {
    return refuse_resume("no save of its last guest was reported");
  }
  return {};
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

GuestState OwnershipRules::get_state_after_stop(const GuestEvent& event) const {
  if (event.has_managed_save) return GuestState::kManagedSaved;
  if (event.stop_reason == StopReason::kSave) return GuestState::kSaved;
  // A hook script that reports kStopped also reports kStarted, so this resume has failed.
  if (ownership_.state == GuestState::kResuming && event.type == GuestEventType::kStopped) {
    return GuestState::kSaved;
  }
  if (event.stop_reason == StopReason::kPowerOff) return GuestState::kOff;
  // kReleased follows kStopped, and may have the reason.
  return event.type == GuestEventType::kStopped ? ownership_.state : GuestState::kUnknown;
}

}  // namespace bootcache
