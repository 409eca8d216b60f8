#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <deque>

#include "common/units.h"

namespace bootcache {

// Tells whether a boot is on a path that no profile lists, and so should lead other boots along it
// (journal/boot-profiles.md). It is a cumulative sum (CUSUM) over the boot's blocks, which grows
// while over a fifth of them are unlisted; a desktop's private reads are about a tenth.
class NoveltyDetector {
 public:
  // The most recent blocks that can have contributed to is_novel().
  static constexpr std::size_t kMaxNovelty = 1152;

  void add_block(TimePoint read_time, std::uint32_t block_index, bool is_listed) {
    pending_blocks_.push_back({read_time, block_index, is_listed});
  }

  // Counts the blocks that were read before `end_time`. A boot that keeps pace with a leader reads
  // each block before it is listed, so `is_listed` checks the unlisted ones again.
  void review_blocks(TimePoint end_time, absl::FunctionRef<bool(std::uint32_t)> is_listed) {
    for (Block& block : pending_blocks_)
      block.is_listed = block.is_listed || is_listed(block.block_index);
    for (; !pending_blocks_.empty() && pending_blocks_.front().read_time <= end_time;
         pending_blocks_.pop_front())
      count_block(pending_blocks_.front().is_listed);
  }

  void count_block(bool is_listed) {
    novelty_ = std::clamp<double>(novelty_ + (is_listed ? -0.25 : 1), 0, kMaxNovelty);
  }

  // Returns how many of the boot's latest blocks belong to the new path.
  std::size_t start_leading() {
    novelty_ = kMaxNovelty;
    return std::exchange(pending_blocks_, {}).size() + kMaxNovelty;
  }

  // The threshold exceeds all of a boot's private reads, which every host would otherwise prefetch.
  [[nodiscard]] bool is_novel() const { return novelty_ >= 1024; }
  [[nodiscard]] bool is_familiar() const { return novelty_ == 0; }

 private:
  struct Block {
    TimePoint read_time;
    std::uint32_t block_index;
    bool is_listed;
  };

  std::deque<Block> pending_blocks_;
  double novelty_ = 0;
};

}  // namespace bootcache
