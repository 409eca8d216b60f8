#pragma once

#include <variant>

#include "repository/source/byte_stream.h"
#include "repository/source/disk_files.h"
#include "repository/source/packed_file.h"

namespace bootcache {

// A raw disk is decoded as it is read. A container needs random access.
using UnpackedDisk = std::variant<std::unique_ptr<ByteStream>, DiskFiles>;

// Opens the disk in `file`, which has a format for which is_packed_format is true.
// It copies a container to an unnamed file in $TMPDIR or /var/tmp, unless a tar archive stores it
// unchanged. `file` outlives the result.
Result<UnpackedDisk> unpack_disk(PackedFile& file, const DiskInspectionOptions& options);

}  // namespace bootcache
