#pragma once

#include <memory>
#include <string>

#include "common/os/file_system.h"

namespace bootcache {

// A command's new output file, which only its owner can read. It gets its name when it is complete,
// and an error or a signal before that leaves nothing. At most one may exist at a time.
class OutputFile {
 public:
  explicit OutputFile(std::string path) : path_(std::move(path)) {}
  ~OutputFile();

  // Both return kAlreadyExists if the path exists, even as a dangling symbolic link.
  Status create_file();
  // Durably gives the file its name.
  Status commit_file();

  // Precondition: create_file has succeeded.
  [[nodiscard]] File& get_file() const { return *file_; }

 private:
  Status link_file();
  [[nodiscard]] Failure make_exists_error() const;

  std::string path_;
  std::string temporary_path_;  // Empty if the file system supports O_TMPFILE.
  int descriptor_ = -1;         // Owned by `file_`.
  std::unique_ptr<File> file_;
};

}  // namespace bootcache
