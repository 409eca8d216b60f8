#pragma once

#include "agent/prefetch/prefetch_queue.h"
#include "agent/prefetch/profile_window.h"
#include "cluster/profile_exchange.h"

namespace bootcache {

// The profile that a host's boots of one version follow. It combines every source, and grows while
// they run. A block is prefetched once it is listed, released and inside some boot's window.
//
// What a leader shares may be private to its desktop. A boot therefore skips a leader's sequence
// until it has read some of it, unless the profile starts with that sequence.
class VersionProfile {
 public:
  struct Follower : IntrusiveListHook {
    ProfileWindow window;
    boost::unordered_flat_map<std::uint32_t, std::uint32_t> sequence_match_counts;
  };

  explicit VersionProfile(PrefetchQueue& queue) : queue_(queue) {}

  // Appends and releases a stored or learned profile.
  void append_blocks(std::span<const std::uint32_t> block_indexes);
  void append_shared_block(SharedBlock block);

  // Appends and releases a block that a leader on this host has read, and keeps it for sharing.
  void append_leader_block(SharedBlock block);
  SharedBlocks take_unshared_blocks() { return std::exchange(unshared_blocks_, {}); }

  [[nodiscard]] std::size_t get_block_count() const { return sequence_ids_.size(); }
  // Allows the prefetch of the first `block_count` listed blocks.
  void release_blocks(std::size_t block_count);

  // Prefetches the first `window_size` blocks. `follower` is registered until it is destroyed.
  void add_follower(Follower& follower, std::size_t window_size);

  // Returns whether the profile lists the block, and then moves the follower's window after it.
  bool follow_block(Follower& follower, std::uint32_t block_index, std::size_t window_size);

 private:
  void request_positions(Follower& follower, std::size_t first_position, std::size_t count);
  void prefetch_position(const Follower& follower, std::size_t position);

  PrefetchQueue& queue_;
  BootProfile profile_;
  std::vector<std::uint32_t> sequence_ids_;  // For each position.
  std::size_t released_block_count_ = 0;
  SharedBlocks unshared_blocks_;
  IntrusiveList<Follower> followers_;
};

}  // namespace bootcache
