#pragma once

#include <cstdint>

#include "common/units.h"

namespace bootcache {

// Tells from one desktop's reads whether it is scanning its disk (journal/eviction.md).
//
// A boot can read as much as a scan does at first, so only a very long sequential stream or a very
// large volume identifies a scan then. After the boot, a smaller volume does.
class ScanDetector {
 public:
  struct Read {
    TimePoint time;
    std::uint64_t length = 0;
    std::uint64_t stream_length = 0;  // Of the consecutive bytes that end with this read.
    bool is_expected = false;         // The desktop is booting, or a plan predicted the read.
  };

  // Longer than any kernel or initramfs.
  static constexpr std::uint64_t kMinStreamLength = 128 * kMiB;
  // It exceeds most application launches.
  static constexpr std::uint64_t kMinUnexpectedBytes = 256 * kMiB;

  // A desktop that reads this much more than its version's boots do is scanning.
  static constexpr std::uint64_t kMaxExcessBytes = 2 * kGiB;

  // Sets the volume that the desktop may read within about ten minutes.
  void set_max_boot_bytes(std::uint64_t byte_count) { max_boot_bytes_ = byte_count; }
  void observe_read(const Read& read);

  [[nodiscard]] bool is_scanning() const { return is_scanning_; }

 private:
  std::uint64_t max_boot_bytes_ = kMaxExcessBytes;
  // Both decay exponentially.
  double recent_byte_count_ = 0;
  double unexpected_byte_count_ = 0;
  TimePoint last_read_time_;
  bool is_scanning_ = false;
};

}  // namespace bootcache
