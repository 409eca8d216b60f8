#pragma once

#include <algorithm>
#include <numeric>

#include "common/async/runtime.h"
#include "profile/boot_profile.h"

namespace bootcache {

// Returns `block_count` distinct blocks that start at `first_index` and are not adjacent, in an
// order that depends only on the arguments.
inline BlockIndexes make_scattered_blocks(std::uint32_t first_index, std::uint32_t block_count) {
  BlockIndexes blocks(block_count);
  for (std::uint32_t position = 0; position < block_count; ++position)
    blocks[position] = first_index + 2 * position;
  std::ranges::shuffle(blocks, Random(first_index));
  return blocks;
}

inline BlockIndexes make_sequential_blocks(std::uint32_t first_index, std::uint32_t block_count) {
  BlockIndexes blocks(block_count);
  std::iota(blocks.begin(), blocks.end(), first_index);
  return blocks;
}

inline BlockIndexes concatenate_blocks(BlockIndexes first, const BlockIndexes& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace bootcache
