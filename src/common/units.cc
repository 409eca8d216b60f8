#include "common/units.h"

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace bootcache {
namespace {

struct Unit {
  std::string_view suffix;
  double multiplier;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"B", 1},
                                                 {"KB", 1e3},
                                                 {"MB", 1e6},
                                                 {"GB", 1e9},
                                                 {"TB", 1e12},
                                                 {"K", kKiB},
                                                 {"M", kMiB},
                                                 {"G", kGiB},
                                                 {"T", kTiB},
                                                 {"KiB", kKiB},
                                                 {"MiB", kMiB},
                                                 {"GiB", kGiB},
                                                 {"TiB", kTiB}});

constexpr auto kNanosecondUnits = std::to_array<Unit>({{"", 1e9},
                                                       {"ns", 1},
                                                       {"us", 1e3},
                                                       {"ms", 1e6},
                                                       {"s", 1e9},
                                                       {"m", 60e9},
                                                       {"min", 60e9},
                                                       {"h", 3600e9}});

std::optional<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  double number = 0;
  const auto [number_end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc()) return std::nullopt;
  std::string_view suffix(number_end, text.end());
  if (suffix.starts_with(' ')) suffix.remove_prefix(1);
  for (const Unit& unit : units) {
    if (!boost::iequals(unit.suffix, suffix)) continue;
    const double quantity = number * unit.multiplier;
    if (quantity >= 0 && quantity < 0x1p62) return std::llround(quantity);
  }
  return std::nullopt;
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  if (const auto size_bytes = parse_quantity(text, kSizeUnits)) return *size_bytes;
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid size '{}': expected a byte count or a number with a unit, such as 512MiB or 32GB",
      text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (const auto nanoseconds = parse_quantity(text, kNanosecondUnits))
    return Duration(*nanoseconds);
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid duration '{}': expected a number with a unit, such as 250ms, 30s or 2m", text);
}

std::string format_size(std::uint64_t size_bytes) {
  if (size_bytes < kKiB) return fmt::format("{} B", size_bytes);
  auto unit = kSizeUnits.rbegin();
  while (size_bytes < unit->multiplier) ++unit;
  return fmt::format("{:.1f} {}", size_bytes / unit->multiplier, unit->suffix);
}

}  // namespace bootcache
