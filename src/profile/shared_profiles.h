#pragma once

#include <map>

#include "profile/profile_exchange.h"

namespace bootcache {

// The node's side of the profile exchange: one log in memory for each version that it owns.
class SharedProfiles {
 public:
  // Long enough for a leader's blocks to reach the other boots that are reading the same ones.
  static constexpr Duration kLeadershipInterval = 500ms;
  // Each morning starts a new log, so blocks that boots no longer read do not accumulate.
  static constexpr Duration kLogLifetime = 12h;
  static constexpr std::size_t kMaxLogCount = 32;

  explicit SharedProfiles(Runtime runtime) : runtime_(runtime) {}

  ProfileReply exchange_profile(const ProfileRequest& request);

 private:
  struct Log {
    std::uint64_t id = 0;
    TimePoint creation_time;
    TimePoint last_request_time;
    TimePoint next_leadership_time;
    BootProfile distinct_blocks;
    SharedBlocks blocks;
  };

  Log& find_or_create_log(const VersionDigest& digest);

  Runtime runtime_;
  std::map<VersionDigest, Log> logs_;
};

// Adds kExchangeProfileMethod, with its own SharedProfiles.
void add_profile_method(MethodTable& methods, Runtime runtime);

}  // namespace bootcache
