#pragma once

#include <memory>
#include <string>

#include "repository/source/byte_stream.h"
#include "repository/source/disk_files.h"

namespace bootcache {

// kRawFile includes block devices, and kContainer includes compressed files and archives.
enum class SourceKind { kRawFile, kNbdExport, kContainer };

struct OpenedSource {
  std::unique_ptr<ImageSource> source;
  SourceKind kind = SourceKind::kRawFile;
  std::string location;  // An absolute path or an NBD URI.
  // If it is not null, this is the disk, and `source` is the file from which it is decoded.
  std::unique_ptr<ByteStream> stream;
};

// `location` is a path or an NBD URI.
Result<OpenedSource> open_source(const std::string& location, const DiskInspectionOptions& options);

}  // namespace bootcache
