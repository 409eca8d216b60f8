#pragma once

#include <vector>

#include "common/async/event_loop.h"
#include "common/async/task.h"
#include "image/fingerprint_map.h"

namespace bootcache {

// Returns the verified block, of kBlockSize bytes, at `file_index` of a version's map file.
using MapBlockFetcher = Function<Task<Result<Block>>(Fingerprint, std::uint64_t file_index)>;

// Reads the manifest `digest` and its directory pages, and returns the fingerprint of each map
// page. Returns kCorruption if the manifest's size differs from that of `geometry`.
Task<Result<std::vector<Fingerprint>>> fetch_page_fingerprints(VersionDigest digest,
                                                               ImageGeometry geometry,
                                                               MapBlockFetcher fetch_block);

}  // namespace bootcache
