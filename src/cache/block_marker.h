#pragma once

#include "image/map_reader.h"
#include "repository/catalog/catalog.h"

namespace bootcache {

enum class MapState { kIntact, kDamaged };

// The mark phase of a cache's garbage collection: calls `mark_block` for the profile, map and data
// blocks of `versions`. It omits those that only a damaged map block lists, and fails in an outage.
Task<Result<MapState>> mark_versions(EventLoop& loop, std::span<const ImageVersion> versions,
                                     MapBlockReader read_map_block,
                                     Function<void(const Fingerprint&)> mark_block);

}  // namespace bootcache
