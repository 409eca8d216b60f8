#pragma once

#include <pwd.h>
#include <sys/stat.h>

#include <string>

#include "common/result.h"

namespace bootcache {

Result<struct stat> get_file_status(const std::string& path);

// `permission` is R_OK, W_OK or X_OK. It considers mode bits, but no ACL or security module.
bool has_permission(const passwd& user, const struct stat& file, unsigned permission);

// Opens `path` as `user`, so that a file server decides. Returns false unless the caller is root.
bool is_read_denied(const passwd& user, const std::string& path);

}  // namespace bootcache
