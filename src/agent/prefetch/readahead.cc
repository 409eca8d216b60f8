#include "agent/prefetch/readahead.h"

#include <algorithm>

namespace bootcache {
namespace {

// In blocks. All three double in a stream, and halve after a small read, which is mostly metadata.
constexpr std::uint32_t kForwardDepth = 24;
constexpr std::uint32_t kBackwardDepth = 8;
constexpr std::uint32_t kAdjacentDepth = 3;
constexpr std::uint64_t kMinStreamLength = 256 * kKiB;
constexpr std::uint64_t kMaxSmallReadLength = 8 * kKiB;

// Over 80% of a boot's reads fall into a window.
constexpr double kMinLocality = 0.45;
constexpr std::size_t kMaxEmittedCount = 2048;

}  // namespace

std::optional<Candidate> Readahead::Window::get_next_candidate() const {
  const std::uint32_t forward_rank = forward_count * kRankPerForwardBlock;
  const std::uint32_t backward_rank = (backward_count + 1) * kRankPerBackwardBlock;
  const bool has_forward_block = forward_count < forward_depth;
  if (backward_count < backward_depth && (!has_forward_block || backward_rank < forward_rank))
    return Candidate{static_cast<std::uint32_t>(first_index - backward_count - 1), backward_rank,
                     CandidateKind::kNearby};
  if (!has_forward_block) return std::nullopt;
  const CandidateKind kind =
      forward_count < adjacent_depth ? CandidateKind::kAdjacent : CandidateKind::kNearby;
  return Candidate{static_cast<std::uint32_t>(end_index + forward_count), forward_rank,
                   is_bulk_stream ? CandidateKind::kBulkStream : kind};
}

void Readahead::Window::skip_candidate(const Candidate& candidate) {
  ++(candidate.index < first_index ? backward_count : forward_count);
}

void Readahead::track_stream(ByteRange range) {
  // The last stream is replaced unless one of them ends where `range` starts.
  auto* stream =
      std::ranges::find(streams_.begin(), streams_.end() - 1, range.offset, &ByteRange::get_end);
  if (stream->get_end() != range.offset) *stream = {.offset = range.offset};
  stream->length += range.length;
  std::rotate(streams_.begin(), stream, stream + 1);
}

bool Readahead::open_window(ByteRange range, double depth_scale) {
  Window window = make_window(range, depth_scale);
  const auto previous = std::ranges::find_if(windows_, [&](const Window& other) {
    return window.first_index + kBackwardDepth >= other.first_index &&
           window.first_index < other.end_index + kForwardDepth;
  });
  const bool is_local = previous != windows_.end();
  locality_.add_sample(is_local ? 1 : 0);
  if (is_local) {
    windows_.erase(previous);
  } else if (windows_.size() == windows_.capacity()) {
    windows_.pop_back();
  }

  const bool is_useful = locality_.get_mean() >= kMinLocality || get_stream_length() > range.length;
  if (!is_useful) window.forward_depth = window.backward_depth = 0;
  if (emitted_ranks_.size() > kMaxEmittedCount) emitted_ranks_.clear();
  skip_emitted_candidates(window);
  windows_.insert(windows_.begin(), window);
  return is_useful;
}

std::optional<Candidate> Readahead::peek_candidate() const {
  const std::optional<Selection> selection = select_candidate();
  return selection ? std::optional(selection->candidate) : std::nullopt;
}

void Readahead::pop_candidate() {
  const auto [window_index, candidate] = select_candidate().value();
  emitted_ranks_[candidate.index] = candidate.kind == CandidateKind::kNearby ? candidate.rank : 0;
  windows_[window_index].skip_candidate(candidate);
  skip_emitted_candidates(windows_[window_index]);
}

Readahead::Window Readahead::make_window(ByteRange range, double depth_scale) const {
  const bool is_stream = get_stream_length() >= range.length + kMinStreamLength;
  const auto scale_depth = [&](std::uint32_t depth) {
    if (is_stream) return 2 * depth;
    return range.length <= kMaxSmallReadLength ? depth / 2 : depth;
  };
  const std::uint64_t first_index = range.offset / kBlockSize;
  return {
      .first_index = first_index,
      .end_index = divide_rounding_up(range.get_end(), kBlockSize),
      .forward_depth = scale_depth(kAdjacentDepth + depth_scale * (kForwardDepth - kAdjacentDepth)),
      .backward_depth = static_cast<std::uint32_t>(std::min<std::uint64_t>(
          is_stream ? 0 : scale_depth(depth_scale * kBackwardDepth), first_index)),
      .adjacent_depth = scale_depth(kAdjacentDepth),
      .is_bulk_stream = get_stream_length() >= kMinBulkStreamLength};
}

std::optional<Readahead::Selection> Readahead::select_candidate() const {
  std::optional<Selection> best;
  for (std::size_t index = 0; index < windows_.size(); ++index) {
    std::optional<Candidate> candidate = windows_[index].get_next_candidate();
    if (!candidate) continue;
    candidate->rank += index * kRankPerLaterWindow;
    if (!best || candidate->rank < best->candidate.rank) best = {index, *candidate};
  }
  return best;
}

void Readahead::skip_emitted_candidates(Window& window) const {
  while (const std::optional<Candidate> candidate = window.get_next_candidate()) {
    const auto entry = emitted_ranks_.find(candidate->index);
    const bool is_nearby = candidate->kind == CandidateKind::kNearby;
    if (entry == emitted_ranks_.end() || entry->second > (is_nearby ? 2 * candidate->rank : 0))
      return;
    window.skip_candidate(*candidate);
  }
}

}  // namespace bootcache
