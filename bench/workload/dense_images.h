#pragma once

#include "bench/workload/workload.h"

namespace bootcache::bench {

// Generates the images of `dense`, whose boots have the request mix that is assumed for Windows.
// Files fill twice options.boot_bytes at the start of each image, and the other blocks are zero.
// Returns kInvalidArgument if options.image_bytes leaves no room for them and for the writes.
Result<std::vector<WorkloadImage>> build_dense_images(const WorkloadOptions& options);

}  // namespace bootcache::bench
