#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "array/io_gate.h"
#include "repository/source/disk_format.h"
#include "repository/source/source_file.h"

namespace bootcache {

struct DiskInspectionOptions {
  std::optional<std::string> format;  // Absent: recognized by content.
  // A container can name any file of this host, which publishing would expose to every desktop.
  bool allows_external_files = false;
  // Accepts a disk that ends before its partitions or its file system do.
  bool allows_truncated_disk = false;
  // For the reads of a compressed file or an archive.
  ProgressCallback report_progress;
  IoGate* gate = &get_open_gate();
};

struct DiskFiles {
  std::string format;
  std::string image_options;  // For QEMU's --image-opts.
  // The file itself, then its extent, data and backing files.
  std::vector<std::unique_ptr<SourceFile>> files;
  FileDescriptor unnamed_file;  // Keeps a path under /proc in image_options valid.
};

// Opens every file that holds bytes of the disk at `absolute_path`. It refuses
// unsupported or damaged containers, locked files, and references that leave the directory of the
// disk.
Result<DiskFiles> inspect_disk(const std::string& absolute_path,
                               const DiskInspectionOptions& options);

// Like inspect_disk, for a disk that is `range` of a file and must not refer to other files.
Result<DiskFiles> inspect_embedded_disk(const std::string& absolute_path, ByteRange range,
                                        const std::string& name);

// Refuses the guest-visible bytes `disk` if they end before their partitions or file system do.
Status verify_disk_is_complete(ImageSource& disk, const std::string& source_name,
                               const DiskInspectionOptions& options);

}  // namespace bootcache
