#pragma once

#include <map>
#include <string>
#include <vector>

#include "repository/source/source_file.h"

// Over NBD, QEMU does not look for holes beneath a preallocated qcow2 file or a flat VMDK extent.

namespace bootcache {

struct FlatExtent {
  SourceFile* file = nullptr;
  ByteRange file_range;
  std::uint64_t disk_offset = 0;
};

// The files that hold the data of one layer of a backing chain.
struct LayerStorage {
  SourceFile* cluster_file = nullptr;    // Of a qcow2 layer, whose tables give offsets in it.
  std::vector<FlatExtent> flat_extents;  // Of a VMDK layer that has no sparse extent.
};

// By the layer's depth in QEMU's backing chain.
using ChainStorage = std::map<std::size_t, LayerStorage>;

// Returns the data extents of the disk `qemu_file_name`, without those that are holes of its files.
// Returns nullopt if these holes are too small to matter.
Result<std::optional<std::vector<ByteRange>>> list_stored_extents(const std::string& qemu_file_name,
                                                                  const ChainStorage& storage);

}  // namespace bootcache
