#pragma once

#include <cstdint>

#include "common/units.h"

namespace bootcache {

// Tells from one desktop's reads whether it is scanning its disk (journal/eviction.md).
//
// A boot can read as much as a scan does at first, so only a very long sequential stream or a very
// large volume identifies a scan then. Once the desktop has been idle, a smaller volume does.
class ScanDetector {
 public:
  struct Read {
    TimePoint time;
    std::uint64_t length = 0;
    std::uint64_t stream_length = 0;  // Of the consecutive bytes that end with this read.
    bool is_predicted = false;        // By a boot profile.
  };

  // Longer than any kernel or initramfs.
  static constexpr std::uint64_t kMinStreamLength = 128 * kMiB;
  // Of unpredicted reads after the boot. It exceeds most application launches.
  static constexpr std::uint64_t kMinUnpredictedBytes = 256 * kMiB;

  void observe_read(const Read& read);

  // Whether the desktop has been idle after reading as much as a small boot does.
  [[nodiscard]] bool has_booted() const { return has_booted_; }
  [[nodiscard]] bool is_scanning() const { return is_scanning_; }

 private:
  void detect_idle_period(const Read& read);

  // Both decay exponentially.
  double recent_byte_count_ = 0;
  double unpredicted_byte_count_ = 0;
  TimePoint last_read_time_;
  // A period ends when its reads exceed those of an idle desktop.
  TimePoint period_start_time_;
  std::uint64_t period_byte_count_ = 0;
  bool has_booted_ = false;
  bool is_scanning_ = false;
};

}  // namespace bootcache
