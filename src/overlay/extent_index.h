#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace bootcache {

// Consecutive guest bytes whose content is in one record of the overlay's log.
struct OverlayExtent {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint64_t record_position = 0;  // The file offset of the record.
  bool is_zero = false;
  bool is_reserved = false;  // The file has space for overwriting these zeroes.

  [[nodiscard]] std::uint64_t get_end() const { return offset + length; }
  bool operator==(const OverlayExtent&) const = default;
};

struct OverlayUsage {
  std::uint64_t data_bytes = 0;
  std::uint64_t reserved_bytes = 0;
};

// Maps each written or zeroed guest byte to its latest record. It takes about 32 bytes per extent,
// 20 more per zero extent, and nothing for unwritten ranges.
class ExtentIndex {
 public:
  // Replaces whatever `extent`, which is nonempty, overlaps.
  void insert_extent(const OverlayExtent& extent);

  [[nodiscard]] bool intersects_range(std::uint64_t offset, std::uint64_t length) const {
    const auto entry = entries_.upper_bound(offset);
    return entry != entries_.end() && entry->second.offset < offset + length;
  }

  // Returns the first `max_count` extents of the range, clipped to it.
  [[nodiscard]] std::vector<OverlayExtent> find_extents(std::uint64_t offset, std::uint64_t length,
                                                        std::size_t max_count = SIZE_MAX) const;

  // Returns up to `max_count` of the zero extents that use the record at `record_position`. Its
  // time does not depend on the other extents in that record's range, which can be the whole disk.
  [[nodiscard]] std::vector<OverlayExtent> find_zero_extents(std::uint64_t record_position,
                                                             std::size_t max_count) const;

  // Returns the lowest position, from `position` on, of a record that an extent uses. It visits
  // every extent.
  [[nodiscard]] std::optional<std::uint64_t> find_next_record(std::uint64_t position) const;

  // Unlike find_extents, it needs no memory for the extents.
  [[nodiscard]] OverlayUsage measure_range(std::uint64_t offset, std::uint64_t length) const;

  [[nodiscard]] std::size_t get_extent_count() const { return entries_.size(); }
  // The total length of the extents that are not zero extents.
  [[nodiscard]] std::uint64_t get_data_bytes() const { return data_bytes_; }
  [[nodiscard]] std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }

 private:
  struct Entry {
    std::uint64_t offset;
    std::uint64_t record_position : 62;
    std::uint64_t is_zero : 1;
    std::uint64_t is_reserved : 1;
  };

  static OverlayExtent make_extent(const Entry& entry, std::uint64_t offset, std::uint64_t end);

  // Keyed by end offset, so that upper_bound finds the first extent that can contain a byte.
  absl::btree_map<std::uint64_t, Entry> entries_;
  // The record position and the key of each zero entry.
  absl::btree_set<std::pair<std::uint64_t, std::uint64_t>> zero_entries_;
  std::uint64_t data_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;
};

}  // namespace bootcache
