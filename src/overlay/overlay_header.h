#pragma once

#include <optional>

#include "common/os/file_system.h"
#include "common/units.h"
#include "overlay/journal_format.h"

// The start of an overlay file; docs/formats/overlay.md specifies it.

namespace bootcache {

// Ties an overlay file to one boot of one desktop.
struct OverlayIdentity {
  std::uint64_t boot_id = 0;
  std::uint64_t size_bytes = 0;  // Of the image.

  // A guest writes whole sectors, so its disk includes the rest of the image's last sector.
  [[nodiscard]] std::uint64_t get_disk_size() const {
    return divide_rounding_up(size_bytes, kSectorSize) * kSectorSize;
  }

  bool operator==(const OverlayIdentity&) const = default;
};

// The file positions of a sequence of whole records.
struct LogRange {
  static constexpr std::uint64_t kFirstPosition = 4096;

  std::uint64_t start = kFirstPosition;
  std::uint64_t end = kFirstPosition;

  bool operator==(const LogRange&) const = default;
};

struct OverlayHeader {
  OverlayIdentity identity;
  LogRange committed_range;
  // If set, records after `committed_range` may have been flushed, and are durable only there.
  std::optional<JournalLink> journal_link;
};

// These follow the rules of MirroredValue, and do not sync.
Result<OverlayHeader> read_overlay_header(File& file);
Status write_overlay_header(File& file, const OverlayHeader& header);
Status repair_overlay_header(File& file);

// Returns the journals that either copy of the header names, in a file that uses
// PageCacheUse::kDirect. The page cache's header can be newer than the one that power loss leaves.
Result<std::vector<std::uint32_t>> read_linked_journal_ids(File& file);

}  // namespace bootcache
