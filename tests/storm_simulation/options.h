#pragma once

#include <array>
#include <cmath>
#include <functional>

#include "agent/agent.h"
#include "bench/workload/random.h"
#include "bench/workload/workload_options.h"
#include "node/node.h"

namespace bootcache {

// The durations that a simulated storm assumes.
struct StormCosts {
  // Returns the time that a small message takes between two hosts.
  Duration draw_latency(bench::WorkloadRandom& random) const {
    return round_trip_time / 2 +
           from_seconds(-std::log1p(-random.draw_fraction()) * to_seconds(jitter));
  }
  [[nodiscard]] Duration get_block_link_time(bool is_compressed) const {
    return from_seconds(kBlockSize / (is_compressed ? compression_ratio : 1) / bytes_per_second);
  }

  Duration round_trip_time = 200us;  // Without jitter.
  Duration jitter{};  // The mean of an exponentially distributed extra delay of each message.
  // Of each host's link, in each direction. It carries the array's traffic too.
  std::uint64_t bytes_per_second = 1'250'000'000;
  double compression_ratio = 1.9;  // Of the blocks that nodes compress.
  Duration flush_time = 500us;

  std::uint32_t core_count = 8;  // Of each host. The times below are CPU times on these cores.
  Duration request_time = 30us;  // Each guest request.
  Duration block_send_time = 50us;
  Duration block_receive_time = 100us;
  double steal_fraction = 0;  // The mean over all hosts; see compute_steal_fraction.
};

// Returns the costs that --network names. journal/thousand-hosts.md gives their origin.
inline std::map<std::string, StormCosts> get_cost_presets() {
  const StormCosts virtual_machines = {.round_trip_time = 2ms,
                                       .jitter = 3ms,
                                       .bytes_per_second = 400'000'000,
                                       .flush_time = 1600us,
                                       .core_count = 4,
                                       .request_time = 120us,
                                       .block_send_time = 220us,
                                       .block_receive_time = 500us};
  const StormCosts shared_machines = {.round_trip_time = 1800us,
                                      .jitter = 400us,
                                      .bytes_per_second = 120 * kMiB,
                                      .flush_time = 1ms,
                                      .core_count = 2,
                                      .request_time = 60us,
                                      .block_send_time = 300us,
                                      .block_receive_time = 400us,
                                      .steal_fraction = 0.1};
  return {{"10gbit", {}}, {"virtual", virtual_machines}, {"shared", shared_machines}};
}

// As in the benchmark, but the daemons of `prepared` do not restart.
inline constexpr auto kSimulatedCacheStateNames =
    std::to_array<std::string_view>({"cold", "profiled", "warm", "image-warm", "prepared"});

struct StormSimulationOptions {
  bench::WorkloadOptions workload;
  std::string traces_directory;
  // One of kSimulatedCacheStateNames.
  std::string cache_state = "cold";
  StormCosts costs;
  std::uint32_t max_node_count = UINT32_MAX;  // Further hosts have only an agent.
  std::uint64_t agent_memory_bytes = AgentOptions().memory_bytes;
  std::uint64_t node_memory_bytes = NodeOptions().memory_bytes;
  // If set, the fault slow-node limits what its nodes send, instead of delaying their replies.
  std::uint64_t slow_node_bytes_per_second = 0;
  std::size_t thread_count = 1;  // It does not affect the result.
  // Receives the number of simulated seconds since the storm began.
  std::function<void(std::size_t)> on_progress;
};

}  // namespace bootcache
