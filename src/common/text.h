#pragma once

#include <charconv>
#include <concepts>
#include <span>
#include <string_view>

#include "common/result.h"

namespace bootcache {

// Returns `text` without any of `characters` at either end.
std::string_view trim_text(std::string_view text, std::string_view characters);

// Removes the text up to and including `separator` from `text`, and returns it without blanks.
std::string_view take_token(std::string_view& text, char separator);

// Returns kInvalidArgument if the mark is that of UTF-16.
Result<std::string_view> remove_byte_order_mark(std::string_view text);

// Returns `text` as literal text of a manual page.
std::string escape_roff(std::string text);

// Returns the index of `text` in `choices`.
Result<std::size_t> parse_choice(std::string_view text, std::span<const std::string_view> choices);

// Returns whether all of `text` is an integer that fits in `number`.
bool parse_integer(std::string_view text, std::integral auto& number, int base = 10) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end();
}

}  // namespace bootcache
