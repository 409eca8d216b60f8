#include "agent/prefetch/readahead.h"

#include <algorithm>

#include "common/units.h"

namespace bootcache {
namespace {

constexpr double kDefaultBonus = 0.05;
// A leader's depth is proportional to its credit, so it settles where the bonus covers the waste.
constexpr double kCreditPerDepth = 32;
constexpr std::uint64_t kMaxDepth = 32;
constexpr std::uint64_t kMinBidirectionalDepth = 8;
constexpr double kMaxCredit = (kMaxDepth + 2) * kCreditPerDepth;
// Earned by each refused fetch, so that readahead recovers when the workload changes.
constexpr double kProbeCredit = 1.0 / 128;
constexpr std::uint64_t kMinStreamLength = 256 * kKiB;
constexpr std::size_t kMaxUnreadBlockCount = 4096;

}  // namespace

double get_leader_bonus(std::size_t host_count, double array_reads_per_second) {
  return std::clamp(std::min(host_count / 50.0, array_reads_per_second / 7500), 0.35, 2.0);
}

void Readahead::start_aggressive_mode(double bonus) {
  aggressive_bonus_ = bonus;
  credit_ = std::min(std::max(2.0, 4 * bonus) * kCreditPerDepth, kMaxCredit);
}

void Readahead::stop_aggressive_mode() {
  aggressive_bonus_.reset();
  credit_ = std::min<double>(credit_, kMaxDepth);
}

BlockRange Readahead::observe_read(ByteRange range) {
  const std::uint64_t end_index = divide_rounding_up(range.get_end(), kBlockSize);
  const double bonus = aggressive_bonus_.value_or(kDefaultBonus);
  for (std::uint64_t index = range.offset / kBlockSize; index < end_index; ++index) {
    if (unread_blocks_.erase(index) != 0) credit_ = std::min(credit_ + 1 + bonus, kMaxCredit);
  }

  // The last stream is replaced unless one of them ends where `range` starts.
  auto* stream =
      std::ranges::find(streams_.begin(), streams_.end() - 1, range.offset, &ByteRange::get_end);
  if (stream->get_end() != range.offset) *stream = {.offset = range.offset};
  const std::uint64_t depth = choose_depth(range.length, stream->length);
  stream->length += range.length;
  std::rotate(streams_.begin(), stream, stream + 1);
  // Programs are paged in from both directions, which pays only once the window is deep.
  if (depth < kMinBidirectionalDepth || !aggressive_bonus_)
    return {.first = end_index, .end = end_index + depth};
  const std::uint64_t first_index = range.offset / kBlockSize;
  return {.first = first_index - std::min(first_index, depth / 4), .end = end_index + depth};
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

std::uint64_t Readahead::choose_depth(std::uint64_t read_length,
                                      std::uint64_t preceding_length) const {
  const std::uint64_t depth =
      aggressive_bonus_ ? std::min<std::uint64_t>(credit_ / kCreditPerDepth, kMaxDepth) : 0;
  if (preceding_length >= kMinStreamLength) {
    return std::max(2 * depth,
                    std::clamp<std::uint64_t>(preceding_length / kBlockSize / 8, 2, kMaxDepth));
  }
  // Small reads are mostly file system metadata.
  return read_length <= 8 * kKiB ? depth / 2 : depth;
}

}  // namespace bootcache
