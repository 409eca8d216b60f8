#pragma once

#include "repository/repository_writer.h"

namespace bootcache {

// Deletes stale temporary files, and the data, map and profile files that a record has released
// and no version refers to.
Status collect_garbage(RepositoryWriter& writer);

// Unless a version refers to `object`, commits a DeleteObjectRecord and deletes the file. A
// concurrent publish of the same content either commits first and keeps it, or takes another name.
Status delete_unreferenced_object(RepositoryWriter& writer, const std::string& object);

// Returns the data and map files of publishes that ended without a record since the last restore.
Result<std::set<std::string>> list_abandoned_objects(const RepositoryWriter& writer);

// Returns whether `path` is a content or temporary file of the repository, through any link or
// mount point. A collection may delete such a file.
Result<bool> is_collectable_file(const RepositoryWriter& writer, const std::string& path);

// Fills the reserve files as far as they fit. They keep space and inodes for the records of a
// removal, promotion or rollback, and of the commands that a removal can need.
void reserve_catalog_space(RepositoryWriter& writer);

// If `status` is kNoSpace, deletes the reserve files and returns true.
bool release_reserve_if_full(RepositoryWriter& writer, const Status& status);

// On a full array, deletes the reserve, repeats `operation` and refills the reserve. The first
// attempt may have claimed its record.
auto run_with_reserve(RepositoryWriter& writer, const auto& operation) {
  auto result = operation();
  if (result || !release_reserve_if_full(writer, Failure(result.error()))) return result;
  result = operation();
  reserve_catalog_space(writer);
  return result;
}

// Deletes only stale temporary files, except the one that is the file at `kept_path`.
Status remove_stale_temporary_files(RepositoryWriter& writer, const std::string& kept_path = "");

}  // namespace bootcache
