#pragma once

#include "agent/desktop/desktop_store.h"
#include "common/async/runtime.h"
#include "image/block_source.h"

namespace bootcache {

// Returns the boot that has the desktop's content, which after a failed start is the previous one.
Task<Result<BootedVersion>> find_exported_boot(DesktopStore& store);

// Writes a desktop's disk to `output`, an empty file, as a sparse raw image. It only reads the
// files of `store`, so it needs no agent. If the desktop is running, the result is its disk at one
// moment, as after a power loss. It blocks the loop while it writes. It fails if `block_source`
// delivers nothing for `stall_timeout`.
Task<Status> export_desktop(Runtime runtime, DesktopStore& store, BlockSource& block_source,
                            Duration stall_timeout, File& output);

}  // namespace bootcache
