#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/units.h"

namespace bootcache::bench {

// Everything that determines a workload. Equal options give equal workloads on every machine.
// The defaults describe the full site.
struct WorkloadOptions {
  std::string name = "campus";
  std::uint64_t seed = 1;
  // Each morning has the same images and popularity, but new desktops, start times and tail reads.
  std::uint32_t morning = 1;

  std::uint32_t host_count = 150;
  std::uint32_t satellite_host_count = 0;  // The last hosts, which form a second site.
  std::uint32_t desktop_count = 6000;
  double window_s = 240;
  double cutoff_s = 0;  // Unless it is 0, the desktops that power on later are left out.
  double think_time_s = 10;
  double array_reads_per_second = 15000;

  std::uint32_t image_count = 3;
  // Successive versions of each image, all published before the storm. A desktop boots a uniformly
  // drawn one. Each version rewrites and relocates patched_fraction of its predecessor.
  std::uint32_t version_count = 1;
  double patched_fraction = 0.05;
  std::uint64_t image_bytes = 40 * kGiB;
  std::uint64_t boot_bytes = 500 * kMiB;
  // The share of boot_bytes that is drawn per desktop, from each image's application region.
  double tail_fraction = 0.1;
  std::uint64_t application_bytes = 8 * kGiB;
  double zipf_exponent = 0.9;
  bool is_incompressible = false;  // Of the images' blocks.

  // After its boot, each desktop scans so many bytes of the image, and then writes so many.
  std::uint64_t desktop_scan_bytes = 0;
  std::uint64_t desktop_update_bytes = 0;
  std::uint64_t bulk_bytes_per_second = 64 * kMiB;  // Of both, on zero-latency storage.

  double herd_fraction = 1.0 / 3;         // herd: the share of desktops that start within 200 ms.
  std::uint32_t hot_block_count = 3000;   // hot: over all images.
  std::uint64_t scan_bytes = 512 * kMiB;  // eviction: read by one scan on each host.
  std::string fault = "kill-node";        // loss: the name of an Action.
  std::vector<std::string> trace_files;   // recorded: boots that replace the bundled ones.

  bool operator==(const WorkloadOptions&) const = default;
};

// Returns the sizes that --scale names.
inline std::map<std::string, WorkloadOptions> get_scale_presets() {
  const WorkloadOptions tenth = {.host_count = 15,
                                 .desktop_count = 600,
                                 .array_reads_per_second = 4500,
                                 .image_bytes = 4 * kGiB,
                                 .application_bytes = 8 * kGiB / 10};
  const WorkloadOptions small = {.host_count = 3,
                                 .desktop_count = 18,
                                 .window_s = 4,
                                 .think_time_s = 1,
                                 .array_reads_per_second = 4500,
                                 .image_bytes = 256 * kMiB,
                                 .boot_bytes = 16 * kMiB,
                                 .application_bytes = 32 * kMiB,
                                 .hot_block_count = 150,
                                 .scan_bytes = 32 * kMiB};
  return {{"full", {}}, {"tenth", tenth}, {"small", small}};
}

inline constexpr std::uint64_t kDenseImageBytesPerBootByte = 4;

// Sets the name in `options`, which is a scale preset, and the sizes in which that workload
// differs.
inline void select_workload(WorkloadOptions& options, const std::string& name) {
  options.name = name;
  if (name != "dense") return;
  options.host_count = std::max(options.desktop_count / 150, 1U);
  options.think_time_s *= 2;
  options.boot_bytes = options.boot_bytes * 2560 / 500;
  options.image_bytes =
      std::max(options.image_bytes, kDenseImageBytesPerBootByte * options.boot_bytes);
  options.version_count = 2;
  options.patched_fraction = 0.3;
}

inline bool is_satellite_host(const WorkloadOptions& options, std::uint32_t host_index) {
  return host_index + options.satellite_host_count >= options.host_count;
}

inline bool resets_desktops_after_boot(const WorkloadOptions& options) {
  return options.name == "dense";
}

}  // namespace bootcache::bench
