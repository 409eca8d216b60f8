#pragma once

#include <string>

#include "repository/source/image_source.h"

// Recognizes disk image containers by content. A format is the name of a QEMU block driver.

namespace bootcache {

inline constexpr const char* kRawFormat = "raw";

// Accepts raw, qcow2, vmdk, vhd or vpc, vhdx and vdi, in any letter case.
Result<std::string> parse_disk_format(std::string_view text);

// Returns kUnsupported if `source` has the signature of a container or an archive.
Status verify_raw_content(ImageSource& source, const std::string& source_name);

// Returns kUnsupported for an archive or a container of another format. `path` is for messages.
Result<std::string> detect_disk_format(ImageSource& source, const std::string& path);

Status verify_minimum_size(const ImageSource& source, const std::string& path,
                           std::uint64_t minimum_size);

// Refuses containers for which QEMU would return wrong bytes without an error.
Status verify_container_header(ImageSource& source, const std::string& path,
                               const std::string& format);

}  // namespace bootcache
