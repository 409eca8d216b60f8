#pragma once

#include <deque>
#include <map>

#include "cluster/cluster_source.h"
#include "profile/boot_profile.h"
#include "profile/profile_protocol.h"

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
  void append_leader_block(LiveBlock block);

  // Sends this host's new blocks to the log's owner, and lists those of other hosts. Returns
  // whether one of this host's boots may become a leader.
  Task<bool> exchange_blocks(bool requests_leadership);

 private:
  // Returns false if a sequence already lists the block.
  bool append_block(LiveBlock block);

  ClusterSource& cluster_;
  VersionDigest digest_;
  ProfileCursor cursor_;
  std::deque<Sequence> sequences_;
  std::size_t block_count_ = 0;
  LiveBlocks unshared_blocks_;
};

// The node's side of LiveProfile: one log in memory for each version that it owns.
class LiveProfileLogs {
 public:
  // Long enough for a leader's blocks to reach the other boots that are reading the same ones.
  static constexpr Duration kLeadershipInterval = 500ms;
  // Each morning starts a new log, so blocks that boots no longer read do not accumulate.
  static constexpr Duration kLogLifetime = 12h;
  static constexpr std::size_t kMaxLogCount = 32;

  explicit LiveProfileLogs(Runtime runtime) : runtime_(runtime) {}

  ProfileReply exchange_profile(const ProfileRequest& request);

 private:
  struct Log {
    std::uint64_t id = 0;
    TimePoint creation_time;
    TimePoint last_request_time;
    TimePoint next_leadership_time;
    BootProfile distinct_blocks;
    LiveBlocks blocks;
  };

  Log& find_or_create_log(const VersionDigest& digest);

  Runtime runtime_;
  std::map<VersionDigest, Log> logs_;
};

}  // namespace bootcache
