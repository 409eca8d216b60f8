#pragma once

#include "bench/workload/workload.h"

namespace bootcache::bench {

// Returns options.version_count successive versions of each of `images`, image by image.
std::vector<WorkloadImage> derive_live_versions(std::span<const WorkloadImage> images,
                                                const WorkloadOptions& options);

// Adds the version that the `patch` workload publishes during its storm.
void add_storm_patch(WorkloadImage& image, std::uint64_t seed);

}  // namespace bootcache::bench
