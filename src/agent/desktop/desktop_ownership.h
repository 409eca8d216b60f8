#pragma once

#include <string>

#include "agent/control/control_messages.h"

// The stored state that ties a desktop's disk to one virtual machine; see desktop_state_machine.h.

namespace bootcache {

inline constexpr std::size_t kMaxUuidLength = 36;
// More than the snapshots that a resumed guest gets before its first write.
inline constexpr std::uint64_t kSkippedEpochCount = 4096;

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
  // Whether a write needs no change of state.
  [[nodiscard]] bool is_writable() const {
    return !is_saved() && !is_unconfirmed() && !may_be_saved();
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

}  // namespace bootcache
