#include "cli/daemon/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

namespace bootcache {

Result<FileDescriptor> lock_directory(const std::string& path, Duration timeout) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) return make_errno_error("cannot open directory '{}'", path);
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (::flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_errno_error("cannot lock directory '{}'", path);
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "directory '{}' is in use by another bootcache process; stop that process "
                        "or use another directory",
                        path);
    }
    std::this_thread::sleep_for(10ms);
  }
  return directory;
}

}  // namespace bootcache
