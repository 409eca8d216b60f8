#pragma once

#include "common/file_descriptor.h"
#include "common/result.h"

namespace bootcache {

// Binds a free TCP port of 127.0.0.1 without listening; see get_local_port. While the result is
// open, the kernel assigns the port to nobody else, but a server with SO_REUSEADDR can listen on
// it.
Result<FileDescriptor> reserve_loopback_port();

}  // namespace bootcache
