#include "agent/desktop/desktop_ownership.h"

#include "common/bytes.h"

namespace bootcache {
std::uint32_t compute_machine_checksum(const std::string& uuid) {
  return static_cast<std::uint32_t>(compute_checksum(to_bytes(uuid)));
}

std::string insert_uuid_hyphens(std::string digits) {
  for (const std::size_t index : {20, 16, 12, 8}) {
    if (index < digits.size()) digits.insert(index, "-");
  }
  return digits;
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

}  // namespace bootcache
