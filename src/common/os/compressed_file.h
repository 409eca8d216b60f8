#pragma once

#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace bootcache {

// Returns the content of `path`, decompressed if its name ends in ".zst". Refuses a file that
// decompresses to more than 1 GiB.
Result<Bytes> read_decompressed_file(const std::string& path);

}  // namespace bootcache
