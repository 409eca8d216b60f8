#pragma once

#include <string>
#include <vector>

#include "bench/replay/replay.h"

namespace bootcache::bench {

inline constexpr auto kCacheStateNames =
    std::to_array<std::string_view>({"cold", "profiled", "warm", "image-warm"});

inline constexpr auto kFrontendNames = std::to_array<std::string_view>({"nbd", "vhost-user"});

struct BootcacheOptions {
  std::string program;                     // Empty selects the `bootcache` beside this program.
  std::uint32_t dedicated_node_count = 0;  // 0 runs one node on each host.
  std::uint64_t agent_memory_bytes = 8 * kGiB;
  // 0 selects 20 GiB or, for `eviction`, each node's share of a quarter of the floor.
  std::uint64_t node_memory_bytes = 0;
  std::uint64_t node_disk_bytes = 64 * kGiB;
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
  ReplayOptions replay;
  BootcacheOptions bootcache;
  PeerOptions peers;
  double background_fraction = kBackgroundCapacityFraction;
  // The storm creates, and later removes, a directory in this one for overlays, caches and logs.
  std::string parent_directory = "/var/tmp";
  bool keeps_logs = false;  // They are always kept after a failure.
};

}  // namespace bootcache::bench
