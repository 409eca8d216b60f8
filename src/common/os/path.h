#pragma once

#include <string>

#include "common/result.h"

namespace bootcache {

// Returns `path` as an absolute path without a trailing slash. It need not exist, and its symbolic
// links stay unresolved.
Result<std::string> make_absolute_path(const std::string& path);

// Returns "." if `path` has no directory part.
std::string get_parent_directory(const std::string& path);

}  // namespace bootcache
