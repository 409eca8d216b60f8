#pragma once

#include <optional>
#include <string>
#include <vector>

#include "repository/repository_writer.h"

// The pins of `image pin`, which the catalog stores. VersionPins has those of an agent.

namespace bootcache {

// Also cancels the version's removal. Idempotent.
Result<ImageVersion> pin_version(RepositoryWriter& writer, const ImageReference& reference,
                                 const std::string& holder);

// Releases the pin of `holder` or, without one, every pin. Returns the holders of those pins.
Result<std::vector<std::string>> unpin_version(RepositoryWriter& writer,
                                               const ImageReference& reference,
                                               const std::optional<std::string>& holder);

// Returns kFailedPrecondition with the holders and the remedy.
Status check_unpinned(const ImageVersion& version);

}  // namespace bootcache
