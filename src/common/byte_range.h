#pragma once

#include <cstdint>
#include <ranges>

#include "common/units.h"

namespace bootcache {

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset + length; }
  // Returns get_end() <= size_bytes, without overflow.
  [[nodiscard]] bool is_within(std::uint64_t size_bytes) const {
    return offset <= size_bytes && length <= size_bytes - offset;
  }
};

// Returns `range` without its first `length` bytes.
inline ByteRange remove_range_prefix(ByteRange range, std::uint64_t length) {
  return {.offset = range.offset + length, .length = range.length - length};
}

// Returns the number of blocks that the nonempty `range` touches.
inline std::uint64_t count_touched_blocks(ByteRange range) {
  return divide_rounding_up(range.offset % kBlockSize + range.length, kBlockSize);
}

// Returns the indexes of the blocks that `range` touches.
inline auto get_block_indexes(ByteRange range) {
  const std::uint64_t first_index = range.offset / kBlockSize;
  return std::views::iota(first_index,
                          first_index + (range.length == 0 ? 0 : count_touched_blocks(range)));
}

}  // namespace bootcache
