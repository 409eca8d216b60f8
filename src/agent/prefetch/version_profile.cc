#include "agent/prefetch/version_profile.h"

namespace bootcache {
namespace {

// The sequence of stored and learned profiles, which every boot follows.
constexpr std::uint32_t kCommonSequenceId = 0;

}  // namespace

void VersionProfile::append_blocks(std::span<const std::uint32_t> block_indexes) {
  for (const std::uint32_t block_index : block_indexes)
    append_shared_block({block_index, kCommonSequenceId});
  release_blocks(get_block_count());
}

void VersionProfile::append_shared_block(SharedBlock block) {
  if (!profile_.append_block(block.block_index)) return;
  sequence_ids_.push_back(block.sequence_id);
}

void VersionProfile::release_blocks(std::size_t block_count) {
  while (released_block_count_ < block_count) {
    const std::size_t position = released_block_count_++;
    for (const Follower& follower : followers_) {
      if (follower.window.is_requested(position)) prefetch_position(follower, position);
    }
  }
}

void VersionProfile::append_leader_block(SharedBlock block) {
  append_shared_block(block);
  release_blocks(get_block_count());
  unshared_blocks_.push_back(block);
}

void VersionProfile::add_follower(Follower& follower, std::size_t window_size) {
  followers_.push_back(follower);
  request_positions(follower, 0, window_size);
}

bool VersionProfile::follow_block(Follower& follower, std::uint32_t block_index,
                                  std::size_t window_size) {
  const std::optional<std::size_t> position = profile_.find_position(block_index);
  if (!position) return false;
  // The window has skipped the blocks of a sequence that the boot only now starts to follow.
  if (++follower.sequence_match_counts[sequence_ids_[*position]] == ProfileWindow::kMinMatchCount)
    follower.window.clear_requests();
  if (follower.window.record_match(*position))
    request_positions(follower, *position + 1, window_size);
  return true;
}

void VersionProfile::request_positions(Follower& follower, std::size_t first_position,
                                       std::size_t count) {
  follower.window.request_positions(first_position, count, [&](std::size_t position) {
    if (position < released_block_count_) prefetch_position(follower, position);
  });
}

void VersionProfile::prefetch_position(const Follower& follower, std::size_t position) {
  const std::uint32_t sequence_id = sequence_ids_[position];
  const auto matches = follower.sequence_match_counts.find(sequence_id);
  if (sequence_id == kCommonSequenceId || sequence_id == sequence_ids_.front() ||
      (matches != follower.sequence_match_counts.end() &&
       matches->second >= ProfileWindow::kMinMatchCount)) {
    queue_.enqueue_profile_block(profile_.get_blocks()[position]);
  }
}

}  // namespace bootcache
