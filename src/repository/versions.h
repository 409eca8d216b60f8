#pragma once

#include <optional>

#include "image/block.h"
#include "repository/repository_writer.h"

// Changes to published versions. Each function returns the version that it selected.

namespace bootcache {

// Returns kCorruption if the content object `object` is missing or truncated.
Status check_repository_file(const RepositoryWriter& writer, const std::string& object,
                             std::uint64_t expected_size_bytes);

// The same for the version's data and map. A version becomes current only if it passes.
Status check_version_files(const RepositoryWriter& writer, const ImageVersion& version);

// Makes `reference` current. Without a version number, a promotion selects the highest, and a
// rollback the one that was current before. A rollback forgets the versions that became current
// after it, and counts as interrupted until `report_success` has returned.
Result<ImageVersion> set_current_version(
    RepositoryWriter& writer, const ImageReference& reference, VersionChange change,
    Function<Status(const ImageVersion&)> report_success = nullptr);

// Stores `profile`, a block of kBlockSize bytes, with the version. std::nullopt clears it.
Result<ImageVersion> store_profile(RepositoryWriter& writer, const ImageReference& reference,
                                   const std::optional<Block>& profile);

}  // namespace bootcache
