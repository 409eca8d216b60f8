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

// Returns the format whose signature is in `header`, or an empty string.
std::string_view find_signature(std::string_view header);

// Returns whether `header` starts a disk container, a partition table or a file system.
bool has_disk_signature(std::string_view header);

// Returns a format, or a description of content that is no disk in a supported format. `header` is
// the first kDiskHeaderSize bytes of a file of `size_bytes`.
Result<std::string> identify_content(std::string_view header, std::string_view last_sector,
                                     std::uint64_t size_bytes);
Result<std::string> identify_content(ImageSource& source);

// Returns the format of a file called `name` whose content has `format`. Only its name tells a raw
// disk from a fixed-size VHD that has lost its footer, or from a container that has lost its
// header.
Result<std::string> apply_file_name(const std::string& format, const std::string& name,
                                    std::string_view header);

// These take a result of identify_content. A packed format is compression or an archive.
bool is_compression_format(std::string_view format);
bool is_packed_format(std::string_view format);
Status verify_supported_format(const std::string& format, const std::string& path);

}  // namespace bootcache
