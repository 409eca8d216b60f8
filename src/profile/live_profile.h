#pragma once

#include <deque>

#include "cluster/cluster_source.h"
#include "profile/boot_profile.h"
#include "profile/profile_exchange.h"

namespace bootcache {

// This host's copy of the log in which a version's leaders share their blocks while they are still
// booting. A leader may be reading private files, so each has its own sequence.
class LiveProfile {
 public:
  struct Sequence {
    std::uint32_t id;
    std::shared_ptr<BootProfile> blocks;
  };

  LiveProfile(ClusterSource& cluster, const VersionDigest& digest)
      : cluster_(cluster), digest_(digest) {}

  [[nodiscard]] const std::deque<Sequence>& get_sequences() const { return sequences_; }
  [[nodiscard]] std::size_t get_block_count() const { return block_count_; }

  // Lists a block that a leader on this host has read, and shares it with the next exchange.
  void append_leader_block(SharedBlock block);

  // Sends this host's new blocks to the log's owner, and lists those of other hosts. Returns
  // whether one of this host's boots may become a leader.
  Task<bool> exchange_blocks(bool requests_leadership);

 private:
  // Returns false if a sequence already lists the block.
  bool append_block(SharedBlock block);

  ClusterSource& cluster_;
  VersionDigest digest_;
  ProfileCursor cursor_;
  std::deque<Sequence> sequences_;
  std::size_t block_count_ = 0;
  SharedBlocks unshared_blocks_;
};

}  // namespace bootcache
