#pragma once

#include "agent/version/version_reader.h"
#include "image/profile_learner.h"

namespace bootcache {

// Translates `profile` from one version to another. A block whose content has moved gets its new
// index. Any other block keeps its index, because a patch often rewrites a file in place. Blocks
// that are zero or absent in the new version are dropped.
//
// It reads the maps one page at a time, in idle array time.
Task<Result<LearnedProfile>> relocate_profile(LearnedProfile profile, VersionReader& old_version,
                                              VersionReader& new_version);

}  // namespace bootcache
