#pragma once

#include <optional>
#include <string>

#include "common/async/event_loop.h"
#include "common/os/file_system.h"
#include "repository/catalog/catalog_log.h"
#include "repository/catalog/catalog_record.h"

namespace bootcache {

// The record that an operation needs, std::nullopt if the catalog is already as requested, or the
// reason for refusing the operation.
using CatalogUpdate = Result<std::optional<CatalogRecord>>;

// Write access to a repository directory. Any number of writers on any hosts may run, pause and
// crash concurrently: they use no lock. Every call blocks. Not thread-safe.
class RepositoryWriter {
 public:
  // Returns kNotFound unless `directory` has been initialized.
  static Result<RepositoryWriter> open_repository(FileSystem& file_system, std::string directory);

  // Creates the repository. An existing one keeps its cluster_id and takes the new array capacity.
  static Result<RepositoryWriter> initialize_repository(FileSystem& file_system,
                                                        std::string directory,
                                                        const InitializeClusterRecord& settings);

  [[nodiscard]] FileSystem& get_file_system() const { return file_system_; }
  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] std::string get_path(const std::string& object) const {
    return directory_ + "/" + object;
  }

  // The state after the last call. If that call succeeded, readers can see all of it.
  [[nodiscard]] const Catalog& get_catalog() const { return log_.get_catalog(); }

  // Reads other writers' records, and completes or repairs their copies in the catalog file.
  Status refresh_catalog();

  // Compare-and-append: commits the result of `make_update` directly after the state that it was
  // given, and calls it again if another writer commits first. On success the record is durable.
  // After an I/O error or a crash, the record may still be committed by the next writer.
  Status update_catalog(Function<CatalogUpdate(const Catalog&)> make_update);

  // Commits `record` if apply_record accepts it.
  Status append_record(const CatalogRecord& record);

 private:
  RepositoryWriter(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  Status read_and_repair_log();
  Status claim_next_sequence_number(ByteSpan frame);

  FileSystem& file_system_;
  std::string directory_;
  CatalogLog log_;
};

}  // namespace bootcache
