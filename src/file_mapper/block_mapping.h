#pragma once

#include <span>

#include "file_mapper/file_extents.h"

namespace bootcache {

struct MappedBlocks {
  std::vector<std::uint32_t> blocks;  // Distinct.
  std::size_t matched_file_count = 0;
};

// Replaces each of `old_blocks`, in order, with the blocks that have the same parts of the same
// files in the new version. A file also matches a new one whose path differs only in version
// numbers or its partition, or else one with the same extents. A block without file data keeps its
// index. See journal/plan-inheritance.md.
MappedBlocks map_blocks_by_file(std::span<const std::uint32_t> old_blocks,
                                const DiskFiles& old_files, const DiskFiles& new_files);

}  // namespace bootcache
