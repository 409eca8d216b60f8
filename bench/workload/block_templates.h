#pragma once

#include <array>
#include <cstddef>

#include "common/units.h"

// The blocks from which all generated content is derived. Together they compress like the blocks
// of a Linux boot, in ratio, spread and speed. journal/benchmark-fidelity.md has the calibration.

namespace bootcache::bench {

using BlockTemplate = std::array<std::byte, kBlockSize>;

// They total 1 MiB, so that they stay in a core's cache.
inline constexpr std::size_t kTemplateCount = 16;
inline constexpr std::size_t kIncompressibleTemplateIndex = 0;

// Returns the same bytes on every machine. Thread-safe.
const BlockTemplate& get_block_template(std::size_t index);

}  // namespace bootcache::bench
