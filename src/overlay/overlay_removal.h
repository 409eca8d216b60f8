#pragma once

#include <string>

#include "common/os/local_storage.h"

namespace bootcache {

// Like FileSystem::remove_file. Freeing an overlay's pages and blocks takes about 0.25 s per GiB,
// which a new boot's first write would wait for. If the file system has ample free space, that
// therefore continues on the storage's executor after the name has been removed.
Status remove_overlay_file(const LocalStorage& storage, const std::string& path);

}  // namespace bootcache
