#pragma once

#include <map>

#include "common/token_bucket.h"
#include "profile/profile_protocol.h"

namespace bootcache {

// The node's side of kSyncProfileMethod. Its state is only in memory.
class ProfileAggregator {
 public:
  // A version's recordings are sampled at one per interval, after an initial burst.
  static constexpr Duration kSampleInterval = 500ms;
  static constexpr int kSampleBurstCount = 16;
  static_assert(kSampleBurstCount >= ProfileLearner::kSettledBootCount);
  // Between builds of a settled profile, each of which every host may download.
  static constexpr Duration kRebuildInterval = 30s;
  static constexpr std::size_t kMaxVersionCount = 64;
  // Of those, the ones whose recordings are retained.
  static constexpr std::size_t kMaxLearnerCount = 12;

  explicit ProfileAggregator(EventLoop& loop) : loop_(loop) {}

  ProfileSyncReply sync_profile(ProfileSyncRequest request);

 private:
  struct Version {
    std::uint64_t revision = 0;
    LearnedProfile profile;
    std::optional<ProfileLearner> learner;
    std::uint64_t unpublished_block_count = 0;  // Recorded since `profile` was built.
    bool needs_rebuild = false;
    TimePoint build_time;
    TimePoint request_time;
    TimePoint recording_time;
    TokenBucket sample_bucket{{1 / to_seconds(kSampleInterval), kSampleBurstCount}};
  };

  Version& find_or_add_version(const VersionDigest& digest);
  void add_recording(Version& version, BlockRecording recording);
  void discard_idle_learner();
  void rebuild_profile(Version& version);

  EventLoop& loop_;
  std::map<VersionDigest, Version> versions_;
};

// Adds both methods of profile_protocol.h. Profiles are learned on `executor`.
void add_profile_methods(MethodTable& methods, Runtime runtime, BlockingExecutor& executor);

}  // namespace bootcache
