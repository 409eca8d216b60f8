#include "image/fingerprint_map.h"

#include "common/assert.h"

namespace bootcache {
namespace {

struct ManifestHeader {
  std::array<char, 8> magic = {'B', 'C', 'M', 'A', 'N', 'I', 'F', '\n'};
  std::uint32_t format_version = 1;
  std::uint32_t block_size = kBlockSize;
  std::array<char, 8> algorithm = {'s', 'h', 'a', '2', '5', '6'};
  std::uint64_t size_bytes = 0;
};

bool is_valid_size(std::uint64_t size_bytes) {
  return size_bytes > 0 && size_bytes <= kMaxImageSize;
}

}  // namespace

Block encode_page(std::span<const Fingerprint> fingerprints) {
  return make_padded_block(std::as_bytes(fingerprints));
}

Block encode_manifest(const Manifest& manifest) {
  BOOTCACHE_ASSERT(is_valid_size(manifest.geometry.size_bytes));
  BOOTCACHE_ASSERT(manifest.directory_fingerprints.size() ==
                   manifest.geometry.get_directory_count());
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(ManifestHeader{.size_bytes = manifest.geometry.size_bytes});
  writer.write_bytes(std::as_bytes(std::span(manifest.directory_fingerprints)));
  return make_padded_block(bytes);
}

Result<Manifest> decode_manifest(ByteSpan bytes) {
  const ManifestHeader expected;
  ByteReader reader(bytes);
  const auto header = reader.read_value<ManifestHeader>();
  if (reader.is_truncated() || header.magic != expected.magic) {
    return make_error(ErrorCode::kCorruption, "invalid manifest: the header is missing");
  }
  if (header.format_version != expected.format_version ||
      header.block_size != expected.block_size || header.algorithm != expected.algorithm) {
    return make_error(ErrorCode::kUnsupported,
                      "unsupported manifest: format_version={} block_size={}; this release reads "
                      "format_version={} block_size={} with SHA-256",
                      header.format_version, header.block_size, expected.format_version,
                      expected.block_size);
  }
  if (!is_valid_size(header.size_bytes)) {
    return make_error(ErrorCode::kCorruption, "invalid manifest: size_bytes={}", header.size_bytes);
  }
  Manifest manifest{.geometry = {header.size_bytes}};
  manifest.directory_fingerprints.resize(manifest.geometry.get_directory_count());
  for (Fingerprint& fingerprint : manifest.directory_fingerprints)
    fingerprint = reader.read_value<Fingerprint>();
  if (reader.is_truncated()) {
    return make_error(ErrorCode::kCorruption, "invalid manifest: truncated at {} bytes",
                      bytes.size());
  }
  return manifest;
}

}  // namespace bootcache
