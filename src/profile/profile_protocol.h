#pragma once

#include <optional>
#include <string>

#include "cluster/rpc/rpc.h"
#include "profile/profile_learner.h"
#include "repository/catalog/catalog.h"

// The node that owns a version's digest serves both methods; see docs/formats/profiles.md.
// - kSyncProfileMethod: it learns the profile from a sample of the agents' recordings. Every agent
//   keeps the result on disk, and restores it to an owner that has an older one.
// - kExchangeProfileMethod: it keeps the live profile, an append-only log of the leaders' blocks.

namespace bootcache {

inline constexpr const char* kSyncProfileMethod = "sync_profile";
inline constexpr const char* kExchangeProfileMethod = "exchange_profile";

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

// How much of a log the caller has. A log that was lost or has expired restarts with a new id.
struct ProfileCursor {
  std::uint64_t log_id = 0;
  std::uint64_t block_count = 0;
};

struct LiveBlock {
  std::uint32_t block_index = 0;
  // Identifies the leading boot that read the block. Concurrent leaders' blocks are interleaved.
  std::uint32_t sequence_id = 0;

  bool operator==(const LiveBlock&) const = default;
};
using LiveBlocks = std::vector<LiveBlock>;

struct ProfileRequest {
  VersionDigest digest;
  ProfileCursor cursor;
  // A boot is reading blocks that no profile lists; see NoveltyDetector.
  bool requests_leadership = false;
  // What the caller's leading boots have read since its last request.
  LiveBlocks new_blocks;
};

struct ProfileReply {
  ProfileCursor cursor;
  bool grants_leadership = false;
  // The log after the request's cursor.
  LiveBlocks new_blocks;
};

std::string encode_profile_request(const ProfileRequest& request);
Result<ProfileRequest> decode_profile_request(std::string_view encoded_request);
std::string encode_profile_reply(const ProfileReply& reply);
Result<ProfileReply> decode_profile_reply(std::string_view encoded_reply);

// For commands: returns the boot blocks of the learned profile or, until the first boot has ended,
// those of the live profile. Returns kNotFound if both are empty.
Task<Result<BlockIndexes>> fetch_cluster_profile(EventLoop& loop, Network& network,
                                                 const Catalog& catalog, VersionDigest digest);

}  // namespace bootcache
