#include "agent/prefetch/version_profile.h"

namespace bootcache {

void VersionProfile::append_blocks(std::span<const std::uint32_t> block_indexes) {
  for (const std::uint32_t block_index : block_indexes) {
    const std::size_t position = profile_.get_blocks().size();
    const auto has_requested = [&](const Follower& follower) {
      return follower.window.is_requested(position);
    };
    if (profile_.append_block(block_index) && std::ranges::any_of(followers_, has_requested))
      queue_.enqueue_profile_block(block_index);
  }
}

void VersionProfile::append_leader_block(std::uint32_t block_index) {
  if (profile_.append_block(block_index)) unshared_blocks_.push_back(block_index);
}

void VersionProfile::add_follower(Follower& follower, std::size_t window_size) {
  followers_.push_back(follower);
  request_positions(follower, 0, window_size);
}

bool VersionProfile::follow_block(Follower& follower, std::uint32_t block_index,
                                  std::size_t window_size) {
  const std::optional<std::size_t> position = profile_.find_position(block_index);
  if (position && follower.window.record_match(*position))
    request_positions(follower, *position + 1, window_size);
  return position.has_value();
}

void VersionProfile::request_positions(Follower& follower, std::size_t first_position,
                                       std::size_t count) {
  const BlockIndexes& blocks = profile_.get_blocks();
  follower.window.request_positions(first_position, count, [&](std::size_t position) {
    if (position < blocks.size()) queue_.enqueue_profile_block(blocks[position]);
  });
}

}  // namespace bootcache
