#pragma once

#include <memory>
#include <span>
#include <string>

#include "repository/source/inspection_options.h"
#include "repository/source/source_file.h"

// The backing, extent and data files that a container names.

namespace bootcache {

// Opens the file that `container` calls `name`. `source_path` is the top of the backing chain,
// whose directory the file may leave only with options.allows_external_files.
Result<std::unique_ptr<SourceFile>> open_referenced_file(const SourceFile& container,
                                                         const std::string& name,
                                                         const std::string& source_path,
                                                         const DiskInspectionOptions& options);

// One file of a backing chain, followed by its extent or data files.
using LayerFiles = std::span<const std::unique_ptr<SourceFile>>;

// A qcow2 file records nothing about its parent's content, so only file times can show a change.
// Refuses a parent that was written in place after the snapshot's last write, and warns if the
// times can also result from copying the files or from `qemu-img commit`.
Status verify_parent_times(LayerFiles snapshot, LayerFiles parent,
                           const DiskInspectionOptions& options);

}  // namespace bootcache
