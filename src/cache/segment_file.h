#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/os/file_system.h"
#include "common/units.h"
#include "image/block.h"

// One file of the disk tier: a table of contents, then append-only slots of kBlockSize bytes
// (docs/formats/disk-tier.md). Functions that take a FileSystem block, and bypass the page cache.

namespace bootcache {

inline constexpr std::uint32_t kMaxSlotsPerSegment = 1024;

struct SegmentEntry {
  Fingerprint fingerprint;
  std::uint32_t slot_index = 0;
  std::uint32_t length = 0;  // 1 to kBlockSize.
};

// Returns the size of a segment with `slot_count` slots, which is also the offset of the next slot.
constexpr std::uint64_t get_segment_size(std::uint64_t slot_count) {
  return (1 + slot_count) * kBlockSize;
}

std::string format_segment_name(std::uint32_t segment_number);
// Returns nullopt unless `name` is a result of format_segment_name.
std::optional<std::uint32_t> parse_segment_name(std::string_view name);

// Returns the entries whose checksums match. Errors: kUnsupported for an unknown format version,
// and kCorruption for any other invalid header.
Result<std::vector<SegmentEntry>> decode_segment_table(ByteSpan bytes);

Result<std::vector<SegmentEntry>> read_segment_table(FileSystem& file_system,
                                                     const std::string& path);

// Creates the file if `first_slot_index` is zero. Precondition (asserted): the blocks fit.
Status append_to_segment(FileSystem& file_system, const std::string& path,
                         std::uint32_t first_slot_index, std::span<const Block> blocks);

// Returns kCorruption unless the slot's bytes match entry.fingerprint.
Result<Block> read_segment_block(FileSystem& file_system, const std::string& path,
                                 const SegmentEntry& entry);

}  // namespace bootcache
