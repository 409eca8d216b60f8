#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "repository/source/source_file.h"

// Recognizes disk image containers by content. A format is the name of a QEMU block driver.

namespace bootcache {

inline constexpr const char* kRawFormat = "raw";

// Accepts raw, qcow2, vmdk, vhd or vpc, vhdx and vdi, in any letter case.
Result<std::string> parse_disk_format(std::string_view text);

// Returns kUnsupported if `source` has the signature of a container or an archive.
Status verify_raw_content(ImageSource& source, const std::string& source_name);

struct DiskInspectionOptions {
  std::optional<std::string> format;  // Absent: recognized by content.
  // A container can name any file of this host, which publishing would expose to every desktop.
  bool allows_external_files = false;
};

struct DiskFiles {
  std::string format;
  // The file itself, then its extent files and backing files.
  std::vector<std::unique_ptr<SourceFile>> files;
};

// Opens every file that holds bytes of the disk at `absolute_path`. It refuses archives,
// unsupported containers, locked files, and references that leave the directory of the disk.
Result<DiskFiles> inspect_disk(const std::string& absolute_path,
                               const DiskInspectionOptions& options);

}  // namespace bootcache
