#pragma once

#include "bench/results/summary.h"

namespace bootcache::bench {

// Returns the blocks of which `desktop` reads bytes that it has not written, once each.
std::vector<std::uint64_t> list_needed_blocks(const Workload& workload, const DesktopPlan& desktop);

// Sets the needed and fetched blocks of the only machine in `results`, from its agents' counters.
void record_block_counts(const Workload& workload, StormResults& results);

// Returns the number of distinct non-zero blocks that the desktops read from the first versions.
std::uint64_t count_floor_blocks(const Workload& workload);

// Compares the array's own counts with what the desktops needed during `duration_s` seconds.
// `version_indexes` has the version that each of workload.desktops booted.
Result<ArraySummary> summarize_array(const StormResults& results, const Workload& workload,
                                     std::span<const std::size_t> version_indexes,
                                     double duration_s);

}  // namespace bootcache::bench
