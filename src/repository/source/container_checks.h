#pragma once

#include <string>

#include "repository/source/image_source.h"

// QEMU reads zeroes past the end of a file, `qemu-img check` tolerates a missing part of the last
// cluster, and both report several unsupported variants as a bare errno. These functions therefore
// follow a container's own tables. `path` is for messages.

namespace bootcache {

// Refuses a file of `format` that is truncated or cannot be decoded by itself.
Status verify_container(ImageSource& file, const std::string& path, const std::string& format);

// Returns whether `sector` completes a disk of exactly `size_bytes` to a fixed-size VHD.
bool is_footer_of_fixed_vhd(std::string_view sector, std::uint64_t size_bytes);
Failure make_vhd_footer_error(const std::string& path);

// Refuses a truncated extent file of a VMDK.
Status verify_vmdk_extent(ImageSource& file, const std::string& path);

// Returns the size that the external data file of the qcow2 `file` must have, or 0 if it has none.
// Refuses a `file` that is truncated or encrypted.
Result<std::uint64_t> inspect_qcow2(ImageSource& file, const std::string& path);

}  // namespace bootcache
