#include "agent/prefetch/read_around.h"

namespace bootcache {
namespace {

// Blocks are hinted in aligned groups, so that a sequential stream sends few batches.
constexpr std::uint32_t kGroupSize = 16;
constexpr std::uint32_t kForwardGroupCount = 6;
constexpr std::uint32_t kBackwardGroupCount = 4;
// This keeps the array's reads under four times the blocks that desktops read.
constexpr std::uint32_t kHintsPerReadBlock = 3;
constexpr std::uint32_t kInitialHintCount = 512;
constexpr Duration kColdDuration = 1000ms;
constexpr Duration kHintPeriod = 30s;

}  // namespace

void ReadAround::hint_neighbors(ByteRange range) {
  const TimePoint now = loop_.get_time();
  if (!array_read_time_ || now - *array_read_time_ >= kColdDuration) return;
  if (hinted_groups_.empty() || now - period_start_time_ >= kHintPeriod) {
    period_start_time_ = now;
    hinted_groups_.clear();
    remaining_hint_count_ = kInitialHintCount;
  }
  const std::uint64_t block_count = divide_rounding_up(range.length, kBlockSize);
  remaining_hint_count_ += kHintsPerReadBlock * block_count;

  std::vector<BlockHint> hints;
  const std::uint64_t center_index = range.get_end() / kBlockSize / kGroupSize;
  for (std::uint32_t step = 0; step <= kForwardGroupCount; ++step) {
    append_group_hints(center_index + step, step * kGroupSize, hints);
    if (step > 0 && step <= std::min<std::uint64_t>(kBackwardGroupCount, center_index))
      append_group_hints(center_index - step, 2 * step * kGroupSize, hints);
  }
  if (!hints.empty()) cluster_.hint_blocks(reader_.get_digest(), hints);
}

void ReadAround::append_group_hints(std::uint64_t group_index, std::uint32_t distance,
                                    std::vector<BlockHint>& hints) {
  const std::uint64_t first_index = group_index * kGroupSize;
  const std::uint64_t end_index =
      std::min(first_index + kGroupSize, reader_.get_geometry().get_block_count());
  // A group whose map page has not arrived is left for a later read.
  if (remaining_hint_count_ <= 0 || first_index >= end_index ||
      hinted_groups_.contains(group_index) || !reader_.find_fingerprint(first_index))
    return;
  hinted_groups_.insert(group_index);
  for (std::uint32_t index = first_index; index < end_index; ++index) {
    const std::optional<Fingerprint> fingerprint = reader_.find_fingerprint(index);
    if (!fingerprint || reader_.is_block_cached(index)) continue;
    hints.push_back({*fingerprint, index, distance});
    --remaining_hint_count_;
  }
}

}  // namespace bootcache
