#pragma once

#include <string>

#include "repository/source/vmdk_descriptor.h"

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

// Like verify_vmdk_extent, and also refuses a `file` that does not hold what `extent` lists.
Status verify_listed_vmdk_extent(ImageSource& file, const std::string& path,
                                 const VmdkExtent& extent, bool is_last_extent);

struct Qcow2References {
  std::string backing_name;    // Empty without a backing file.
  std::string backing_format;  // Empty if it is not recorded.
  std::optional<std::string> data_file_name;
  std::uint64_t disk_size = 0;
  bool has_stale_refcounts = false;
};

// The names have the bytes of the header, in any encoding. Precondition: inspect_qcow2 succeeded.
Result<Qcow2References> read_qcow2_references(ImageSource& file, const std::string& path);

// Returns the size that the external data file of the qcow2 `file` must have, or 0 if it has none.
// Refuses a `file` that is truncated or encrypted.
Result<std::uint64_t> inspect_qcow2(ImageSource& file, const std::string& path);

}  // namespace bootcache
