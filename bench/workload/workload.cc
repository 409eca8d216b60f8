#include "bench/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/workload/dense_images.h"
#include "bench/workload/patched_versions.h"
#include "bench/workload/random.h"
#include "bench/workload/recorded_images.h"
#include "bench/workload/synthetic_images.h"
#include "bench/workload/trace_files.h"

namespace bootcache::bench {
namespace {

constexpr double kHerdWindowSeconds = 0.2;
// With 2,000 desktops on 150 hosts, the busiest host has 46 and the median 12.
constexpr double kHerdSkew = 0.233;
// In `eviction`, each burst and each scan lasts this share of the window.
constexpr double kBurstFraction = 0.3;
constexpr std::uint32_t kScanRequestBytes = 256 * kKiB;
constexpr std::uint64_t kUpdateBytesPerFlush = 16 * kMiB;

Result<std::size_t> find_name(std::string_view description, std::string_view name,
                              std::span<const std::string_view> names) {
  const auto match = std::ranges::find(names, name);
  if (match != names.end()) return match - names.begin();
  return make_error(ErrorCode::kInvalidArgument, "unknown {} '{}': expected one of {}", description,
                    name, fmt::join(names, ", "));
}

// Returns the host of each desktop of the herd. The hosts' shares are the quantiles of a
// log-logistic distribution, in a seeded order.
std::vector<std::uint32_t> assign_herd_hosts(const WorkloadOptions& options) {
  std::vector<std::uint32_t> hosts(options.host_count);
  std::iota(hosts.begin(), hosts.end(), 0);
  std::ranges::sort(hosts, {},
                    [&](std::uint32_t host) { return derive_seed({options.seed, host}); });
  std::vector<double> cumulative_weights;
  double total_weight = 0;
  for (std::size_t rank = 0; rank < hosts.size(); ++rank) {
    const double quantile = (rank + 0.5) / hosts.size();
    total_weight += std::pow(quantile / (1 - quantile), kHerdSkew);
    cumulative_weights.push_back(total_weight);
  }
  const double desktop_count = std::round(options.herd_fraction * options.desktop_count);
  std::vector<std::uint32_t> desktop_hosts;
  for (std::size_t rank = 0; rank < hosts.size(); ++rank) {
    desktop_hosts.resize(std::lround(desktop_count * cumulative_weights[rank] / total_weight),
                         hosts[rank]);
  }
  return desktop_hosts;
}

// `position` in [0, 1) is the desktop's random position in its power-on interval. The result's
// image_index counts image names, not live versions.
DesktopPlan plan_desktop(const Workload& workload, std::uint32_t index, double position,
                         std::span<const std::uint32_t> herd_hosts) {
  const WorkloadOptions& options = workload.options;
  const auto image_count =
      static_cast<std::uint32_t>(workload.images.size()) / options.version_count;
  const std::uint32_t host_index = index % options.host_count;
  const std::uint32_t image_selector = index / options.host_count + host_index;
  DesktopPlan desktop = {.id = fmt::format("m{}-d{:05}", options.morning, index),
                         .host_index = host_index,
                         .image_index = image_selector % image_count,
                         .start_s = position * options.window_s,
                         .think_time_s = options.think_time_s,
                         .is_scan = index >= options.desktop_count};
  const double burst_s = kBurstFraction * options.window_s;
  const bool is_herd = options.name == "herd" || options.name == "write-heavy";
  if (desktop.is_scan) {
    desktop.start_s = position * (options.window_s - burst_s);
    desktop.think_time_s = burst_s;
  } else if (options.name == "eviction") {
    const bool is_first_burst = index < options.desktop_count / 2;
    desktop.start_s = position * burst_s + (is_first_burst ? 0 : options.window_s - burst_s);
  } else if (is_herd && index < herd_hosts.size()) {
    desktop.host_index = herd_hosts[index];
    desktop.image_index = 0;
    desktop.start_s = position * kHerdWindowSeconds;
  } else if (is_herd) {
    desktop.image_index = image_count == 1 ? 0 : 1 + image_selector % (image_count - 1);
    desktop.start_s = std::lerp(options.window_s / 8, options.window_s, position);
  }
  return desktop;
}

std::vector<DesktopPlan> plan_desktops(const Workload& workload) {
  const WorkloadOptions& options = workload.options;
  const std::uint32_t scan_count = options.name == "eviction" ? options.host_count : 0;
  WorkloadRandom random(derive_seed({options.seed, options.morning}));
  std::vector<std::uint64_t> boot_counts(workload.images.size());
  const std::vector<std::uint32_t> herd_hosts = assign_herd_hosts(options);
  std::vector<DesktopPlan> desktops;
  for (std::uint32_t index = 0; index < options.desktop_count + scan_count; ++index) {
    DesktopPlan& desktop =
        desktops.emplace_back(plan_desktop(workload, index, random.draw_fraction(), herd_hosts));
    desktop.boot_number = ++boot_counts[desktop.image_index];
    const std::uint32_t version_index =
        workload.images.back().is_late_patch
            ? options.version_count - 1
            : compute_checksum(to_bytes(desktop.id)) % options.version_count;
    desktop.image_index = desktop.image_index * options.version_count + version_index;
  }
  if (options.cutoff_s > 0)
    std::erase_if(desktops,
                  [&](const DesktopPlan& plan) { return plan.start_s > options.cutoff_s; });
  return desktops;
}

// Times are shares of the window: 60, 120 and 180 s of the site's 240 s.
Result<std::vector<ScheduledAction>> plan_actions(const WorkloadOptions& options) {
  const auto fault = static_cast<Action>(TRY(find_name("fault", options.fault, kFaultNames)));
  std::vector<ScheduledAction> actions;
  if (options.name == "patch") {
    actions = {{Action::kPublishPatch, 0.25 * options.window_s},
               {Action::kRollBackPatch, 0.75 * options.window_s}};
  } else if (options.name == "loss") {
    // A slow node matters most to the first boots, which read from every node.
    actions = {{fault, fault == Action::kSlowNode ? 0 : 0.5 * options.window_s}};
    if (fault == Action::kPauseNode)
      actions.push_back({Action::kResumeNode, 0.75 * options.window_s});
  }
  return actions;
}

// The request starts after the previous one has completed.
void append_serial_request(Trace& trace, Operation operation, std::uint64_t offset = 0) {
  trace.push_back({.issue_us = std::ssize(trace),
                   .complete_us = std::ssize(trace),
                   .offset = offset,
                   .length = operation == Operation::kFlush ? 0 : kScanRequestBytes,
                   .operation = operation});
}

Trace make_scan_trace(const WorkloadOptions& options, const DesktopPlan& desktop) {
  const std::uint64_t slot_count = options.image_bytes / kScanRequestBytes;
  const std::uint64_t first_slot =
      derive_seed({options.seed, options.morning, desktop.host_index}) % slot_count;
  Trace trace;
  while (trace.size() * kScanRequestBytes < options.scan_bytes) {
    append_serial_request(trace, Operation::kRead,
                          (first_slot + trace.size()) % slot_count * kScanRequestBytes);
  }
  return trace;
}

Result<std::vector<WorkloadImage>> build_first_versions(const WorkloadOptions& options,
                                                        const std::string& traces_directory) {
  if (options.name == "dense") return build_dense_images(options);
  const std::string directory =
      traces_directory.empty() ? TRY(find_traces_directory()) : traces_directory;
  return options.name == "recorded" ? load_recorded_images(options, directory)
                                    : build_synthetic_images(options, directory);
}

}  // namespace

Result<Workload> build_workload(const WorkloadOptions& options,
                                const std::string& traces_directory) {
  TRY(find_name("workload", options.name, kWorkloadNames));
  if (options.name != "recorded" && !options.trace_files.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--trace requires --workload recorded, not '{}'",
                      options.name);
  }
  if (options.satellite_host_count >= options.host_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--satellite-hosts is {}; expected less than --hosts, {}",
                      options.satellite_host_count, options.host_count);
  }
  Workload workload = {.options = options};
  workload.actions = TRY(plan_actions(options));
  const std::vector<WorkloadImage> first_versions =
      TRY(build_first_versions(options, traces_directory));
  workload.images = derive_live_versions(first_versions, options);
  for (WorkloadImage& image : workload.images)
    image.is_late_patch = options.name == "dense" && image.is_current && image.version_number > 1;
  if (options.name == "patch")
    add_storm_patch(workload.images[options.version_count - 1], options.seed);
  if (options.is_incompressible) {
    for (WorkloadImage& image : workload.images) {
      for (ImageLayout& layout : image.versions)
        std::ranges::transform(layout, layout.begin(), make_incompressible);
    }
  }
  workload.desktops = plan_desktops(workload);
  return workload;
}

Workload make_pilot_workload(const Workload& workload, std::uint32_t first_host_index,
                             std::uint32_t host_count) {
  Workload pilot = {.options = workload.options, .images = workload.images};
  pilot.options.desktop_scan_bytes = pilot.options.desktop_update_bytes = 0;
  for (std::uint32_t index = 0; index < pilot.images.size(); ++index) {
    if (pilot.images[index].is_late_patch) continue;
    pilot.desktops.push_back({.id = fmt::format("pilot-{}", index),
                              .host_index = first_host_index + index % host_count,
                              .image_index = index,
                              .think_time_s = workload.options.think_time_s});
  }
  return pilot;
}

WorkloadImage make_maintenance_image(const WorkloadOptions& options) {
  WorkloadImage image = {.name = std::string(kMaintenanceImageName)};
  for (const std::uint64_t version_index : {0, 1}) {
    image.versions.push_back(
        generate_layout(derive_seed({~options.seed, version_index}), options.image_bytes));
  }
  return image;
}

std::shared_ptr<const Trace> make_desktop_trace(const Workload& workload,
                                                const DesktopPlan& desktop) {
  if (desktop.is_scan) return std::make_shared<Trace>(make_scan_trace(workload.options, desktop));
  return workload.images[desktop.image_index].make_boot_trace(desktop.boot_number);
}

// All desktops of a version scan the same files, from its start, and skip its zero blocks. An
// update goes to the end of the disk. Both are limited to what the image has.
Trace make_bulk_trace(const Workload& workload, const DesktopPlan& desktop) {
  const ImageLayout& layout = workload.images[desktop.image_index].versions.front();
  const std::uint64_t end = layout.size() * kBlockSize / kScanRequestBytes * kScanRequestBytes;
  Trace trace;
  if (desktop.is_scan) return trace;
  for (std::uint64_t offset = 0;
       offset < end && trace.size() * kScanRequestBytes < workload.options.desktop_scan_bytes;
       offset += kScanRequestBytes) {
    if (layout[offset / kBlockSize] != kZeroContent)
      append_serial_request(trace, Operation::kRead, offset);
  }
  const std::uint64_t update_bytes = std::min(workload.options.desktop_update_bytes, end);
  for (std::uint64_t offset = (end - update_bytes) / kScanRequestBytes * kScanRequestBytes;
       offset < end; offset += kScanRequestBytes) {
    append_serial_request(trace, Operation::kWrite, offset);
    if ((end - offset - kScanRequestBytes) % kUpdateBytesPerFlush == 0)
      append_serial_request(trace, Operation::kFlush);
  }
  return trace;
}

const WorkloadImage& get_patched_image(const Workload& workload) {
  return workload.images[workload.options.version_count - 1];
}

std::string get_image_reference(const WorkloadImage& image) {
  return image.is_current ? image.name : fmt::format("{}@{}", image.name, image.version_number);
}

std::string get_export_name(const WorkloadImage& image, std::size_t version_index) {
  return fmt::format("{}.v{}", image.name, image.version_number + version_index);
}

}  // namespace bootcache::bench
