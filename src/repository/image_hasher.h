#pragma once

#include "array/io_gate.h"
#include "repository/map_builder.h"
#include "repository/source/byte_stream.h"

namespace bootcache {

struct HashOptions {
  // Each thread has one source read in flight. With 1, everything runs on the calling thread.
  std::size_t thread_count = 1;
  ProgressCallback report_progress;
  IoGate* gate = &get_open_gate();
};

// Fingerprints the blocks of `source` without reading its holes. If `copy` is not null, it also
// gives that file the content of the buffers that it hashed, with holes for zero blocks. `copy` may
// have any content of whole blocks; a block that reads back equal is not written again.
Result<MapBuilder> hash_image(ImageSource& source, File* copy, const HashOptions& options);

// The same for a stream, which one thread at a time reads. Its reads are its own to gate and
// report.
Result<MapBuilder> hash_image(ByteStream& stream, File* copy, const HashOptions& options);

Status validate_image_size(std::uint64_t size_bytes);

}  // namespace bootcache
