#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>

#include "common/units.h"

namespace bootcache {

// Tells whether a boot is on a path that no profile lists, and so should lead other boots along it
// (journal/boot-profiles.md). It is a cumulative sum (CUSUM) over the boot's blocks, which grows
// while over a fifth of them are unlisted; a desktop's private reads are about a tenth.
class NoveltyDetector {
 public:
  void add_block(TimePoint read_time, std::uint32_t block_index, bool is_listed) {
    pending_blocks_.push_back({read_time, block_index, is_listed});
  }

  // Counts the blocks that were read before `end_time`. A boot that keeps pace with a leader reads
  // each block before it is listed, so `is_listed` checks the unlisted ones again.
  void review_blocks(TimePoint end_time, absl::FunctionRef<bool(std::uint32_t)> is_listed);
  // Counts a leader's block at once.
  void count_block(bool is_listed);

  // Returns how many of the boot's latest blocks belong to the new path.
  std::size_t start_leading();

  [[nodiscard]] bool is_novel() const;
  [[nodiscard]] bool is_zero() const { return novelty_ == 0; }

 private:
  struct PendingBlock {
    TimePoint read_time;
    std::uint32_t block_index;
    bool is_listed;
  };

  std::deque<PendingBlock> pending_blocks_;
  double novelty_ = 0;
};

}  // namespace bootcache
