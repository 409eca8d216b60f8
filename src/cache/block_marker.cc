#include "cache/block_marker.h"

#include "common/async/async.h"
#include "image/map_reader.h"

namespace bootcache {

Task<Status> BlockMarker::mark_version(VersionDigest digest, ImageGeometry geometry) {
  const auto read_block = [&](Fingerprint fingerprint, std::uint64_t file_index) {
    return read_and_mark({fingerprint, {digest, VersionFile::kMap, file_index}});
  };
  const std::vector<Fingerprint> pages =
      CO_TRY(co_await fetch_page_fingerprints(digest, geometry, read_block));
  for (std::size_t page_index = 0; page_index < pages.size(); ++page_index) {
    if (pages[page_index].is_zero() || !marked_pages_.insert(pages[page_index]).second) continue;
    const Block page =
        CO_TRY(co_await read_block(pages[page_index], geometry.get_page_file_index(page_index)));
    for (std::size_t index = 0; index < kFingerprintsPerPage; ++index) {
      const Fingerprint fingerprint = get_page_entry(page, index);
      if (!fingerprint.is_zero()) mark_block_(fingerprint);
    }
    co_await sleep_for(loop_, 0s);
  }
  co_return {};
}

Task<Result<Block>> BlockMarker::read_and_mark(BlockRequest request) {
  Block block = CO_TRY(co_await read_map_block_(request));
  mark_block_(request.fingerprint);
  if (block.get_size() == kBlockSize) co_return block;
  co_return make_error(ErrorCode::kCorruption, "short map block: {} size={}",
                       request.address.to_string(), block.get_size());
}

}  // namespace bootcache
