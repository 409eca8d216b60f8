#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "bench/workload/image_layout.h"
#include "common/byte_range.h"
#include "common/bytes.h"

namespace bootcache::bench {

enum class ReadVerdict : std::uint8_t {
  kCorrect,
  kWrongBytes,    // The bytes belong to no version of the image and are not the last write.
  kLostWrite,     // A range that the desktop wrote holds the image's bytes.
  kMixedVersion,  // The bytes belong to a version that an earlier read excluded.
};

// The expected bytes of one desktop's disk: one version of an image under the desktop's writes.
// The version is not known in advance. Each read excludes the versions that it contradicts.
class DiskModel {
 public:
  // `versions` must outlive the model, and has 1 to 64 elements.
  explicit DiskModel(std::span<const ImageLayout> versions);

  // Records that `range` now holds `content`, or unspecified bytes (after a trim) if it is nullopt.
  void record_write(ByteRange range, std::optional<ContentId> content);

  // Compares `data` with the disk at `offset`, and returns the verdict on the first difference.
  [[nodiscard]] ReadVerdict check_read(std::uint64_t offset, ByteSpan data);

  // Returns the written ranges with specified bytes, sorted and with adjacent ranges joined.
  [[nodiscard]] std::vector<ByteRange> get_written_ranges() const;

  // Returns the index of the version, once the reads have excluded all others.
  [[nodiscard]] std::optional<std::size_t> get_version_index() const;

 private:
  struct WrittenExtent {
    std::uint64_t end = 0;
    std::optional<ContentId> content;
  };

  void split_extent(std::uint64_t offset);
  [[nodiscard]] bool matches_any_version(std::uint64_t offset, ByteSpan data) const;
  [[nodiscard]] ReadVerdict check_written_bytes(const WrittenExtent& extent, std::uint64_t offset,
                                                ByteSpan data) const;
  ReadVerdict check_image_bytes(std::uint64_t offset, ByteSpan data);

  std::span<const ImageLayout> versions_;
  std::bitset<64> candidate_versions_;
  std::map<std::uint64_t, WrittenExtent> extents_;  // Disjoint, keyed by start offset.
};

}  // namespace bootcache::bench
