#pragma once

#include <vector>

#include "image/version_key.h"
#include "profile/load_plan.h"

namespace bootcache {

// What an agent keeps on disk about one version.
struct SavedPlan {
  VersionKey version;
  std::uint32_t version_number = 0;  // It orders the versions of an image.
  Fingerprint stored_fingerprint;    // Of the stored profile in the repository.
  BlockIndexes stored_blocks;
  PlanDelta replicated_branches;
  BlockIndexes unsent_blocks;
  ProfileInheritance stored_inheritance;

  bool operator==(const SavedPlan&) const = default;
};

Bytes encode_plan_file(std::span<const SavedPlan> plans);

// It also converts the learned profiles of releases before 0.5.0. Release 0.1 did not record
// versions, so its file gives a plan with a zero digest per image.
Result<std::vector<SavedPlan>> decode_plan_file(ByteSpan bytes);

}  // namespace bootcache
