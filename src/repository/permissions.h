#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "common/result.h"

// Who can read a repository. Its directory is set-group-ID, so new files get its group, and they
// get the mode of the catalog. Commands of every release and on every host then agree.

namespace bootcache {

// The user and group of the packaged daemons.
inline constexpr const char* kServiceAccountName = "bootcache";

// Creates `directory` if necessary, lets the group read the repository in it, and closes it and its
// files to other users, also by removing ACLs. `group` is a name or a number. Its default is the
// group of a directory that is already set-group-ID, then kServiceAccountName if the caller may use
// it, then the caller's group. Sets the process's umask for new files, and returns the group's ID.
Result<gid_t> restrict_repository_to_group(const std::string& directory,
                                           const std::optional<std::string>& group);

// Sets the process's umask so that new files get the mode of the catalog, if there is one, and
// tries inherit_catalog_group.
void inherit_catalog_permissions(const std::string& directory);

// If new files would not get the catalog's group, as after a restore into a new directory, this
// gives the directory that group and the set-group-ID bit.
Status inherit_catalog_group(const std::string& directory);

// Returns true if every local user can read the repository.
bool is_world_readable(const std::string& directory);

// Adds the likely cause and its remedy to a kPermissionDenied `error` of the repository.
Error explain_repository_error(Error error);

}  // namespace bootcache
