#pragma once

#include "bench/workload/workload_options.h"
#include "support/simulated_cluster.h"

namespace bootcache {

// The durations that a simulated storm assumes. Daemon logic itself takes no simulated time.
struct StormCosts {
  Duration round_trip_time = 200us;
  Duration jitter{};  // See NetworkConditions.
  std::uint64_t bytes_per_second = 1250'000'000;
  Duration block_delay = 150us;
  Duration request_time = 30us;  // Added to each guest request, for the front end.
  Duration flush_time = 500us;
};

// Returns the costs that --network names. journal/thousand-hosts.md gives their origin.
inline std::map<std::string, StormCosts> get_cost_presets() {
  const StormCosts virtual_machines = {.round_trip_time = 2ms,
                                       .bytes_per_second = 400'000'000,
                                       .block_delay = 640us,
                                       .request_time = 120us,
                                       .flush_time = 1600us};
  return {{"10gbit", {}}, {"virtual", virtual_machines}};
}

struct VersionOptions {
  // Successive versions of each image. Each desktop boots a uniformly drawn one.
  std::uint32_t version_count = 1;
  // The share of an image that each version rewrites and relocates.
  double patched_fraction = 0.05;
};

struct StormSimulationOptions {
  bench::WorkloadOptions workload;
  std::string traces_directory;
  VersionOptions versions;
  // One of bench::kCacheStateNames.
  std::string cache_state = "cold";
  StormCosts costs;
  // Blocks have no content, so the disk tier, which hashes what it reads, must be off.
  SimulatedHostOptions host = {.node = NodeOptions{.disk_bytes = 0}};
};

}  // namespace bootcache
