#pragma once

#include <string>

#include "common/result.h"

namespace bootcache {

// Returns `path` as an absolute path without a trailing slash. It need not exist, and its symbolic
// links stay unresolved.
Result<std::string> make_absolute_path(const std::string& path);

// Returns "." if `path` has no directory part.
std::string get_parent_directory(const std::string& path);

// Returns the code for `error`, a failure to load the configuration or key file at `path`. It is
// kInvalidArgument, after which systemd does not restart a daemon, unless a retry may succeed.
ErrorCode classify_config_error(const std::string& path, const Error& error);

}  // namespace bootcache
