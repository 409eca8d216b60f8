#include "cache/block_marker.h"

#include <set>

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// Records a damaged block in `state`, and returns any other `error`.
Status record_map_damage(const Error& error, const ImageVersion& version, MapState& state) {
  if (error.code != ErrorCode::kCorruption && error.code != ErrorCode::kIoError &&
      error.code != ErrorCode::kNotFound)
    return Failure(error);
  log_warning("map_block_skipped", "version={} error=\"{}\"", version.to_string(), error.message);
  state = MapState::kDamaged;
  return {};
}

}  // namespace

Task<Result<MapState>> mark_versions(EventLoop& loop, std::span<const ImageVersion> versions,
                                     MapBlockReader read_map_block,
                                     Function<void(const Fingerprint&)> mark_block) {
  // A block that this read inserts into the cache is marked by the insertion.
  MapBlockReader mark_and_read = [&](BlockRequest request) {
    mark_block(request.fingerprint);
    return read_map_block(request);
  };
  std::set<Fingerprint> marked_pages;
  MapState state = MapState::kIntact;
  for (const ImageVersion& version : versions) {
    mark_block(version.profile_fingerprint);
    const ImageGeometry geometry{version.size_bytes};
    const auto pages = co_await list_map_pages(version.digest, geometry, mark_and_read);
    if (!pages) {
      CO_TRY(record_map_damage(pages.error(), version, state));
      continue;
    }
    for (const MapEntry& page : *pages) {
      if (marked_pages.contains(page.fingerprint)) continue;
      const Result<Block> block = co_await read_full_block(
          mark_and_read, make_page_request(version.digest, geometry, page));
      if (!block) {
        CO_TRY(record_map_damage(block.error(), version, state));
        continue;
      }
      marked_pages.insert(page.fingerprint);
      for (const MapEntry& entry : list_page_entries(*block, page.index))
        mark_block(entry.fingerprint);
      co_await sleep_for(loop, 0s);
    }
  }
  co_return state;
}

}  // namespace bootcache
