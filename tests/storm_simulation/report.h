#pragma once

#include "bench/results/summary.h"
#include "storm_simulation/image_versions.h"

namespace bootcache {

// What any cache that starts empty needs from the array.
struct ArrayDemand {
  std::uint64_t floor = 0;
  // A lower bound on the slowest boot. For each time t, the array must deliver the distinct blocks
  // of all desktops that started by t before the last of these can finish.
  double min_slowest_boot_time_s = 0;
};

ArrayDemand compute_array_demand(std::span<const StormVersion> versions, double reads_per_second);

// Returns the sum, over all hosts, of the distinct nonzero blocks that the host's desktops read.
std::uint64_t count_needed_host_blocks(const bench::Workload& workload);

// Counts cover the measured storm only.
struct StormSimulationReport {
  bench::StormResults results;
  bench::Summary summary;  // `array` has only block counts, and only with one version per image.
  Duration preparation_time{};  // Of `image warm`, or of the previous storm and the pause after it.
  ArrayDemand demand;
  std::uint64_t array_read_count = 0;
  std::uint64_t needed_host_block_count = 0;
  std::vector<std::uint64_t> array_reads_by_second;
  // The daemons' counters, summed by role.
  std::map<std::string, double> counters;
};

std::string format_report(const StormSimulationReport& report);

// Returns boot times by power-on time, array reads over time, and every nonzero counter.
std::string format_report_details(const StormSimulationReport& report);

}  // namespace bootcache
