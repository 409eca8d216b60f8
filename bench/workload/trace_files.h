#pragma once

#include <string>

#include "bench/workload/image_layout.h"
#include "image/trace.h"

namespace bootcache::bench {

// The format is in traces/README.md. A path that ends in ".zst" is decompressed.
Result<ImageLayout> load_layout(const std::string& path);

// Returns the recorded traces' directory in the checkout or installation that holds this program.
Result<std::string> find_traces_directory();

}  // namespace bootcache::bench
