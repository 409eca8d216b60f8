#pragma once

#include <optional>
#include <string>

#include "cluster/rpc/rpc.h"
#include "profile/profile_learner.h"
#include "repository/catalog/catalog.h"

// The node that owns a version's digest learns its profile from a sample of the agents' recordings.
// Every agent keeps the result on disk, and restores it to an owner that has an older one.

namespace bootcache {

inline constexpr const char* kSyncProfileMethod = "sync_profile";

struct ProfileSyncRequest {
  VersionDigest digest;
  // Of the caller's profile, or 0. A profile that derives from more reads has a greater revision.
  std::uint64_t revision = 0;
  // The reply must reflect every recording that the owner has, even if it built a profile recently.
  bool requires_rebuild = false;
  std::uint8_t offered_recording_count = 0;
  std::optional<LearnedProfile> profile;   // After a reply with a smaller revision.
  std::vector<BlockRecording> recordings;  // After a reply that requested them.

  bool operator==(const ProfileSyncRequest&) const = default;
};

struct ProfileSyncReply {
  std::uint64_t revision = 0;
  std::uint8_t requested_recording_count = 0;
  std::optional<LearnedProfile> profile;  // If `revision` exceeds that of the request.

  bool operator==(const ProfileSyncReply&) const = default;
};

std::string encode_sync_request(const ProfileSyncRequest& request);
Result<ProfileSyncRequest> decode_sync_request(std::string_view encoded_request);
std::string encode_sync_reply(const ProfileSyncReply& reply);
Result<ProfileSyncReply> decode_sync_reply(std::string_view encoded_reply);

// For commands: returns the profile of `digest` from its first reachable owner. It may be empty.
Task<Result<LearnedProfile>> fetch_learned_profile(EventLoop& loop, Network& network,
                                                   const Catalog& catalog, VersionDigest digest);

}  // namespace bootcache
