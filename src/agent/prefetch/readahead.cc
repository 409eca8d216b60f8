#include "agent/prefetch/readahead.h"

#include <algorithm>

#include "common/units.h"

namespace bootcache {
namespace {

constexpr double kAggressiveBonus = 0.3;
constexpr double kConservativeBonus = 0.05;
constexpr double kAggressiveInitialCredit = 48;
constexpr double kMaxCredit = 256;
// Earned by each refused fetch, so that readahead recovers when the workload changes.
constexpr double kProbeCredit = 1.0 / 128;
constexpr std::uint64_t kMinStreamLength = 256 * kKiB;
constexpr std::uint64_t kMaxDepth = 16;
constexpr std::size_t kMaxUnreadBlockCount = 4096;

}  // namespace

void Readahead::set_mode(Mode mode) {
  mode_ = mode;
  credit_ =
      mode == Mode::kAggressive ? kAggressiveInitialCredit : std::min<double>(credit_, kMaxDepth);
}

BlockRange Readahead::observe_read(ByteRange range) {
  const std::uint64_t end_index = divide_rounding_up(range.get_end(), kBlockSize);
  const double bonus = mode_ == Mode::kAggressive ? kAggressiveBonus : kConservativeBonus;
  for (std::uint64_t index = range.offset / kBlockSize; index < end_index; ++index) {
    if (unread_blocks_.erase(index) != 0) credit_ = std::min(credit_ + 1 + bonus, kMaxCredit);
  }

  // The last stream is replaced unless one of them ends where `range` starts.
  auto* stream =
      std::ranges::find(streams_.begin(), streams_.end() - 1, range.offset, &ByteRange::get_end);
  if (stream->get_end() != range.offset) *stream = {.offset = range.offset};
  const std::uint64_t depth = choose_depth(stream->length);
  stream->length += range.length;
  std::rotate(streams_.begin(), stream, stream + 1);
  return {.first = end_index, .end = end_index + depth};
}

bool Readahead::try_charge_fetch(std::uint64_t block_index) {
  if (unread_blocks_.contains(block_index)) return false;
  if (credit_ < 1) {
    // A long stream is evidence of its own, so it restarts readahead sooner.
    credit_ += get_stream_length() >= 16 * kMinStreamLength ? 16 * kProbeCredit : kProbeCredit;
    return false;
  }
  if (unread_blocks_.size() == kMaxUnreadBlockCount) unread_blocks_.clear();
  unread_blocks_.insert(block_index);
  credit_ -= 1;
  return true;
}

std::uint64_t Readahead::choose_depth(std::uint64_t preceding_length) const {
  const std::uint64_t preceding_block_count = preceding_length / kBlockSize;
  const bool is_stream = preceding_length >= kMinStreamLength;
  if (mode_ == Mode::kConservative)
    return is_stream ? std::clamp<std::uint64_t>(preceding_block_count / 8, 2, kMaxDepth) : 0;
  if (is_stream) return std::clamp<std::uint64_t>(preceding_block_count / 4, 4, kMaxDepth);
  // Streams are more accurate, so the last of the credit is kept for them.
  if (credit_ < kMaxDepth) return 0;
  return credit_ < kMaxCredit / 2 ? 2 : 4;
}

}  // namespace bootcache
