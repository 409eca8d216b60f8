#pragma once

#include <string>

#include "common/os/file_descriptor.h"
#include "common/result.h"

// Checks that keep an agent from storing writes beneath the mount point of its data disk.

namespace bootcache {

// Returns kUnavailable if `directory`, which need not exist, is on a file system that `fstab_path`
// mounts at boot and that is not mounted.
Status check_mounted(const std::string& directory, const std::string& fstab_path = "/etc/fstab");

// Returns kIoError if another directory than `opened_directory` now has its `path`.
Status check_not_replaced(const FileDescriptor& opened_directory, const std::string& path);

}  // namespace bootcache
