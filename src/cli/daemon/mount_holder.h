#pragma once

#include <string>

#include "frontend/fuse/fuse_mount.h"

// A mount's reads fail once no process has its descriptors. The mount holder is a process that only
// keeps them and passes them to each agent, so that the agent can exit and needs no privilege.

namespace bootcache {

enum class HolderMode {
  kService,   // Stays in the foreground, and keeps a copy in systemd's descriptor store.
  kDetached,  // The process exits once it has mounted, and a child continues.
};

// Mounts `directory`, and returns once it is unmounted. It unmounts it if it has had neither an
// agent nor an open file for 30 s, because every access to it would block.
Status run_mount_holder(const std::string& directory, const std::string& run_directory,
                        HolderMode mode);

// Returns the locked mount of the holder in `run_directory`, which it starts if necessary.
Result<FuseMount> acquire_mount(const std::string& directory, const std::string& run_directory);

}  // namespace bootcache
