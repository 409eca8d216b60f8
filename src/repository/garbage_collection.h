#pragma once

#include "repository/repository_writer.h"

namespace bootcache {

// Deletes stale temporary files, and the data, map and profile files that a record has released
// and no version refers to.
// It commits a DeleteObjectRecord before each deletion, so a concurrent publish of the same content
// either commits first and keeps the file, or moves to another name.
Status collect_garbage(RepositoryWriter& writer);

// Creates the reserve file if it is missing and fits. It keeps space for the records of a removal.
void reserve_catalog_space(RepositoryWriter& writer);

// Deletes the reserve file.
void release_catalog_space(RepositoryWriter& writer);

// Deletes only stale temporary files, except the one that is the file at `kept_path`.
Status remove_stale_temporary_files(RepositoryWriter& writer, const std::string& kept_path = "");

}  // namespace bootcache
