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
    bool is_expected = false;         // The desktop is booting, or a profile predicted the read.
  };

  // Longer than any kernel or initramfs.
  static constexpr std::uint64_t kMinStreamLength = 128 * kMiB;
  // It exceeds most application launches.
  static constexpr std::uint64_t kMinUnexpectedBytes = 256 * kMiB;

  void observe_read(const Read& read);

  [[nodiscard]] bool is_scanning() const { return is_scanning_; }

 private:
  // Both decay exponentially.
  double recent_byte_count_ = 0;
  double unexpected_byte_count_ = 0;
  TimePoint last_read_time_;
  bool is_scanning_ = false;
};

}  // namespace bootcache
