#pragma once

#include "bench/workload/workload.h"

namespace bootcache::bench {

// Returns the images of the `recorded` workload: the recorded layouts, whose desktops take turns
// through the recorded boots. With options.trace_files, it is one generated image for those boots.
Result<std::vector<WorkloadImage>> load_recorded_images(const WorkloadOptions& options,
                                                        const std::string& traces_directory);

}  // namespace bootcache::bench
