#include "frontend/block_device.h"

#include <array>

#include "common/units.h"

namespace bootcache {

ReadSegment make_zero_segment(std::size_t length) {
  static constexpr std::array<std::byte, kBlockSize> kZeroes{};
  return {.bytes = ByteSpan(kZeroes).first(length)};
}

void append_extent(std::vector<AllocationExtent>& extents, AllocationExtent extent) {
  if (!extents.empty() && extents.back().is_zero == extent.is_zero &&
      extents.back().is_reserved == extent.is_reserved) {
    extents.back().length += extent.length;
  } else {
    extents.push_back(extent);
  }
}

}  // namespace bootcache
