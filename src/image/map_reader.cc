#include "image/map_reader.h"

namespace bootcache {

Task<Result<Block>> read_full_block(MapBlockReader& read_block, BlockRequest request) {
  Block block = CO_TRY(co_await read_block(request));
  if (block.get_size() == kBlockSize) co_return block;
  co_return make_error(ErrorCode::kCorruption, "short map block: {} size={}",
                       request.address.to_string(), block.get_size());
}

Task<Result<std::vector<MapEntry>>> list_map_pages(VersionDigest digest, ImageGeometry geometry,
                                                   MapBlockReader& read_block) {
  const auto fetch_block = [&](Fingerprint fingerprint, std::uint64_t file_index) {
    return read_full_block(read_block, {fingerprint, {digest, VersionFile::kMap, file_index}});
  };
  const Block manifest_block = CO_TRY(co_await fetch_block(digest, kManifestFileIndex));
  const Manifest manifest = CO_TRY(decode_manifest(manifest_block.get_bytes()));
  if (manifest.geometry.size_bytes != geometry.size_bytes) {
    co_return make_error(
        ErrorCode::kCorruption,
        "the manifest and the catalog differ in size: version_digest={} manifest={} catalog={}",
        digest.to_hex(), manifest.geometry.size_bytes, geometry.size_bytes);
  }
  std::vector<MapEntry> pages;
  for (std::size_t index = 0; index < manifest.directory_fingerprints.size(); ++index) {
    const Fingerprint& fingerprint = manifest.directory_fingerprints[index];
    if (fingerprint.is_zero()) continue;
    const Block directory =
        CO_TRY(co_await fetch_block(fingerprint, ImageGeometry::get_directory_file_index(index)));
    for (const MapEntry& page : list_page_entries(directory, index)) {
      if (page.index < geometry.get_page_count()) pages.push_back(page);
    }
  }
  co_return pages;
}

std::vector<MapEntry> list_page_entries(const Block& page, std::uint64_t page_index) {
  std::vector<MapEntry> entries;
  for (std::size_t index = 0; index < kFingerprintsPerPage; ++index) {
    const Fingerprint fingerprint = get_page_entry(page, index);
    if (fingerprint.is_zero()) continue;
    entries.push_back({fingerprint, page_index * kFingerprintsPerPage + index});
  }
  return entries;
}

}  // namespace bootcache
