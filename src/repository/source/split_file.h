#pragma once

#include <string>

#include "common/result.h"

namespace bootcache {

// Returns kUnsupported if the names in its directory show that `path` is one part of a file. Only
// the first part has a signature, and it looks truncated. The names can also be those of complete
// disks, so call this only if the content of `path` is in doubt.
Status verify_not_split(const std::string& path);

// Calls verify_not_split unless `header`, the start of the disk in `path`, has a disk's signature.
// If `path` is compressed or an archive, only files of the same format count as other parts.
// A name such as disk.img.001 is then refused also without other parts.
Status verify_not_a_later_part(const std::string& path, std::string_view header);

}  // namespace bootcache
