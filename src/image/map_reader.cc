#include "image/map_reader.h"

namespace bootcache {

Task<Result<std::vector<Fingerprint>>> fetch_page_fingerprints(VersionDigest digest,
                                                               ImageGeometry geometry,
                                                               MapBlockFetcher fetch_block) {
  const Block manifest_block = CO_TRY(co_await fetch_block(digest, kManifestFileIndex));
  const Manifest manifest = CO_TRY(decode_manifest(manifest_block.get_bytes()));
  if (manifest.geometry.size_bytes != geometry.size_bytes) {
    co_return make_error(
        ErrorCode::kCorruption,
        "the manifest and the catalog differ in size: version_digest={} manifest={} catalog={}",
        digest.to_hex(), manifest.geometry.size_bytes, geometry.size_bytes);
  }
  std::vector<Fingerprint> pages(geometry.get_page_count());
  for (std::size_t index = 0; index < manifest.directory_fingerprints.size(); ++index) {
    const Fingerprint& fingerprint = manifest.directory_fingerprints[index];
    if (fingerprint.is_zero()) continue;
    const Block directory =
        CO_TRY(co_await fetch_block(fingerprint, ImageGeometry::get_directory_file_index(index)));
    const std::span entries = std::span(pages).subspan(index * kFingerprintsPerPage);
    std::memcpy(entries.data(), directory.get_bytes().data(),
                std::min(entries.size_bytes(), directory.get_bytes().size()));
  }
  co_return pages;
}

}  // namespace bootcache
