#pragma once

#include <functional>

#include "repository/map_builder.h"
#include "repository/source/image_source.h"

namespace bootcache {

// Receives the bytes processed so far and their total. Calls never overlap.
using ProgressCallback =
    std::function<void(std::uint64_t completed_bytes, std::uint64_t total_bytes)>;

struct HashOptions {
  // Each thread has one source read in flight. With 1, everything runs on the calling thread.
  std::size_t thread_count = 1;
  ProgressCallback report_progress;
};

// Fingerprints the blocks of `source` without reading its holes. If `copy` is not null, it also
// writes each nonzero block to that empty file, from the same buffer that it hashed.
Result<MapBuilder> hash_image(ImageSource& source, File* copy, const HashOptions& options);

}  // namespace bootcache
