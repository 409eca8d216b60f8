#pragma once

#include <optional>
#include <string>

#include "common/result.h"

namespace bootcache {

// Returns the type of a file of `size_bytes` that starts with `header`, if that file is certainly
// not a raw disk. Arbitrary bytes give std::nullopt, and so does plain text of whole sectors.
Result<std::optional<std::string>> detect_non_disk_type(std::string_view header,
                                                        std::uint64_t size_bytes);

}  // namespace bootcache
