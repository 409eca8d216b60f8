#pragma once

#include "repository/repository_writer.h"

namespace bootcache {

// Deletes stale temporary files, and the data, map and profile files that a record has released
// and no version refers to.
// It commits a DeleteObjectRecord before each deletion, so a concurrent publish of the same content
// either commits first and keeps the file, or moves to another name.
Status collect_garbage(RepositoryWriter& writer);

// Fills the reserve files as far as they fit. They keep space and inodes for the records of a
// removal, promotion or rollback.
void reserve_catalog_space(RepositoryWriter& writer);

// If `status` is kNoSpace, deletes the reserve files and returns true.
bool release_reserve_if_full(RepositoryWriter& writer, const Status& status);

// Deletes only stale temporary files, except the one that is the file at `kept_path`.
Status remove_stale_temporary_files(RepositoryWriter& writer, const std::string& kept_path = "");

}  // namespace bootcache
