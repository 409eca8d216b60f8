#include "common/names.h"

#include <algorithm>

namespace bootcache {

Status validate_name(std::string_view description, std::string_view name) {
  constexpr std::size_t kMaxLength = 64;
  const auto is_alphanumeric = [](unsigned char character) {
    return character < 128 && std::isalnum(character) != 0;
  };
  const auto is_allowed = [&](char character) {
    return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxLength && is_alphanumeric(name[0]) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid {} '{}': use 1 to {} ASCII letters, digits, '.', '_' or '-', starting "
                    "with a letter or digit",
                    description, name, kMaxLength);
}

Status validate_label(std::string_view label) {
  const auto is_control = [](unsigned char character) {
    return character < ' ' || character == 0x7f;
  };
  if (label.size() <= kMaxLabelLength && std::ranges::none_of(label, is_control)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid label: use at most {} bytes and no control characters",
                    kMaxLabelLength);
}

}  // namespace bootcache
