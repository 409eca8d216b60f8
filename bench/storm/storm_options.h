#pragma once

#include <string>
#include <vector>

#include "bench/replay/replay.h"

namespace bootcache::bench {

inline constexpr auto kCacheStateNames = std::to_array<std::string_view>(
    {"cold", "profiled", "warm", "image-warm", "prepared", "prepared-no-nodes", "just-published"});

inline constexpr auto kMaintenanceNames = std::to_array<std::string_view>({"publish", "verify"});

inline constexpr auto kFrontendNames = std::to_array<std::string_view>({"nbd", "vhost-user"});
// Through QEMU's block layer: an NBD desktop, and a clone with cache=writeback or cache=none.
inline constexpr auto kQemuFrontendNames =
    std::to_array<std::string_view>({"qemu-nbd", "file", "file-direct"});
inline constexpr auto kStormFrontendNames =
    std::to_array<std::string_view>({"nbd", "vhost-user", "qemu-nbd", "file", "file-direct"});

struct BootcacheOptions {
  std::string program;                     // Empty selects the `bootcache` beside this program.
  std::uint32_t dedicated_node_count = 0;  // 0 runs one node on each host.
  std::uint64_t agent_memory_bytes = 8 * kGiB;
  // 0 selects 20 GiB or, for `eviction`, each node's share of a quarter of the floor.
  std::uint64_t node_memory_bytes = 0;
  std::uint64_t node_disk_bytes = 64 * kGiB;
  std::uint64_t slow_node_bytes_per_second = 125'000'000;  // A tenth of 10 Gbit/s.
  Duration preload_timeout = 5min;                         // Of each Action::kWaitForPreload.
  // Appended to each `bootcache agent`, `bootcache node` and `bootcache desktop create` command.
  std::vector<std::string> agent_arguments;
  std::vector<std::string> node_arguments;
  std::vector<std::string> desktop_arguments;
};

// The tuning of the systems in bench/peers.
struct PeerOptions {
  // A miss reads a whole cluster, so a larger one acts as readahead.
  std::uint64_t cache_cluster_bytes = 256 * kKiB;
  // The caches are never flushed, and QEMU reads a disk's page cache faster than tmpfs.
  std::string cache_directory = "/var/tmp";
  std::string aio = "io_uring";
};

struct StormOptions {
  WorkloadOptions workload;
  std::string traces_directory;
  std::string system = "bootcache";
  std::string frontend = "nbd";
  std::string cache_state = "cold";
  Duration publish_lead_time = 1min;  // just-published: from the publish to the storm.
  Duration idle_time{};               // prepared: from the last wait for preloading to the storm.
  std::string maintenance;            // Empty, or the command that starts with the storm.
  bool runs_control = false;
  ReplayOptions replay;
  BootcacheOptions bootcache;
  PeerOptions peers;
  double background_fraction = kBackgroundCapacityFraction;
  // The storm creates, and later removes, a directory in this one for overlays, caches and logs.
  std::string parent_directory = "/var/tmp";
  bool keeps_logs = false;  // They are always kept after a failure.
};

}  // namespace bootcache::bench
