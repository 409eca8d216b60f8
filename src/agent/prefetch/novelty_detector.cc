#include "agent/prefetch/novelty_detector.h"

#include <algorithm>
#include <utility>

namespace bootcache {
namespace {

// An unlisted block adds 1, and a listed one subtracts kListedBlockWeight.
constexpr double kListedBlockWeight = 0.25;
// This exceeds all of a boot's private reads, which other hosts would otherwise prefetch.
constexpr double kLeaderNovelty = 1024;
constexpr double kMaxNovelty = kLeaderNovelty + 128;

}  // namespace

void NoveltyDetector::review_blocks(TimePoint end_time,
                                    absl::FunctionRef<bool(std::uint32_t)> is_listed) {
  for (PendingBlock& block : pending_blocks_)
    block.is_listed = block.is_listed || is_listed(block.block_index);
  for (; !pending_blocks_.empty() && pending_blocks_.front().read_time <= end_time;
       pending_blocks_.pop_front())
    count_block(pending_blocks_.front().is_listed);
}

void NoveltyDetector::count_block(bool is_listed) {
  novelty_ = std::clamp(novelty_ + (is_listed ? -kListedBlockWeight : 1), 0.0, kMaxNovelty);
}

std::size_t NoveltyDetector::start_leading() {
  novelty_ = kMaxNovelty;
  return std::exchange(pending_blocks_, {}).size() + kMaxNovelty;
}

bool NoveltyDetector::is_novel() const { return novelty_ >= kLeaderNovelty; }

}  // namespace bootcache
