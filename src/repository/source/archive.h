#pragma once

#include <memory>
#include <optional>
#include <string>

#include "repository/source/byte_stream.h"

// Decodes compressed files and archives. Each result owns its `input`, and has read it to its end
// before it reports its own. `source_name` is for messages.

namespace bootcache {

// Enough for a compressed disk in a compressed archive in an archive.
inline constexpr int kMaxPackingDepth = 4;

// Decodes gzip, bzip2, xz, lzip, LZ4 or Zstandard.
Result<std::unique_ptr<ByteStream>> open_decompressor(std::unique_ptr<ByteStream> input,
                                                      const std::string& source_name);

struct ArchivedDisk {
  std::string name;
  // Where a seekable tar archive stores the disk unchanged. Otherwise there is a stream.
  std::optional<ByteRange> stored_range;
  std::unique_ptr<ByteStream> stream;
};

// Opens the member of a tar, OVA, ZIP or 7-Zip archive that ArchiveContents selects. Unless `input`
// can seek, an error that later members cause comes only at the end of the stream.
Result<ArchivedDisk> open_archived_disk(std::unique_ptr<ByteStream> input,
                                        const std::string& source_name);

}  // namespace bootcache
