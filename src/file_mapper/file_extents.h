#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/function.h"

namespace bootcache {

struct FileExtent {
  std::uint64_t file_offset = 0;
  std::uint64_t disk_offset = 0;
  std::uint64_t length = 0;

  bool operator==(const FileExtent&) const = default;
};

// The extents of each file, directory and named stream, in file order. A path starts with the
// number of its file system on the disk.
using DiskFiles = std::map<std::string, std::vector<FileExtent>>;

// Returns the kBlockSize bytes of a block, which stay valid until the next call.
using BlockReader = Function<ByteSpan(std::uint32_t block_index)>;

// Lists the ext2 to ext4, NTFS and FAT file systems of a disk with or without a partition table,
// and skips whatever it cannot parse. Its parsers are not safe on hostile input.
DiskFiles list_disk_files(std::uint64_t size_bytes, BlockReader read_block);

}  // namespace bootcache
