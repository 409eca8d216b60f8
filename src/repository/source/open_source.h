#pragma once

#include <memory>
#include <string>

#include "repository/source/disk_files.h"

namespace bootcache {

enum class SourceKind { kRawFile, kBlockDevice, kNbdExport, kContainer };

struct OpenedSource {
  std::unique_ptr<ImageSource> source;
  SourceKind kind = SourceKind::kRawFile;
  std::string location;  // An absolute path or an NBD URI.
};

// `location` is a path or an NBD URI.
Result<OpenedSource> open_source(const std::string& location, const DiskInspectionOptions& options);

}  // namespace bootcache
