#pragma once

#include <vector>

#include "image/version_key.h"
#include "profile/profile_learner.h"

namespace bootcache {

// What an agent keeps on disk about one version.
struct ReplicaState {
  VersionKey version;
  std::uint32_t version_number = 0;  // It orders the versions of an image.
  // The cluster's profile. While `revision` is 0, it derives from unsent_recordings instead.
  std::uint64_t revision = 0;
  LearnedProfile learned;
  std::vector<BlockRecording> unsent_recordings;
  // The stored profile in the repository.
  Fingerprint stored_fingerprint;
  BlockIndexes stored_blocks;

  bool operator==(const ReplicaState&) const = default;
};

Bytes encode_profile_file(std::span<const ReplicaState> profiles);

// Release 0.1 did not record versions, so its file gives a profile with a zero digest per image.
Result<std::vector<ReplicaState>> decode_profile_file(ByteSpan bytes);

}  // namespace bootcache
