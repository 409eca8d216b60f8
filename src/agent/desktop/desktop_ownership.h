#pragma once

#include <string>

#include "agent/control/control_messages.h"

// The rules that tie a desktop's disk to one virtual machine. They do no I/O.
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

inline constexpr std::size_t kMaxUuidLength = 36;

// A start that the hook has reported, until the guest's QEMU opens the disk.
struct AnnouncedStart {
  // The values are stored.
  enum class Step : std::uint8_t {
    kNone,
    kRestore,  // The next kPrepare event is part of a resume.
    kResume,
    kPowerOn,
  };

  Step step = Step::kNone;
  std::uint32_t deadline_seconds = 0;  // Unix time.
  std::uint32_t machine_checksum = 0;  // From compute_machine_checksum.

  bool operator==(const AnnouncedStart&) const = default;
};

// `uuid` is the value of QEMU's -uuid option.
std::uint32_t compute_machine_checksum(const std::string& uuid);

// Formats the 32 hexadecimal `digits` of a UUID.
std::string insert_uuid_hyphens(std::string digits);

// What it means if a guest's process has exited and no stop was reported. The values are stored.
enum class SaveReporting : std::uint8_t {
  kUnknown,        // Nothing: libvirt may not have run the hook.
  kCannotBeSaved,  // A power-off: it ran without libvirt, or failed to start.
  kByHook,         // A report is missing, which may be that of a save.
};

struct DesktopOwnership {
  std::string owner_uuid;   // Of the domain. Empty if the desktop has no owner.
  std::uint64_t epoch = 0;  // Increases with each start or resume that opens the disk.
  GuestState state = GuestState::kOff;
  // The guest's QEMU, while is_active(). The pid is 0 if the agent cannot see that process.
  ClientIdentity process;
  // Later epochs have written nothing, so memory from this epoch or a later one matches the disk.
  std::uint64_t confirmed_epoch = 0;
  // Whether a save image must name its run, because the last guest's XML did or may have.
  bool needs_run_label = false;
  bool has_started = false;  // The hook has reported kStarted, while is_unconfirmed().
  GuestState previous_state = GuestState::kOff;  // While is_unconfirmed(): the state if it fails.
  AnnouncedStart announced_start;
  SaveReporting save_reporting = SaveReporting::kUnknown;
  // The agent has seen `process` close its last connection. QEMU needs the agent to complete a
  // save, so a guest that has exited without that was not saved.
  bool has_disconnected = false;
  // A save image that was last modified before this Unix time in milliseconds is outdated. A
  // snapshot's memory file has the label of a run that continued, so labels cannot show that.
  std::uint64_t min_image_time_ms = 0;
  // In kManagedSaved: the image is gone. The disk stays protected, because a file can be moved
  // back.
  bool is_save_removed = false;

  bool operator==(const DesktopOwnership&) const = default;

  // The process may have exited without a report.
  [[nodiscard]] bool is_active() const { return is_unconfirmed() || state == GuestState::kRunning; }
  [[nodiscard]] bool is_unconfirmed() const {
    return state == GuestState::kStarting || state == GuestState::kResuming;
  }
  [[nodiscard]] bool is_saved() const {
    return state == GuestState::kSaved || state == GuestState::kManagedSaved;
  }
  // Whether the guest has closed the disk, and the hook has not reported why.
  [[nodiscard]] bool may_be_saved() const {
    return save_reporting == SaveReporting::kByHook && has_disconnected &&
           (state == GuestState::kRunning || state == GuestState::kUnknown || has_started);
  }
  // Whether the last guest started under record format 1, which has no guest state.
  [[nodiscard]] bool is_untracked() const {
    return state == GuestState::kUnknown && confirmed_epoch == 0;
  }
  // Whether a managed save image, and no other, is or was the last one for this disk.
  [[nodiscard]] bool is_managed_save() const {
    return state == GuestState::kManagedSaved || previous_state == GuestState::kManagedSaved;
  }

  // Returns a copy in `next_state`, with the epochs that this transition implies.
  [[nodiscard]] DesktopOwnership enter_state(GuestState next_state) const;
};

Failure make_saved_guest_error(const std::string& desktop_id);

// Each check returns kFailedPrecondition, with the cause and the remedy, if it refuses.
class OwnershipRules {
 public:
  // `boot_id` is absent if the desktop has not booted since it was created or reset.
  OwnershipRules(std::string desktop_id, DesktopOwnership ownership,
                 std::optional<std::uint64_t> boot_id)
      : id_(std::move(desktop_id)), ownership_(std::move(ownership)), boot_id_(boot_id) {}

  [[nodiscard]] bool is_other_owner(const std::string& uuid) const {
    return !ownership_.owner_uuid.empty() && ownership_.owner_uuid != uuid;
  }

  // Whether the XML of `event` is the hook's output for kRestore, which proves that call even if
  // the announced start has expired.
  [[nodiscard]] bool has_restore_label(const GuestEvent& event) const {
    return boot_id_ && ownership_.is_saved() &&
           event.saved_run == GuestRun{*boot_id_, ownership_.epoch + 1};
  }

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

  std::string id_;
  DesktopOwnership ownership_;
  std::optional<std::uint64_t> boot_id_;
};

}  // namespace bootcache
