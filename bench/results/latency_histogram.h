#pragma once

#include <cstdint>
#include <vector>

#include "common/units.h"

namespace bootcache::bench {

// A mergeable log-linear histogram of durations. A percentile is at most 3.2% too high and never
// too low. The maximum and the sum are exact.
struct LatencyHistogram {
  std::vector<std::uint64_t> bucket_counts;
  std::uint64_t sample_count = 0;
  std::uint64_t sum_ns = 0;
  std::uint64_t maximum_ns = 0;
};

// A negative `latency` counts as zero.
void record_latency(LatencyHistogram& histogram, Duration latency);

void merge_histogram(LatencyHistogram& total, const LatencyHistogram& part);

// Returns the nearest-rank percentile for `fraction` in (0, 1], or zero without samples.
[[nodiscard]] Duration get_percentile(const LatencyHistogram& histogram, double fraction);

}  // namespace bootcache::bench
