#pragma once

#include "agent/base_image/base_image.h"

namespace bootcache {

// Returns `image` followed by the zeroes that complete its last sector.
std::unique_ptr<BaseImage> pad_last_sector(std::unique_ptr<BaseImage> image,
                                           std::uint64_t image_size_bytes);

}  // namespace bootcache
