#pragma once

#include <set>

#include "common/async/event_loop.h"
#include "image/block_source.h"
#include "image/fingerprint_map.h"

namespace bootcache {

// The mark phase of a cache's garbage collection: it visits the blocks that versions refer to.
class BlockMarker {
 public:
  using MapBlockReader = Function<Task<Result<Block>>(BlockRequest)>;

  BlockMarker(EventLoop& loop, MapBlockReader read_map_block,
              Function<void(const Fingerprint&)> mark_block)
      : loop_(loop),
        read_map_block_(std::move(read_map_block)),
        mark_block_(std::move(mark_block)) {}

  // Marks the version's map and data. It skips the map pages of earlier calls.
  Task<Status> mark_version(VersionDigest digest, ImageGeometry geometry);

 private:
  Task<Result<Block>> read_and_mark(BlockRequest request);

  EventLoop& loop_;
  MapBlockReader read_map_block_;
  Function<void(const Fingerprint&)> mark_block_;
  std::set<Fingerprint> marked_pages_;
};

}  // namespace bootcache
