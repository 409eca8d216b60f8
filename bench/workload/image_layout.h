#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "bench/workload/content.h"
#include "common/bytes.h"
#include "common/units.h"

namespace bootcache::bench {

// The content of each block of one image version. It defines every byte, so images need no disk.
using ImageLayout = std::vector<ContentId>;

// Returns a layout of `image_bytes`, rounded up to a block, with distinct non-zero blocks.
ImageLayout generate_layout(std::uint64_t seed, std::uint64_t image_bytes);

// Fills `destination` with the image's bytes at `offset`. The range must lie inside the image.
void generate_image_bytes(const ImageLayout& layout, std::uint64_t offset,
                          MutableByteSpan destination);

// Returns whether `data` equals the image's bytes at `offset`. The range must lie inside the image.
[[nodiscard]] bool matches_image_bytes(const ImageLayout& layout, std::uint64_t offset,
                                       ByteSpan data);

}  // namespace bootcache::bench
