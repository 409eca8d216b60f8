#pragma once

#include <optional>
#include <string>

#include "common/result.h"

namespace bootcache {

// Returns the type of a file that starts with `header`, unless that is a type of disk. Plain text
// and arbitrary bytes have no type.
Result<std::optional<std::string>> detect_non_disk_type(std::string_view header);

}  // namespace bootcache
