#pragma once

#include <vector>

#include "common/async/task.h"
#include "image/block_source.h"
#include "image/fingerprint_map.h"

namespace bootcache {

// A non-zero block of a version's data, or a page of its map.
struct MapEntry {
  Fingerprint fingerprint;
  std::uint64_t index = 0;
};

// Returns a verified block of a version's map file.
using MapBlockReader = Function<Task<Result<Block>>(BlockRequest)>;

// Returns the result of `read_block`, or kCorruption unless that has kBlockSize bytes.
Task<Result<Block>> read_full_block(MapBlockReader& read_block, BlockRequest request);

// Reads the manifest `digest` and its directory pages, and returns the non-zero map pages. Returns
// kCorruption if the manifest's size differs from that of `geometry`.
Task<Result<std::vector<MapEntry>>> list_map_pages(VersionDigest digest, ImageGeometry geometry,
                                                   MapBlockReader& read_block);

inline BlockRequest make_page_request(const VersionDigest& digest, ImageGeometry geometry,
                                      const MapEntry& page) {
  return {page.fingerprint, {digest, VersionFile::kMap, geometry.get_page_file_index(page.index)}};
}

// Returns the non-zero entries of the map or directory page `page_index`, of kBlockSize bytes.
std::vector<MapEntry> list_page_entries(const Block& page, std::uint64_t page_index);

}  // namespace bootcache
