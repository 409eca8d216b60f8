#include "cli/framework/output_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>

namespace bootcache {
namespace {

// A signal handler has no other way to reach it.
std::atomic<const char*> partial_output_path = nullptr;

void remove_partial_output(int signal_number) {
  if (const char* path = partial_output_path) ::unlink(path);
  std::ignore = std::signal(signal_number, SIG_DFL);
  std::ignore = std::raise(signal_number);
}

}  // namespace

OutputFile::~OutputFile() {
  file_.reset();  // NFS renames an open file instead of removing it.
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
  partial_output_path = nullptr;
}

Status OutputFile::create_file() {
  if (struct stat attributes{}; ::lstat(path_.c_str(), &attributes) == 0)
    return make_exists_error();
  const std::string directory = get_parent_directory(path_);
  // Unlike a umask, the mode also limits a default ACL.
  descriptor_ = ::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  if (descriptor_ < 0) {
    std::string path = directory + "/bootcache-partial-XXXXXX";
    descriptor_ = ::mkostemp(path.data(), O_CLOEXEC);
    if (descriptor_ < 0) return make_errno_error("cannot create a file in '{}'", directory);
    temporary_path_ = std::move(path);
    partial_output_path = temporary_path_.c_str();
    for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGXFSZ}) {
      if (std::signal(signal_number, remove_partial_output) == SIG_IGN) {
        std::ignore = std::signal(signal_number, SIG_IGN);
      }
    }
  }
  file_ = make_posix_file(FileDescriptor(descriptor_), path_);
  return {};
}

Status OutputFile::commit_file() {
  TRY(file_->sync_data());
  Status status = link_file();
  if (!status)
    return status.error().code == ErrorCode::kAlreadyExists ? make_exists_error() : status;
  status = get_posix_file_system().sync_directory(get_parent_directory(path_));
  if (!status) ::unlink(path_.c_str());
  return status;
}

Status OutputFile::link_file() {
  if (temporary_path_.empty()) {
    const std::string source_path = fmt::format("/proc/self/fd/{}", descriptor_);
    if (::linkat(AT_FDCWD, source_path.c_str(), AT_FDCWD, path_.c_str(), AT_SYMLINK_FOLLOW) == 0)
      return {};
    return make_errno_error("cannot create '{}'", path_);
  }
  // An empty file reserves the name, because FAT lacks hard links and NFS lacks RENAME_NOREPLACE.
  FileSystem& file_system = get_posix_file_system();
  TRY(file_system.open_file(path_, OpenMode::kCreateExclusive));
  Status status = file_system.rename_file(temporary_path_, path_);
  if (!status) ::unlink(path_.c_str());
  return status;
}

Failure OutputFile::make_exists_error() const {
  return make_error(ErrorCode::kAlreadyExists, "'{}' exists; remove it or choose another FILE",
                    path_);
}

}  // namespace bootcache
