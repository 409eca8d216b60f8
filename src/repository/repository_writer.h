#pragma once

#include <optional>
#include <set>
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

  // Like open_repository, for `cluster restore`: it accepts the records that the directory has
  // without a gap, and gives every other claim file the suffix ".discarded".
  static Result<RepositoryWriter> open_restored_repository(FileSystem& file_system,
                                                           std::string directory);

  // Like open_repository, for the removal timer, which also runs while a backup is being copied
  // back. It fails without any change if the last record lacks its claim file, or if an intact
  // catalog lacks several claimed records.
  static Result<RepositoryWriter> open_unattended_repository(FileSystem& file_system,
                                                             std::string directory);

  // Creates the repository. An existing one keeps its cluster_id and takes the new array capacity.
  static Result<RepositoryWriter> initialize_repository(FileSystem& file_system,
                                                        std::string directory,
                                                        const InitializeClusterRecord& settings);

  [[nodiscard]] FileSystem& get_file_system() const { return file_system_; }
  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] bool is_unattended() const { return is_unattended_; }
  [[nodiscard]] std::string get_path(const std::string& object) const {
    return directory_ + "/" + object;
  }

  // The state after the last call. If that call succeeded, readers can see all of it.
  [[nodiscard]] const Catalog& get_catalog() const { return log_.get_catalog(); }
  [[nodiscard]] const CatalogLog& get_log() const { return log_; }

  // Identifies the `catalog` file by its inode and birth time, which a copy from a backup changes.
  [[nodiscard]] std::uint64_t get_catalog_file_id() const;

  // If opening the repository completed another writer's record, returns what readers saw before.
  [[nodiscard]] const std::optional<Catalog>& get_previously_visible_catalog() const {
    return previously_visible_catalog_;
  }

  // Reads other writers' records, and completes or repairs their copies in the catalog file.
  // Returns kFailedPrecondition once the repository lacks a record that this writer has seen.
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

  Status read_existing_log();
  Status read_and_repair_log();
  [[nodiscard]] Status check_claims_match_catalog(bool is_catalog_intact) const;
  // Extends `log_` with the file's valid frames, and returns the bytes after them.
  Result<Bytes> read_catalog_file(File& file);
  // Extends `log_` up to the first missing claim file.
  Status read_claim_files();
  [[nodiscard]] Result<std::set<std::uint64_t>> list_claim_numbers() const;
  [[nodiscard]] bool has_claim(std::uint64_t sequence_number, ByteSpan frame) const;
  Status create_claim(std::uint64_t sequence_number, ByteSpan frame);
  Status recreate_missing_claims(const std::set<std::uint64_t>& claim_numbers);
  // Returns false if another writer has taken the frame's sequence number.
  Result<bool> commit_frame(ByteSpan frame);

  FileSystem& file_system_;
  std::string directory_;
  bool is_unattended_ = false;
  CatalogLog log_;
  CatalogPosition known_position_;  // Unlike `log_`, it survives an error.
  std::optional<Catalog> previously_visible_catalog_;
  // Validates records before they are committed. Keeping it saves a copy for each further record.
  Catalog trial_catalog_;
};

}  // namespace bootcache
