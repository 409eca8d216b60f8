#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "common/units.h"
#include "image/block.h"

// The fingerprint map is a Merkle tree whose nodes are all blocks of kBlockSize bytes, so they
// travel through the cache like data:
//
//   manifest -> directory pages -> map pages -> data blocks
//
// A page is an array of fingerprints, padded with zero fingerprints. A page that covers only
// zeroes is therefore a zero block itself, and costs nothing. The map file holds the manifest, the
// directory pages and the map pages, in that order.

namespace bootcache {

inline constexpr std::uint64_t kFingerprintsPerPage = kBlockSize / sizeof(Fingerprint);
inline constexpr std::uint64_t kImageBytesPerPage = kFingerprintsPerPage * kBlockSize;
inline constexpr std::uint64_t kMaxImageSize = 16 * kTiB;
// An agent loads this much of a map before a desktop needs it.
inline constexpr std::uint64_t kMaxPrefetchedPageCount = 64 * kGiB / kImageBytesPerPage;
inline constexpr std::uint64_t kManifestFileIndex = 0;

// The counts and positions that follow from an image's size.
struct ImageGeometry {
  std::uint64_t size_bytes = 0;

  [[nodiscard]] std::uint64_t get_block_count() const {
    return divide_rounding_up(size_bytes, kBlockSize);
  }
  [[nodiscard]] std::uint64_t get_page_count() const {
    return divide_rounding_up(get_block_count(), kFingerprintsPerPage);
  }
  [[nodiscard]] std::uint64_t get_directory_count() const {
    return divide_rounding_up(get_page_count(), kFingerprintsPerPage);
  }

  // Only the last block can be short. Precondition: block_index < get_block_count().
  [[nodiscard]] std::uint64_t get_block_length(std::uint64_t block_index) const {
    return std::min(kBlockSize, size_bytes - block_index * kBlockSize);
  }

  // Block indexes within the map file.
  [[nodiscard]] static std::uint64_t get_directory_file_index(std::uint64_t directory_index) {
    return 1 + directory_index;
  }
  [[nodiscard]] std::uint64_t get_page_file_index(std::uint64_t page_index) const {
    return 1 + get_directory_count() + page_index;
  }
  [[nodiscard]] std::uint64_t get_map_file_block_count() const {
    return get_page_file_index(get_page_count());
  }
};

// Precondition (asserted): fingerprints.size() <= kFingerprintsPerPage.
Block encode_page(std::span<const Fingerprint> fingerprints);

// Precondition: `page` has kBlockSize bytes, and entry_index < kFingerprintsPerPage.
inline Fingerprint get_page_entry(const Block& page, std::size_t entry_index) {
  Fingerprint fingerprint;
  std::memcpy(&fingerprint, &page.get_bytes()[entry_index * sizeof(Fingerprint)],
              sizeof(Fingerprint));
  return fingerprint;
}

struct Manifest {
  ImageGeometry geometry;
  std::vector<Fingerprint> directory_fingerprints;
};

// The fingerprint of the result is the version digest. Precondition (asserted): the size is 1 to
// kMaxImageSize bytes, and there is one fingerprint per directory page.
Block encode_manifest(const Manifest& manifest);

// Returns kUnsupported for an unknown format version, algorithm or block size, and kCorruption for
// any other invalid input.
Result<Manifest> decode_manifest(ByteSpan bytes);

}  // namespace bootcache
