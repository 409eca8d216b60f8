#include "cli/framework/option_value.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>

namespace bootcache {
namespace {

template <typename T>
std::string format_plain_value(const T& value) {
  return fmt::format("{}", value);
}

template <typename T>
Result<T> parse_positive_number(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && value > 0 && std::isfinite(value)) return value;
  return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected a positive {}", text,
                    std::is_integral_v<T> ? "integer" : "number");
}

Result<bool> parse_boolean(std::string_view text) {
  for (const char* word : {"true", "yes", "on", "1"}) {
    if (boost::iequals(text, word)) return true;
  }
  for (const char* word : {"false", "no", "off", "0"}) {
    if (boost::iequals(text, word)) return false;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected true or false",
                    text);
}

Result<std::string> parse_path(std::string_view text) {
  if (text.empty() || text.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a nonempty path without NUL characters");
  }
  return std::string(text);
}

}  // namespace

const ValueType<std::string> kTextValue = {
    "TEXT", [](std::string_view text) -> Result<std::string> { return std::string(text); },
    format_plain_value};
const ValueType<std::string> kPathValue = {"PATH", parse_path, format_plain_value};
const ValueType<bool> kBooleanValue = {"BOOLEAN", parse_boolean, format_plain_value};
const ValueType<std::uint32_t> kCountValue = {"N", parse_positive_number, format_plain_value};
const ValueType<double> kNumberValue = {"NUMBER", parse_positive_number, format_plain_value};
const ValueType<std::uint64_t> kSizeValue = {
    "SIZE", parse_size, [](const std::uint64_t& value) { return format_size(value); }};
const ValueType<Duration> kDurationValue = {"DURATION", parse_duration, [](const Duration& value) {
                                              return fmt::format("{}s", to_seconds(value));
                                            }};
const ValueType<NetworkAddress> kAddressValue = {
    "ADDRESS:PORT", parse_network_address,
    [](const NetworkAddress& value) { return value.to_string(); }};

}  // namespace bootcache
