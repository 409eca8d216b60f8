#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace bootcache {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
using WallTime = std::chrono::system_clock::time_point;

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;
inline constexpr std::uint64_t kTiB = 1024 * kGiB;

// The unit of fingerprinting, caching and array reads.
inline constexpr std::uint64_t kBlockSize = 64 * kKiB;
inline constexpr std::uint64_t kSectorSize = 512;

constexpr std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return dividend / divisor + (dividend % divisor != 0 ? 1 : 0);
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

// Parses a byte count such as "4096", "512MiB", "1.5 GiB" or "32GB", in any letter case. KB to TB
// are powers of 1,000. KiB to TiB, and K to T as in QEMU, are powers of 1,024.
Result<std::uint64_t> parse_size(std::string_view text);

// Parses a duration such as "250ms", "1.5s", "2m" or "1h". A number without a unit is seconds.
Result<Duration> parse_duration(std::string_view text);

// Formats `size_bytes` with a binary unit, such as "1.5 GiB".
std::string format_size(std::uint64_t size_bytes);

}  // namespace bootcache
