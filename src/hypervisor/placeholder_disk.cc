#include "hypervisor/placeholder_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/os/file_system.h"

namespace bootcache {
namespace {

// QEMU's image locking has one byte for each permission that a process uses, from offset 100, and
// one for each that it denies to others, from offset 200. A node without a user needs neither.
constexpr off_t kQemuLockOffset = 100;
constexpr off_t kQemuLockLength = 200;

}  // namespace

std::string get_placeholder_path(const std::string& run_directory) {
  return run_directory + kPlaceholderName;
}

Status create_placeholder_disk(const std::string& run_directory,
                               std::optional<gid_t> socket_group) {
  const std::string path = get_placeholder_path(run_directory);
  // libvirt makes QEMU's user the owner, and libvirt 11.3 opens a shareable disk for writing. So a
  // read-only file of an earlier release is replaced, because its mode may not be this user's to
  // set.
  if (struct stat status{}; ::stat(path.c_str(), &status) == 0 &&
                            ((status.st_mode & S_IWUSR) != 0 || ::unlink(path.c_str()) != 0)) {
    return {};
  }
  TRY(get_posix_file_system().open_file(path, OpenMode::kCreateExclusive));
  // With `dynamic_ownership = 0`, QEMU has only that group.
  const bool has_group = socket_group && ::chown(path.c_str(), -1, *socket_group) == 0;
  if (::chmod(path.c_str(), has_group ? 0664 : 0644) != 0)
    return make_errno_error("cannot set the mode of '{}'", path);
  return {};
}

Result<FileDescriptor> lock_placeholder_disk(const std::string& run_directory) {
  const std::string path = get_placeholder_path(run_directory);
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const struct flock range{.l_type = F_RDLCK,
                           .l_whence = SEEK_SET,
                           .l_start = kQemuLockOffset,
                           .l_len = kQemuLockLength};
  if (!file || ::fcntl(file.get(), F_OFD_SETLK, &range) != 0)
    return make_errno_error("cannot lock '{}'", path);
  return file;
}

}  // namespace bootcache
