#pragma once

#include <string_view>

#include "common/result.h"

namespace bootcache {

// Checks that the name of an image, host or desktop is safe in a path, URI, XML file and log line:
// 1 to 64 ASCII letters, digits, '.', '_' or '-', starting with a letter or digit.
// `description`, such as "image name", appears in the error.
Status validate_name(std::string_view description, std::string_view name);

inline constexpr std::size_t kMaxLabelLength = 200;

// Checks a desktop's label, which is free text without control characters.
Status validate_label(std::string_view label);

}  // namespace bootcache
