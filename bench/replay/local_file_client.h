#pragma once

#include "bench/replay/disk_client.h"
#include "bench/workload/image_layout.h"

namespace bootcache::bench {

// The address of a local disk is this prefix and the path of its overlay, without any escaping.
inline constexpr std::string_view kLocalDiskPrefix = "file://";

// Writes a sparse raw image with those blocks of `layout` that `is_needed` selects.
Status write_raw_image(const std::string& path, const ImageLayout& layout,
                       const std::vector<bool>& is_needed);

// Returns the address of a new disk over the raw image at the absolute `image_path`.
Result<std::string> create_local_disk(const std::string& image_path,
                                      const std::string& overlay_path);
Status reset_local_disk(const std::string& overlay_path);
Status delete_local_disk(const std::string& overlay_path);

// Opens a raw image under a new sparse overlay, as a QEMU without any daemon does. Each request is
// a system call of the desktop's own thread, which blocks its event loop.
Task<Result<std::unique_ptr<DiskClient>>> open_local_disk(AsioEventLoop& loop,
                                                          std::string overlay_path);

}  // namespace bootcache::bench
