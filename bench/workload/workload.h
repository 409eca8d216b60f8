#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "bench/workload/action.h"
#include "bench/workload/image_layout.h"
#include "bench/workload/workload_options.h"
#include "image/trace.h"

namespace bootcache::bench {

inline constexpr auto kWorkloadNames =
    std::to_array<std::string_view>({"campus", "long-tail", "herd", "write-heavy", "hot", "loss",
                                     "eviction", "patch", "recorded", "dense"});

inline constexpr std::string_view kMaintenanceImageName = "maintenance";

// One live version of an image.
struct WorkloadImage {
  std::string name;
  std::uint32_t version_number = 1;
  bool is_current = true;  // Otherwise its desktops are pinned to version_number.
  // In `dense`: all desktops boot this version, which is published after the caches were prepared.
  bool is_late_patch = false;
  // Its layout, followed by those of successors that are published later. All have the same size.
  std::vector<ImageLayout> versions;
  // Returns the requests of one boot. Boot 0 is the pilot boot, from which a profile is stored.
  std::function<std::shared_ptr<const Trace>(std::uint64_t boot_number)> make_boot_trace;
};

struct DesktopPlan {
  std::string id;
  std::uint32_t host_index = 0;
  std::uint32_t image_index = 0;
  std::uint64_t boot_number = 0;  // From 1, per image name.
  double start_s = 0;             // The power-on time, from the start of the storm.
  double think_time_s = 0;
  bool is_scan = false;  // An antivirus scan, whose duration is not a boot time.
};

struct ScheduledAction {
  Action action;
  double start_s = 0;
};

struct Workload {
  WorkloadOptions options;
  std::vector<WorkloadImage> images;  // options.version_count consecutive entries per name.
  std::vector<DesktopPlan> desktops;
  std::vector<ScheduledAction> actions;  // Sorted by start_s.
};

// Builds the workload from the recordings in `traces_directory`, or from the bundled ones if that
// is empty. Returns kInvalidArgument if the sizes contradict each other.
Result<Workload> build_workload(const WorkloadOptions& options,
                                const std::string& traces_directory = "");

// Returns `workload` with no action, and with only the pilot boot of each version that is no late
// patch. The boots go to `host_count` hosts from `first_host_index` on, in turn.
Workload make_pilot_workload(const Workload& workload, std::uint32_t first_host_index = 0,
                             std::uint32_t host_count = 1);

// Returns an image that no desktop boots. Its first version is for `image verify` during a storm,
// and its second for `image publish`.
WorkloadImage make_maintenance_image(const WorkloadOptions& options);

std::shared_ptr<const Trace> make_desktop_trace(const Workload& workload,
                                                const DesktopPlan& desktop);

// Returns the scan and the update that follow the desktop's boot. It is empty without them.
Trace make_bulk_trace(const Workload& workload, const DesktopPlan& desktop);

// Returns the entry that the `patch` workload replaces: the first image's current version.
const WorkloadImage& get_patched_image(const Workload& workload);

// Returns NAME or NAME@VERSION, as `bootcache` commands take it.
std::string get_image_reference(const WorkloadImage& image);

// Returns the name under which the array exports a version.
std::string get_export_name(const WorkloadImage& image, std::size_t version_index = 0);

}  // namespace bootcache::bench
