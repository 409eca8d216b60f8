#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "common/os/file_descriptor.h"
#include "common/result.h"

// The empty file that libvirt before 9.2 takes for the source of a desktop's disk.

namespace bootcache {

inline constexpr const char* kPlaceholderName = "/_placeholder.raw";

std::string get_placeholder_path(const std::string& run_directory);

// Does nothing if the file exists.
Status create_placeholder_disk(const std::string& run_directory, std::optional<gid_t> socket_group);

// While the result is open, QEMU refuses every block job on the placeholder, which would otherwise
// succeed with an empty disk.
Result<FileDescriptor> lock_placeholder_disk(const std::string& run_directory);

}  // namespace bootcache
