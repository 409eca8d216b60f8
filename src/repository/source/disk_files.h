#pragma once

#include <memory>
#include <string>
#include <vector>

#include "repository/source/container_extents.h"
#include "repository/source/disk_format.h"
#include "repository/source/inspection_options.h"
#include "repository/source/source_file.h"
#include "repository/source/source_server.h"

namespace bootcache {

struct DiskFiles {
  std::string format;
  // A `json:` file name that gives QEMU the format and the socket of every file, so that it
  // neither resolves a name nor probes a format.
  std::string qemu_file_name;
  // The file itself, then its extent, data and backing files.
  std::vector<std::unique_ptr<SourceFile>> files;
  std::vector<FileDescriptor> generated_files;  // To which qemu_file_name also refers.
  ChainStorage storage;
  std::unique_ptr<SourceServer> server;  // Of `files`. Null for a raw disk.
};

// Opens every other file that holds bytes of the disk in `file`. It refuses unsupported or damaged
// containers, locked files, and references that leave the directory of the disk.
Result<DiskFiles> inspect_disk(std::unique_ptr<SourceFile> file,
                               const DiskInspectionOptions& options);

// Like inspect_disk, for the unpacked or archived disk `file`, which must not refer to other files.
Result<DiskFiles> inspect_embedded_disk(std::unique_ptr<SourceFile> file, const std::string& name);

// Refuses the guest-visible bytes `disk` if they end before their partitions or file system do.
Status verify_disk_is_complete(ImageSource& disk, const std::string& source_name,
                               const DiskInspectionOptions& options);

}  // namespace bootcache
