#pragma once

#include <sys/mman.h>

#include <filesystem>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace bootcache {

// Returns an unnamed file that holds `content`.
inline Result<FileDescriptor> create_memory_file(std::string_view content = "") {
  FileDescriptor file(::memfd_create("bootcache", MFD_CLOEXEC));
  if (!file || ::write(file.get(), content.data(), content.size()) != std::ssize(content)) {
    return make_errno_error("cannot create a memory file of {} bytes", content.size());
  }
  return file;
}

// Returns a path through which this process and its children open `file`, whatever has happened to
// its name.
inline std::string get_descriptor_path(const FileDescriptor& file) {
  // This differs from getpid if /proc belongs to another PID namespace.
  std::error_code error;
  const std::string pid = std::filesystem::read_symlink("/proc/self", error);
  return fmt::format("/proc/{}/fd/{}", pid, file.get());
}

}  // namespace bootcache
