#include "frontend/nbd/block_status.h"

#include <algorithm>

namespace bootcache::nbd {
namespace {

constexpr std::uint64_t kPrefixGrowthFactor = 8;

std::vector<AllocationExtent> align_to_sectors(ByteRange range,
                                               const std::vector<AllocationExtent>& extents) {
  std::vector<AllocationExtent> aligned_extents;
  std::uint64_t aligned_end = range.offset;
  const auto extend_until = [&](std::uint64_t end, AllocationExtent extent) {
    if (end <= aligned_end) return;
    extent.length = end - std::exchange(aligned_end, end);
    append_extent(aligned_extents, extent);
  };
  for (std::uint64_t end = range.offset; const AllocationExtent& extent : extents) {
    end += extent.length;
    extend_until(end == range.get_end() ? end : end / kSectorSize * kSectorSize, extent);
    extend_until(std::min(divide_rounding_up(end, kSectorSize) * kSectorSize, range.get_end()), {});
  }
  return aligned_extents;
}

}  // namespace

Task<Result<std::vector<AllocationExtent>>> query_block_status(BlockDevice& device, ByteRange range,
                                                               bool needs_one_extent,
                                                               std::stop_token stop_token) {
  for (std::uint64_t length = needs_one_extent ? kBlockSize : range.length;;
       length *= kPrefixGrowthFactor) {
    length = std::min(length, range.length);
    const auto extents = CO_TRY(co_await device.get_allocation({range.offset, length}, stop_token));
    if (length == range.length || extents.front().length < length)
      co_return align_to_sectors(range, extents);
  }
}

}  // namespace bootcache::nbd
