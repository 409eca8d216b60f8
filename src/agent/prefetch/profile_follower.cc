#include "agent/prefetch/profile_follower.h"

#include <algorithm>

namespace bootcache {
namespace {

// Two boots of one image start their services in slightly different orders.
constexpr std::size_t kMaxReorderDistance = 64;
constexpr std::size_t kMinMatchCount = 4;
constexpr std::size_t kInitialWindowSize = 64;
constexpr std::size_t kWindowGrowth = 8;  // For each match.

}  // namespace

ProfileFollower::Match ProfileFollower::follow_block(const BlockSequence& sequence,
                                                     std::uint32_t block_index,
                                                     std::size_t max_window_size) {
  const std::optional<std::size_t> position = sequence->find_position(block_index);
  if (!position) return Match::kUnlisted;
  const auto match = std::ranges::find_if(cursors_, [&](const Cursor& cursor) {
    return cursor.sequence == sequence && *position + kMaxReorderDistance >= cursor.read_position &&
           *position < cursor.read_position + kMaxReorderDistance;
  });
  if (match != cursors_.end()) {
    std::rotate(cursors_.begin(), match, match + 1);
  } else {
    add_cursor({sequence, *position + 1, *position + 1});
  }
  Cursor& cursor = cursors_.front();
  cursor.read_position = std::max(cursor.read_position, *position + 1);
  if (++cursor.match_count < kMinMatchCount) return Match::kListed;
  cursor.window_size =
      std::clamp(cursor.match_count * kWindowGrowth, cursor.window_size, max_window_size);
  // The desktop may yet read the blocks that it has only just passed.
  if (cursor.next_position + kMaxReorderDistance < cursor.read_position)
    cursor.next_position = cursor.read_position - kMaxReorderDistance;
  return Match::kPredicted;
}

void ProfileFollower::start_sequence(const BlockSequence& sequence) {
  add_cursor({.sequence = sequence, .window_size = kInitialWindowSize});
}

std::optional<Candidate> ProfileFollower::peek_candidate() const {
  const std::size_t index = select_cursor();
  if (index == cursors_.size()) return std::nullopt;
  const Cursor& cursor = cursors_[index];
  const std::size_t distance =
      cursor.next_position - std::min(cursor.next_position, cursor.read_position);
  return Candidate{cursor.sequence->get_blocks()[cursor.next_position],
                   static_cast<std::uint32_t>(distance), CandidateKind::kProfile};
}

void ProfileFollower::pop_candidate() { ++cursors_.at(select_cursor()).next_position; }

void ProfileFollower::add_cursor(Cursor cursor) {
  if (cursors_.size() == cursors_.capacity()) cursors_.pop_back();
  cursors_.insert(cursors_.begin(), std::move(cursor));
}

std::size_t ProfileFollower::select_cursor() const {
  std::size_t best_index = cursors_.size();
  std::ptrdiff_t best_distance = PTRDIFF_MAX;
  for (std::size_t index = 0; index < cursors_.size(); ++index) {
    const Cursor& cursor = cursors_[index];
    const std::ptrdiff_t distance = cursor.next_position - cursor.read_position;
    const std::ptrdiff_t window_size = std::min(cursor.window_size, window_limit_);
    if (window_size == 0 || distance >= std::min(window_size, best_distance) ||
        cursor.next_position >= cursor.sequence->get_blocks().size())
      continue;
    best_index = index;
    best_distance = distance;
  }
  return best_index;
}

}  // namespace bootcache
