#pragma once

#include "frontend/block_device.h"

namespace bootcache::nbd {

// Describes a nonempty prefix of `range`. A sector counts as data unless it has one state
// throughout `range`, because qemu-img rounds each extent up to whole sectors. With
// `needs_one_extent`, the cost does not grow with the extents that follow the first.
Task<Result<std::vector<AllocationExtent>>> query_block_status(BlockDevice& device, ByteRange range,
                                                               bool needs_one_extent,
                                                               std::stop_token stop_token);

}  // namespace bootcache::nbd
