#pragma once

#include "agent/prefetch/prefetch_queue.h"
#include "agent/prefetch/profile_window.h"
#include "image/boot_profile.h"

namespace bootcache {

// The profile that a host's boots of one version follow. It combines every source, and grows while
// they run. A block is prefetched once it is listed and inside some boot's window.
class VersionProfile {
 public:
  struct Follower : IntrusiveListHook {
    ProfileWindow window;
  };

  explicit VersionProfile(PrefetchQueue& queue) : queue_(queue) {}

  [[nodiscard]] bool is_empty() const { return profile_.get_blocks().empty(); }

  void append_blocks(std::span<const std::uint32_t> block_indexes);

  // Appends a block that a leading boot on this host has read, and remembers it for sharing.
  void append_leader_block(std::uint32_t block_index);
  BlockIndexes take_unshared_blocks() { return std::exchange(unshared_blocks_, {}); }

  // Prefetches the first `window_size` blocks. `follower` is registered until it is destroyed.
  void add_follower(Follower& follower, std::size_t window_size);

  // Returns whether the profile lists the block, and then moves the follower's window after it.
  bool follow_block(Follower& follower, std::uint32_t block_index, std::size_t window_size);

 private:
  void request_positions(Follower& follower, std::size_t first_position, std::size_t count);

  PrefetchQueue& queue_;
  BootProfile profile_;
  BlockIndexes unshared_blocks_;
  IntrusiveList<Follower> followers_;
};

}  // namespace bootcache
