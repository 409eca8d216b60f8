#pragma once

#include <string>

#include "agent/control/control_messages.h"

// The rules that tie a desktop's disk to one virtual machine. They do no I/O.
//
//   off, unknown, managed-saved  --power-on opens the disk-->  starting
//   saved, managed-saved, unknown  --resume opens the disk-->  resuming
//   starting, resuming  --the start is confirmed-->  running, with the next epoch
//   starting  --the start fails-->  off, with the replaced boot
//   resuming  --the start fails-->  saved or managed-saved
//   running  --the guest stops-->  off, saved, managed-saved or unknown
//
// journal/libvirt.md derives them from libvirt's hook sequences.

namespace bootcache {

inline constexpr std::size_t kMaxUuidLength = 36;

struct DesktopOwnership {
  std::string owner_uuid;  // Of the domain. Empty if the desktop has no owner.
  // Counts confirmed starts and resumes. Guest memory is valid for one boot ID and one epoch.
  std::uint64_t epoch = 0;
  GuestState state = GuestState::kOff;
  // The guest's QEMU, while is_active(). The pid is 0 if the agent cannot see that process.
  ClientIdentity process;
  // Of the owner's name, or 0 if no hook has reported it.
  std::uint64_t owner_name_checksum = 0;
  // Whether the guest of `epoch` has stopped with its run in its XML, and so in its save image.
  bool has_run_label = false;

  bool operator==(const DesktopOwnership&) const = default;

  // The process may have exited without a report.
  [[nodiscard]] bool is_active() const { return is_unconfirmed() || state == GuestState::kRunning; }
  [[nodiscard]] bool is_unconfirmed() const {
    return state == GuestState::kStarting || state == GuestState::kResuming;
  }
  [[nodiscard]] bool is_saved() const {
    return state == GuestState::kSaved || state == GuestState::kManagedSaved;
  }
  // Whether the stop `event` can change the state. An idle guest that has run since record format 1
  // is kUnknown, because QEMU reconnects only for a request.
  [[nodiscard]] bool awaits_stop(const GuestEvent& event) const {
    return is_active() || (state == GuestState::kUnknown && event.stop_reason == StopReason::kSave);
  }

  // Makes the domain of `event` the owner.
  void set_owner(const GuestEvent& event);

  // Returns a copy in `next_state`, with the epoch that this transition implies.
  [[nodiscard]] DesktopOwnership enter_state(GuestState next_state) const;
};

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

  // Whether the XML of `event` names the desktop's current run.
  [[nodiscard]] bool has_current_run(const GuestEvent& event) const {
    return boot_id_ && event.saved_run == GuestRun{*boot_id_, ownership_.epoch};
  }

  // Whether the domain of `event` may use the desktop.
  [[nodiscard]] Status check_owner(const GuestEvent& event) const;
  // Whether no saved guest needs the disk exactly as it is.
  [[nodiscard]] Status check_not_saved() const;
  // Precondition of the next three: the previous guest's process has exited.
  [[nodiscard]] Status check_power_on(const GuestEvent& event) const;
  [[nodiscard]] Status check_resume(const GuestEvent& event) const;
  // For a virtual machine whose start no hook has announced.
  [[nodiscard]] Status check_unannounced_start(const VirtualMachine& machine) const;

  [[nodiscard]] Failure make_other_owner_error(const std::string& domain_name) const;
  [[nodiscard]] Failure make_unannounced_resume_error() const;

  // Returns the state after a kStopped or kReleased event. Precondition: awaits_stop(event).
  [[nodiscard]] GuestState get_state_after_stop(const GuestEvent& event) const;

 private:
  std::string id_;
  DesktopOwnership ownership_;
  std::optional<std::uint64_t> boot_id_;
};

}  // namespace bootcache
