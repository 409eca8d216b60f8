#pragma once

#include <string>
#include <vector>

#include "repository/source/image_source.h"

// QEMU skips or repeats the extent lines that it does not expect, and opens the files that they
// name. It therefore gets only a descriptor that format_vmdk_descriptor has written.

namespace bootcache {

struct VmdkExtent {
  std::string type;  // FLAT, ZERO, SPARSE or SESPARSE.
  std::string file_name;
  ByteRange range;  // Its length is the size of the extent. Only a flat extent has an offset.
};

struct VmdkDescriptor {
  static constexpr std::uint32_t kNoParentCid = 0xffffffff;

  std::uint32_t cid = 0;
  std::uint32_t parent_cid = kNoParentCid;
  std::string parent_name;
  std::vector<VmdkExtent> extents;  // Empty if the descriptor is embedded in the only extent.
};

// Refuses a descriptor that is damaged, is encrypted, or has a parent that it does not name.
Result<VmdkDescriptor> read_vmdk_descriptor(ImageSource& file, const std::string& path);

// Omits the parent's name. Precondition: no file name has a quotation mark or a line break.
std::string format_vmdk_descriptor(const VmdkDescriptor& descriptor);

}  // namespace bootcache
