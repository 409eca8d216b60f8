#pragma once

#include "bench/replay/disk_client.h"

namespace bootcache::bench {

// The address of a local disk is this prefix and the path of its overlay, without any escaping.
inline constexpr std::string_view kLocalDiskPrefix = "file://";

// Returns the path at which the client of `overlay_path` expects its raw image.
inline std::string get_base_image_path(const std::string& overlay_path) {
  return overlay_path + ".base";
}

// Opens a raw image under a new sparse overlay, as a QEMU without any daemon does. Each request is
// a system call of the desktop's own thread, which blocks its event loop.
Task<Result<std::unique_ptr<DiskClient>>> open_local_disk(AsioEventLoop& loop,
                                                          std::string overlay_path);

}  // namespace bootcache::bench
