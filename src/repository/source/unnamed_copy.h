#pragma once

#include "repository/source/byte_stream.h"
#include "repository/source/source_file.h"

namespace bootcache {

// Copies `stream` to a file in $TMPDIR or /var/tmp, for a format that needs random access. The file
// has no name, so that not even SIGKILL leaves it behind. `name` is for messages.
Result<std::unique_ptr<SourceFile>> create_unnamed_copy(ByteStream& stream,
                                                        const std::string& name);

}  // namespace bootcache
