#pragma once

#include <string>

#include "repository/source/image_source.h"

// Recognizes disk image containers by content. A format is the name of a QEMU block driver.

namespace bootcache {

inline constexpr const char* kRawFormat = "raw";

// Accepts raw, qcow2, vmdk, vhd or vpc, vhdx and vdi, in any letter case.
Result<std::string> parse_disk_format(std::string_view text);

// Returns kUnsupported if `source` has the signature of a container or of another type of file.
Status verify_raw_content(ImageSource& source, const std::string& source_name);

// Returns kUnsupported for a file that is no disk in a supported format. `path` is for messages.
Result<std::string> detect_disk_format(ImageSource& source, const std::string& path);

}  // namespace bootcache
