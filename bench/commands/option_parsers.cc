#include "bench/commands/option_parsers.h"

namespace bootcache::bench {
namespace {

constexpr const char* kDefaultScale = "tenth";
constexpr std::uint64_t kMaxSizeBytes = 4 * kTiB;

}  // namespace

CLI::Validator require_one_of(std::span<const std::string_view> names) {
  return CLI::IsMember(std::vector<std::string>(names.begin(), names.end()));
}

void add_size_option(CLI::App& app, const std::string& name, std::uint64_t& size_bytes,
                     std::uint64_t min_bytes, const std::string& help) {
  const auto store_size = [name, &size_bytes, min_bytes](const std::string& text) {
    size_bytes = require_parsed(name, parse_size(text));
    if (size_bytes >= min_bytes && size_bytes <= kMaxSizeBytes) return;
    throw CLI::ValidationError(
        name, fmt::format("{} is not between {} and {}", text, format_size(min_bytes),
                          format_size(kMaxSizeBytes)));
  };
  app.add_option_function<std::string>(name, store_size, help)->type_name("SIZE");
}

void add_traces_directory_option(CLI::App& app, std::string& directory) {
  app.add_option("--traces-directory", directory, "The recorded boots (default: the bundled ones)");
}

void add_workload_options(CLI::App& command, WorkloadOptions& options,
                          std::string& traces_directory) {
  CLI::App& app =
      *command.add_option_group("Workload", "--scale sets the sizes that are not given");
  options = get_scale_presets().at(kDefaultScale);
  // CLI11 stores options in the order of their definition, so the others override this one.
  app.add_option_function<std::string>(
         "--scale", [&options](const std::string& name) { options = get_scale_presets().at(name); },
         "full: 150 hosts; tenth (default): 15 hosts; small: a few seconds on 2 cores")
      ->check(CLI::IsMember(get_scale_presets()));
  app.add_option_function<std::string>(
         "--workload", [&options](const std::string& name) { select_workload(options, name); },
         "Default: campus")
      ->check(require_one_of(kWorkloadNames));
  app.add_option("--fault", options.fault, "loss: the fault (default: kill-node)")
      ->check(require_one_of(kFaultNames));
  app.add_option("--seed", options.seed, "Seed of the images and of every random draw");
  add_number_option(app, "--morning", options.morning, {1, 1'000'000},
                    "Another morning has the same images, but new desktops and tail reads");
  add_number_option(app, "--hosts", options.host_count, {1, 10'000}, "Hypervisor hosts");
  add_number_option(app, "--satellite-hosts", options.satellite_host_count, {0, 10'000},
                    "So many hosts, the last ones, form a second site (default: 0)");
  add_number_option(app, "--desktops", options.desktop_count, {1, 1'000'000},
                    "Desktops on all hosts together");
  add_duration_option(app, "--window", options.window_s, "The desktops power on within this time");
  add_duration_option(app, "--first", options.cutoff_s,
                      "Boot only the desktops of this first part of the window");
  add_duration_option(app, "--think-time", options.think_time_s,
                      "Boot time on zero-latency storage");
  add_number_option(app, "--array-reads-per-second", options.array_reads_per_second, {1, 1e7},
                    "The array's capacity in 64 KiB reads");
  add_number_option(app, "--images", options.image_count, {1, 100}, "Golden images");
  add_number_option(app, "--versions", options.version_count, {1, 100},
                    "Live versions of each image (default: 1; dense: 2)");
  add_number_option(
      app, "--patched-fraction", options.patched_fraction, {0, 1},
      "The share of an image that each live version changes (default: 0.05; dense: 0.3)");
  add_size_option(app, "--image-size", options.image_bytes, 2 * kMiB, "Size of each image");
  add_size_option(app, "--boot-size", options.boot_bytes, kSectorSize, "Bytes that a boot reads");
  add_number_option(app, "--tail-fraction", options.tail_fraction, {0, 0.99},
                    "The share of a boot that is drawn per desktop");
  add_size_option(app, "--application-size", options.application_bytes, kMiB,
                  "Size of the region of each image from which the tail is drawn");
  add_number_option(app, "--zipf-exponent", options.zipf_exponent, {0, 1.5},
                    "Skew of the tail and of the hot blocks");
  app.add_flag("--incompressible", options.is_incompressible,
               "No image block compresses (default: they compress like a Linux boot's)");
  add_size_option(app, "--desktop-scan-size", options.desktop_scan_bytes, 0,
                  "Bytes of the image that each desktop scans after its boot (default: 0)");
  add_size_option(app, "--desktop-update-size", options.desktop_update_bytes, 0,
                  "Bytes that each desktop writes after its boot and scan (default: 0)");
  add_size_option(app, "--bulk-rate", options.bulk_bytes_per_second, kMiB,
                  "Bytes per second of both on zero-latency storage (default: 64MiB)");
  add_number_option(app, "--herd-fraction", options.herd_fraction, {0, 1},
                    "herd: the share of desktops that start within 200 ms");
  add_number_option(app, "--hot-blocks", options.hot_block_count, {1, 10'000'000},
                    "hot: the blocks that draw 80% of reads");
  add_size_option(app, "--scan-size", options.scan_bytes, kMiB,
                  "eviction: bytes that each host's scan reads");
  app.add_option("--trace", options.trace_files,
                 "recorded: your own boots instead of the bundled ones");
  add_traces_directory_option(app, traces_directory);
}

}  // namespace bootcache::bench
