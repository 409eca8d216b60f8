#pragma once

#include <deque>

#include "profile/boot_profile.h"

namespace bootcache {

// The distinct blocks that one desktop read in one phase, in the order of their first reads.
struct BlockRecording {
  enum class Phase : std::uint8_t {
    kBoot,     // Until the end of the boot, or until the desktop disconnected or began a scan.
    kSession,  // The first minutes after the boot, without the boot's blocks.
  };

  Phase phase = Phase::kBoot;
  BlockIndexes blocks;

  bool operator==(const BlockRecording&) const = default;
};

struct LearnedProfile {
  std::uint32_t boot_count = 0;  // Of the boots that it derives from.
  // What most boots read, in order, and then each application that a share of them starts.
  BlockIndexes boot_blocks;
  // Other blocks that several desktops read, the most popular files first.
  BlockIndexes application_blocks;

  bool operator==(const LearnedProfile&) const = default;
};

// Returns false for a probe of the partition table and for a long sequential scan.
bool is_informative_recording(const BlockRecording& recording);

// Derives a version's profile from its latest recordings; see journal/learned-profiles.md. It
// retains at most 1.5 MiB of them.
class ProfileLearner {
 public:
  // With fewer boots, a block that only one of them read may still be a popular one.
  static constexpr std::uint32_t kSettledBootCount = 8;
  static constexpr std::size_t kMaxApplicationBlockCount = 16384;

  // Returns false if it ignores `recording`, such as that of an aborted boot.
  bool add_recording(BlockRecording recording);

  // Continues from a profile whose recordings are lost. Later recordings outweigh it.
  void add_earlier_profile(const LearnedProfile& profile);

  LearnedProfile build_profile();

 private:
  bool is_aborted_boot(const BlockIndexes& blocks);
  void discard_old_recordings();

  std::uint32_t boot_count_ = 0;
  std::size_t consecutive_aborted_count_ = 0;
  // Both are ordered from oldest to newest.
  std::deque<BlockIndexes> boots_;
  // Sessions, and what older boots read besides common_blocks_.
  std::deque<BlockIndexes> remainders_;
  BootProfile common_blocks_;  // Of the last build_profile.
};

}  // namespace bootcache
