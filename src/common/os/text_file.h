#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace bootcache {

// Reads a file or pipe of at most `max_size_bytes`. `description` names it in errors.
Result<std::string> read_text_file(const std::string& path, std::string_view description,
                                   std::size_t max_size_bytes);

}  // namespace bootcache
