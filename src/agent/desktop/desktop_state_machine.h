#pragma once

#include "agent/desktop/desktop_record.h"

// The states of a desktop's guest:
//
//   off, unknown  --power-on opens the disk-->  starting, with the next epoch
//   saved, managed-saved  --resume opens the disk-->  resuming, with the next epoch
//   starting, resuming  --the first write-->  running
//   starting, resuming  --the start fails-->  the previous state and boot
//   starting, resuming, running  --the guest stops-->  off, saved, managed-saved or unknown
//
// A start can fail after its last hook call, so only a write or a regular stop confirms it.
// journal/libvirt.md derives the rules from libvirt's hook sequences.

namespace bootcache {

Failure make_saved_guest_error(std::string_view desktop_id);

// What the agent observes beside a desktop's record.
struct GuestEvidence {
  WallTime time;
  std::string_view host_boot_id;
  bool is_process_alive = false;      // Of DesktopOwnership::process. False if its pid is 0.
  bool has_unreported_guest = false;  // See DesktopClients.
};

// Decides what each hook event, open, write and command does to a desktop's record. It does no I/O
// and changes nothing: a transition returns the next state, which the caller stores. A refusal is
// kFailedPrecondition, with the cause and the remedy.
class DesktopStateMachine {
 public:
  // `desktop_id` and `record` must outlive this object.
  DesktopStateMachine(std::string_view desktop_id, const DesktopRecord& record,
                      GuestEvidence evidence);

  // Whether there is evidence that no guest runs on the disk or is saved.
  [[nodiscard]] bool is_powered_off() const;
  [[nodiscard]] bool has_failed_power_on() const;
  // Whether only libvirt's files can show that the exited guest was not saved. The hook reads them
  // at the next start.
  [[nodiscard]] bool has_unreported_exit() const;
  [[nodiscard]] bool has_announced_start(AnnouncedStart::Step step) const;
  // Whether a power-on or a resume is announced.
  [[nodiscard]] bool expects_guest() const;
  // Whether a power-on is announced, and no open has begun it.
  [[nodiscard]] bool awaits_power_on() const;
  [[nodiscard]] bool is_other_owner(const std::string& uuid) const {
    return !ownership_.owner_uuid.empty() && ownership_.owner_uuid != uuid;
  }

  // Whether the kPrepare or kStart `event` is part of a resume.
  [[nodiscard]] bool continues_restore(const GuestEvent& event) const;
  // Whether only libvirt's log, which `event` quotes, shows that the last guest was saved.
  [[nodiscard]] bool has_logged_save(const GuestEvent& event) const;
  // Whether a start has followed the stop that a guest's monitor reports in `event`.
  [[nodiscard]] bool is_outdated_report(const GuestEvent& event) const;

  // Whether the domain of `event` may use the desktop.
  [[nodiscard]] Status check_owner(const GuestEvent& event) const;
  // Whether no saved guest needs the disk exactly as it is.
  [[nodiscard]] Status check_not_saved() const;
  // Like check_not_saved, and also refuses if a save may be unreported.
  [[nodiscard]] Status check_known_not_saved() const;
  // Precondition of the next three: the previous guest's process has exited.
  [[nodiscard]] Status check_power_on(const GuestEvent& event) const;
  [[nodiscard]] Status check_resume(const GuestEvent& event) const;
  // For a virtual machine whose start no hook has announced.
  [[nodiscard]] Status check_unannounced_start(const VirtualMachine& machine) const;

  [[nodiscard]] Failure make_other_owner_error(const std::string& domain_name) const;
  [[nodiscard]] Failure make_unannounced_resume_error() const;

  // Whether the stop `event` proves the exit of a guest whose process the agent cannot see, so that
  // the remaining clients are tools.
  [[nodiscard]] bool ends_hidden_guest(const GuestEvent& event) const {
    return ownership_.process.pid == 0 && ownership_.owner_uuid == event.domain_uuid &&
           (event.stop_reason == StopReason::kSave || event.has_guest_run == true);
  }

  // Returns the ownership after the hook's `event` has announced `step`, which a check has
  // accepted.
  [[nodiscard]] DesktopOwnership announce_start(const GuestEvent& event,
                                                AnnouncedStart::Step step) const;
  // Enters kStarting or kResuming. `machine` is present if `client` is known to be the guest's
  // QEMU. Precondition: expects_guest().
  [[nodiscard]] Result<DesktopOwnership> begin_start(
      const ClientIdentity& client, const std::optional<VirtualMachine>& machine) const;
  // Enters kRunning for a virtual machine whose start no hook has announced.
  [[nodiscard]] DesktopOwnership adopt_guest(const ClientIdentity& client,
                                             const VirtualMachine& machine) const;
  // Returns the ownership after the hook's kStarted.
  [[nodiscard]] Result<DesktopOwnership> finish_start() const;
  // Enters kRunning for a write that DesktopOwnership::is_writable has not allowed.
  [[nodiscard]] Result<DesktopOwnership> confirm_start(const ClientIdentity& writer) const;
  // Marks a power-on as failed, for revert_start once its disk has no client.
  [[nodiscard]] DesktopOwnership fail_start() const;
  // Restores the boot that an unconfirmed power-on has replaced.
  [[nodiscard]] DesktopRecord revert_start() const;
  // Interprets the exit of a guest whose stop was not reported to the previous agent process.
  [[nodiscard]] DesktopOwnership classify_exited_guest() const;
  [[nodiscard]] DesktopRecord discard_boot(DesktopSettings settings, bool removes_owner) const;
  // Returns the ownership after a guest's monitor has incremented the label to that of `event`.
  [[nodiscard]] DesktopOwnership apply_new_label(const GuestEvent& event) const;
  // Returns the ownership after the owner's stop `event`.
  [[nodiscard]] DesktopOwnership apply_stop(const GuestEvent& event) const;
  // Whether the stop `event` ends a power-on whose guest has not run, unless it has written.
  [[nodiscard]] bool reverts_power_on(const GuestEvent& event) const {
    return ownership_.state == GuestState::kStarting && !confirms_start(event) &&
           !defers_to_release(event);
  }

 private:
  // Whether the XML of `event` has the label of the desktop's current run. The guest's monitor
  // increments that label's epoch after each snapshot.
  [[nodiscard]] bool has_current_run(const GuestEvent& event) const {
    return event.saved_run && event.saved_run->boot_id == boot_id_ &&
           event.saved_run->epoch >= ownership_.epoch;
  }
  // Whether there is evidence that the last guest's run ended with the save that `event` restores.
  [[nodiscard]] bool has_save_evidence(const GuestEvent& event) const;
  // Whether the stop `event` proves that an unconfirmed guest has run.
  [[nodiscard]] bool confirms_start(const GuestEvent& event) const;
  // Whether `event` is a kStopped without the reason, which the following kReleased may have.
  [[nodiscard]] bool defers_to_release(const GuestEvent& event) const;

  std::string_view id_;
  const DesktopRecord& record_;
  GuestEvidence evidence_;
  DesktopOwnership ownership_;            // The record's, and a hidden guest's disconnect.
  std::optional<std::uint64_t> boot_id_;  // Absent until the first boot after a create or reset.
};

}  // namespace bootcache
