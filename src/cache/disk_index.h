#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cache/segment_file.h"

namespace bootcache {

struct DiskLocation {
  std::uint32_t segment_number = 0;
  SegmentEntry entry;
  bool is_marked = true;
};

// Maps fingerprints to disk locations, in less than half the memory of a general hash table, and
// without rehashing. It stores 64 bits of each fingerprint; the read verifies the remainder.
class DiskIndex {
 public:
  // An upper bound on the memory for each of `max_block_count`, with the allocator's overhead.
  static constexpr std::uint64_t kBytesPerBlock = 24;

  explicit DiskIndex(std::uint64_t max_block_count);

  [[nodiscard]] std::optional<DiskLocation> find_location(const Fingerprint& fingerprint) const;

  // Hides any earlier location of the fingerprint. Precondition: segment numbers do not decrease,
  // unless reverse_insertion_order follows.
  void insert_location(const DiskLocation& location);
  // Has the effect of repeating all insertions in the opposite order. It visits every record.
  void reverse_insertion_order();
  // Also erases the earlier locations, which were replaced because they were damaged.
  void erase_location(const DiskLocation& location);
  // Erases the locations beyond the given slot count of each given segment. It visits every record.
  void truncate_segments(const std::map<std::uint32_t, std::uint32_t>& slot_counts);

  // Like those of MemoryCache, but clear_marks visits every record.
  void clear_marks();
  void mark_block(const Fingerprint& fingerprint);

  // Constant time. Later insertions reuse the memory.
  void erase_segments_before(std::uint32_t segment_number) {
    first_segment_number_ = segment_number;
  }

 private:
  struct Record {
    std::uint64_t key;
    std::uint32_t segment_number;
    std::uint32_t slot_index : 11;
    std::uint32_t length : 17;
    std::uint32_t is_marked : 1;
  };

  [[nodiscard]] std::size_t get_bucket_index(const Fingerprint& fingerprint) const;

  // Each bucket is ordered by segment number.
  std::vector<std::vector<Record>> buckets_;
  std::uint32_t first_segment_number_ = 0;
};

}  // namespace bootcache
