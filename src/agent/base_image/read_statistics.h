#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/units.h"

namespace bootcache {

// Where a desktop's bytes came from, or what it waited for.
enum class ReadSource : std::uint8_t {
  kOverlay,
  kZero,
  kHostCache,
  kHostDisk,
  kNodeMemory,
  kNodeDisk,
  kArrayQueue,  // Only has wait time.
  kArray,
  kArrayFallback,
};

inline constexpr auto kReadSourceNames =
    std::to_array<std::string_view>({"overlay", "zero", "host_cache", "host_disk", "node_memory",
                                     "node_disk", "array_queue", "array", "array_fallback"});

// One desktop's reads by source. It belongs to the desktop's loop.
struct ReadStatistics {
  struct Totals {
    std::uint64_t byte_count = 0;
    Duration wait_time{};
  };

  Totals& operator[](ReadSource source) { return totals[static_cast<std::size_t>(source)]; }

  std::array<Totals, kReadSourceNames.size()> totals{};
};

}  // namespace bootcache
