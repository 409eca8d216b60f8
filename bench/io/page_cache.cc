#include "bench/io/page_cache.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "common/os/file_descriptor.h"

namespace bootcache::bench {

Status evict_from_page_cache(const std::string& directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
    if (!entry.is_regular_file()) continue;
    const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || ::fdatasync(file.get()) != 0)
      return make_errno_error("cannot write back '{}'", entry.path().string());
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  if (error) return make_system_error(error.value(), fmt::format("cannot list '{}'", directory));
  return {};
}

}  // namespace bootcache::bench
