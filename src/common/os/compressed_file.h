#pragma once

#include <functional>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace bootcache {

using PrefixValidator = std::function<Status(ByteSpan prefix)>;

// Returns the content of `path`, decompressed if its name ends in ".zst". Refuses a file or content
// of more than 1 GiB. `validate_prefix` can refuse it earlier, by up to 1 MiB from its start.
Result<Bytes> read_decompressed_file(const std::string& path,
                                     const PrefixValidator& validate_prefix = nullptr);

}  // namespace bootcache
