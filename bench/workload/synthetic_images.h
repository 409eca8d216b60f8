#pragma once

#include "bench/workload/workload.h"

namespace bootcache::bench {

// Returns the images of every workload but `recorded`. They have no zero or repeated blocks, and
// their first versions depend only on the seed and the image size. A boot is a recorded boot,
// sampled down to the common size, with recorded application files inserted as its tail.
Result<std::vector<WorkloadImage>> build_synthetic_images(const WorkloadOptions& options,
                                                          const std::string& traces_directory);

}  // namespace bootcache::bench
