#pragma once

#include <span>
#include <string>
#include <vector>

#include "bench/results/results.h"
#include "bench/workload/workload.h"
#include "common/os/socket.h"

// The benchmark's only access to the product: its public command line.

namespace bootcache::bench {

// Returns `program`, or the `bootcache` beside this program if it is empty.
std::string resolve_bootcache_program(const std::string& program);

// The array's rating while images are published before a storm. The array does not throttle those
// reads, and with this rating neither does `image publish`.
inline constexpr double kExemptReadsPerSecond = 1e7;

// Commands that work on a repository.
struct RepositoryCommands {
  // Runs `bootcache ARGUMENTS --repository ... --key-file ...`.
  Status run_subcommand(std::vector<std::string> arguments) const;

  // Creates the repository, or changes its rating.
  Status initialize_cluster(double array_reads_per_second) const;
  // Publishes a version that the array at `array_address` exports, without copying it.
  Status publish_version(const WorkloadImage& image, std::size_t version_index,
                         const NetworkAddress& array_address) const;
  // Stores the profile of the image's pilot boot.
  Status store_profile(const WorkloadImage& image) const;
  // Polls `image warm --check` until it succeeds. Returns kTimeout, with its last error, otherwise.
  Status wait_for_preload(Duration timeout) const;

  std::string program;
  std::string repository;
  std::string key_file;
};

// Commands that work on one agent. `desktops` all belong to its host.
struct AgentCommands {
  // Returns the disk addresses in the order of `desktops`.
  Result<std::vector<std::string>> create_desktops(const Workload& workload,
                                                   std::span<const DesktopPlan> desktops) const;
  // Returns the path of the overlay's base.
  Result<std::string> clone_image(const WorkloadImage& image,
                                  const std::string& overlay_path) const;
  Status reset_desktop(const DesktopPlan& desktop) const;
  Status delete_desktops(std::span<const DesktopPlan> desktops) const;
  // Adds the bytes and wait time per source of the desktops' boot records to `sources`.
  Status add_source_usage(std::span<const DesktopPlan> desktops,
                          std::map<std::string, SourceUsage>& sources) const;

  std::string program;
  std::string run_directory;
  std::vector<std::string> create_arguments;
};

std::vector<DesktopPlan> select_host_desktops(std::span<const DesktopPlan> desktops,
                                              std::uint32_t host_index);

}  // namespace bootcache::bench
