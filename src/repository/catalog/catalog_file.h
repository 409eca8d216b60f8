#pragma once

#include "array/array.h"
#include "common/os/local_storage.h"
#include "repository/catalog/catalog_log.h"

// I/O on the catalog file in the repository, and on a daemon's local copy of it.

namespace bootcache {

// Extends `log` with the records that the array has after it. Other tasks may extend `log`
// meanwhile. Returns kCorruption if the file is shorter than `log`, and kFailedPrecondition if it
// has other bytes in place of the last frame of `log`.
Task<Status> read_new_records(Array& array, CatalogLog& log);

// Returns kNotFound if there is no catalog. If the file lacks only the frame with
// `known_sequence_number`, it takes that from its claim file.
Task<Result<CatalogLog>> read_whole_log(Array& array, std::uint64_t known_sequence_number);

// Returns an empty log if there is no copy, and the valid prefix of a damaged one. It blocks.
CatalogLog read_local_copy(FileSystem& file_system, const std::string& storage_directory);

// Replaces the local copy if `offset` is 0, and otherwise appends `tail` to it. It blocks.
Status write_local_copy(const LocalStorage& storage, std::size_t offset, ByteSpan tail);

// The logs that restores have replaced are in a second file. Both functions block.
std::vector<CatalogLog> read_superseded_logs(const LocalStorage& storage);
Status write_superseded_logs(const LocalStorage& storage, const std::vector<CatalogLog>& logs);

}  // namespace bootcache
