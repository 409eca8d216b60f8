#include "cache/block_marker.h"

#include <set>

#include "common/async/async.h"

namespace bootcache {

Task<Status> mark_versions(EventLoop& loop, std::span<const ImageVersion> versions,
                           MapBlockReader read_map_block,
                           Function<void(const Fingerprint&)> mark_block) {
  // A block that this read inserts into the cache is marked by the insertion.
  MapBlockReader mark_and_read = [&](BlockRequest request) {
    mark_block(request.fingerprint);
    return read_map_block(request);
  };
  std::set<Fingerprint> marked_pages;
  for (const ImageVersion& version : versions) {
    mark_block(version.profile_fingerprint);
    const ImageGeometry geometry{version.size_bytes};
    const auto pages = CO_TRY(co_await list_map_pages(version.digest, geometry, mark_and_read));
    for (const MapEntry& page : pages) {
      if (!marked_pages.insert(page.fingerprint).second) continue;
      const Block block = CO_TRY(co_await read_full_block(
          mark_and_read, make_page_request(version.digest, geometry, page)));
      for (const MapEntry& entry : list_page_entries(block, page.index))
        mark_block(entry.fingerprint);
      co_await sleep_for(loop, 0s);
    }
  }
  co_return {};
}

}  // namespace bootcache
