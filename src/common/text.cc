#include "common/text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>

namespace bootcache {

std::string_view trim_text(std::string_view text, std::string_view characters) {
  text = text.substr(0, text.find_last_not_of(characters) + 1);
  return text.substr(std::min(text.size(), text.find_first_not_of(characters)));
}

std::string_view take_token(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), token.size() + 1));
  return trim_text(token, " \t\r");
}

Result<std::string_view> remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kUtf8Mark = "\xEF\xBB\xBF";
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return make_error(ErrorCode::kInvalidArgument, "the file is UTF-16; save it as UTF-8");
  }
  return text.substr(text.starts_with(kUtf8Mark) ? kUtf8Mark.size() : 0);
}

std::string escape_roff(std::string text) {
  boost::replace_all(text, "\\", "\\e");
  boost::replace_all(text, "-", "\\-");
  boost::replace_all(text, "'", "\\(aq");
  boost::replace_all(text, "\n", "\n\\&");
  return "\\&" + text;
}

Result<std::size_t> parse_choice(std::string_view text, std::span<const std::string_view> choices) {
  for (std::size_t index = 0; index < choices.size(); ++index) {
    if (boost::iequals(text, choices[index])) return index;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected {}", text,
                    fmt::join(choices, " or "));
}

}  // namespace bootcache
