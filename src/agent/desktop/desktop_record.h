#pragma once

#include <optional>
#include <string>

#include "agent/desktop/desktop_ownership.h"
#include "overlay/overlay.h"

// A desktop's stored state and its encoding; see docs/formats/desktop.md.

namespace bootcache {

// What a boot fixes until the next reset.
struct BootedVersion {
  OverlayIdentity overlay;
  std::uint32_t version = 0;
  VersionDigest digest;
  std::uint8_t file_index = 0;  // Selects one of the desktop's two overlay files.
  // An order has changed the image name in DesktopSettings since this boot.
  bool has_former_image = false;
};

struct DesktopRecord {
  DesktopSettings settings;
  std::optional<BootedVersion> boot;
  // The boot before an unconfirmed power-on, which becomes `boot` again if that start fails.
  std::optional<BootedVersion> replaced_boot;
  DesktopOwnership ownership;
  // No order up to this serial resets `boot`, because it precedes that boot or the label.
  std::uint32_t boot_order_serial = 0;
  std::uint32_t replaced_boot_order_serial = 0;  // The same for `replaced_boot`.
  // Only a power-on applies the orders up to this serial, because a guest had the disk at their
  // time.
  std::uint32_t deferred_order_serial = 0;
  bool lacks_deferred_order_serial = false;  // It was decoded from format 4 or earlier.

  // Returns the boot that has the desktop's content. A power-on whose QEMU has exited without a
  // write or a regular stop has not replaced the previous boot.
  [[nodiscard]] const std::optional<BootedVersion>& get_effective_boot(
      bool is_guest_process_alive) const {
    const bool may_be_running =
        ownership.process.pid != 0
            ? is_guest_process_alive
            : ownership.has_started && ownership.save_reporting != SaveReporting::kCannotBeSaved;
    return ownership.state == GuestState::kStarting && !may_be_running ? replaced_boot : boot;
  }
};

// Each handles one frame.
Bytes encode_record(const DesktopRecord& record);
bool is_record_intact(ByteSpan bytes);
Result<DesktopRecord> decode_record(ByteSpan bytes, const std::string& path);

}  // namespace bootcache
