#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/os/socket.h"
#include "common/result.h"
#include "common/text.h"
#include "common/units.h"

namespace bootcache {

// Converts between the text of an option and its value.
template <typename T>
struct ValueType {
  const char* name;  // The placeholder in --help, such as "SIZE".
  Result<T> (*parse_value)(std::string_view text);
  std::string (*format_value)(const T& value);
};

extern const ValueType<std::string> kTextValue;
extern const ValueType<std::string> kPathValue;  // Not empty.
extern const ValueType<bool> kBooleanValue;
extern const ValueType<std::uint32_t> kCountValue;  // At least 1.
extern const ValueType<double> kNumberValue;        // Positive and finite.
extern const ValueType<std::uint64_t> kSizeValue;
extern const ValueType<Duration> kDurationValue;
extern const ValueType<NetworkAddress> kAddressValue;

// An enumeration whose values index the array `kNames`.
template <typename Enum, const auto& kNames>
inline constexpr ValueType<Enum> kEnumValue = {
    "CHOICE",
    [](std::string_view text) -> Result<Enum> {
      return static_cast<Enum>(TRY(parse_choice(text, kNames)));
    },
    [](const Enum& value) { return std::string(kNames.at(static_cast<std::size_t>(value))); }};

}  // namespace bootcache
