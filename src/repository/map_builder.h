#pragma once

#include <map>
#include <vector>

#include "array/io_gate.h"
#include "common/byte_range.h"
#include "common/os/file_system.h"
#include "image/fingerprint_map.h"

namespace bootcache {

// Collects an image's fingerprints. Time and memory grow with the pages that have data, not with
// the size of the image. Not thread-safe.
class MapBuilder {
 public:
  explicit MapBuilder(ImageGeometry geometry) : geometry_(geometry) {}

  [[nodiscard]] std::uint64_t get_image_size() const { return geometry_.size_bytes; }
  // For an image whose size is known only after its fingerprints.
  void set_image_size(std::uint64_t size_bytes) { geometry_.size_bytes = size_bytes; }

  // Call it at most once per block. Other blocks have the zero fingerprint.
  void set_fingerprint(std::uint64_t block_index, const Fingerprint& fingerprint);

  [[nodiscard]] bool has_same_fingerprints(const MapBuilder& other) const {
    return map_pages_ == other.map_pages_;
  }

  // Returns the maximal runs of whole blocks that have the zero fingerprint.
  [[nodiscard]] std::vector<ByteRange> list_zero_ranges() const;

  // Writes the sparse map file to the empty `file`, and syncs it.
  Result<VersionDigest> write_map_file(File& file, IoGate& gate = get_open_gate()) const;

 private:
  // The nonzero pages of one level of the tree, by page index.
  using Pages = std::map<std::uint64_t, std::vector<Fingerprint>>;

  static void set_entry(Pages& pages, std::uint64_t index, const Fingerprint& fingerprint);

  ImageGeometry geometry_;
  Pages map_pages_;
};

}  // namespace bootcache
