#pragma once

#include <string>

#include "common/os/file_descriptor.h"
#include "common/result.h"
#include "common/units.h"

namespace bootcache {

// Locks the existing directory `path` until the result is closed or the process exits. Returns
// kFailedPrecondition if another process still holds the lock after `timeout`. The default lets a
// killed daemon finish exiting.
Result<FileDescriptor> lock_directory(const std::string& path, Duration timeout = 3s);

}  // namespace bootcache
