#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/os/file_system.h"

namespace bootcache {

// A repository file that is being written. Its name identifies the process, so that others can
// remove it after a crash. Destruction removes that name; names given by the functions below stay.
class TemporaryFile {
 public:
  static Result<TemporaryFile> create_file(FileSystem& file_system, const std::string& directory,
                                           PageCacheUse page_cache_use = PageCacheUse::kBuffered);
  // Creates a file with `content` and syncs it.
  static Result<TemporaryFile> write_file(FileSystem& file_system, const std::string& directory,
                                          ByteSpan content);

  TemporaryFile(TemporaryFile&&) = default;
  ~TemporaryFile();

  [[nodiscard]] File& get_file() const { return *file_; }

  // Both add the name `object` in the same directory, which the caller then syncs. If the name
  // exists, the first returns kAlreadyExists and the second replaces it atomically.
  Status link_object(const std::string& object) const;
  Status replace_object(const std::string& object) const;

  // Closes the file, and leaves its temporary name to a later command, as a crash would.
  void abandon_file() { file_.reset(); }

 private:
  TemporaryFile(FileSystem& file_system, std::string path, std::unique_ptr<File> file)
      : file_system_(file_system), path_(std::move(path)), file_(std::move(file)) {}

  [[nodiscard]] std::string get_object_path(const std::string& object) const;

  FileSystem& file_system_;
  std::string path_;
  std::unique_ptr<File> file_;
};

// Returns the Unix time at which the TemporaryFile `name` was created, or nothing for other names.
std::optional<std::int64_t> parse_temporary_file_time(const std::string& name);

// Returns true if `name` is a TemporaryFile whose process ran on this machine and has exited, or
// that is older than a day. A wrong answer makes that process fail; it cannot damage the
// repository.
bool is_stale_temporary_file(const std::string& name);

}  // namespace bootcache
