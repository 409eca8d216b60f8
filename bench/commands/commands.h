#pragma once

#include <sys/types.h>

#include <optional>

#include "bench/array/array_model.h"
#include "bench/results/text_report.h"
#include "bench/storm/product_commands.h"
#include "bench/storm/storm_options.h"

// The subcommands of bootcache-bench. command_line.cc fills their options.

namespace bootcache::bench {

struct OutputOptions {
  bool prints_json = false;
  bool prints_tables = false;  // Before the text report.
  // An empty path is not written.
  std::string results_path;
  std::string html_path;
  std::string table_path;
  std::string plot_directory;
};

// Prints and saves `report`. Returns an error if it shows any wrong byte or failed I/O.
Status write_report(const StormReport& report, const OutputOptions& output);

struct ArrayCommand {
  WorkloadOptions workload;
  std::string traces_directory;
  ArrayOptions array;
  std::string listen_address = "127.0.0.1:10809";
  std::uint32_t process_count = 1;
  bool is_repository_server = false;
  bool exempts_late_patches = false;
  bool serves_maintenance_image = false;
  std::size_t thread_count = std::clamp<std::size_t>(get_core_count() / 2, 1, 4);
  std::string results_path;
};
Status run_array_command(const ArrayCommand& command);

struct PrepareCommand {
  WorkloadOptions workload;
  std::string traces_directory;
  RepositoryCommands repository;
  std::vector<std::string> array_addresses;
  bool stores_profiles = false;
  std::string late_patches = "include";
};
Status run_prepare_command(const PrepareCommand& command);

// A daemon that `replay` measures but did not start.
struct ObservedDaemon {
  pid_t pid = 0;
  std::string metrics_address;
};

struct ReplayCommand {
  WorkloadOptions workload;
  std::string traces_directory;
  ReplayOptions replay;
  std::uint32_t host_index = 0;
  bool replays_pilot_boots = false;
  bool only_creates_desktops = false;
  std::uint32_t pilot_host_count = 0;  // 0 gives all pilot boots to host_index.
  std::optional<std::int64_t> start_unix_time_s;
  std::string cache_state = "cold";
  // The agent creates the disks, or they are files in local_directory, or disk_addresses lists
  // them.
  AgentCommands agent;
  std::string frontend = "nbd";
  std::string local_directory;
  std::string local_image_directory;  // Empty selects local_directory.
  std::vector<std::string> disk_addresses;
  std::map<std::string, ObservedDaemon> daemons_by_role;
  OutputOptions output;
};
Status run_replay_command(const ReplayCommand& command);

struct BackgroundCommand {
  std::vector<std::string> array_addresses;
  double reads_per_second = kBackgroundCapacityFraction * WorkloadOptions().array_reads_per_second;
  std::optional<std::int64_t> start_unix_time_s;
  double duration_s = 0;
  std::string results_path;
};
Status run_background_command(const BackgroundCommand& command);

struct StormCommand {
  StormOptions storm;
  OutputOptions output;
};
Status run_storm_command(const StormCommand& command);

struct SweepCommand {
  StormOptions storm;
  std::vector<std::string> systems = {"bootcache", "tiered"};
  std::vector<std::string> frontends = {"nbd"};
  std::vector<std::string> programs;  // The builds of bootcache, each as [NAME=]PROGRAM.
  std::uint32_t run_count = 3;
  std::string output_directory;  // Not written if empty.
};
Status run_sweep_command(const SweepCommand& command);

struct MergeCommand {
  std::vector<std::string> input_paths;
  std::vector<std::string> control_paths;
  std::vector<std::string> limit_paths;
  std::string traces_directory;
  std::vector<std::pair<std::string, double>> actions;  // The name and time of each.
  OutputOptions output = {.prints_tables = true};
};
Status run_merge_command(const MergeCommand& command);

struct CompareCommand {
  std::vector<std::string> input_paths;
  std::string traces_directory;
};
Status run_compare_command(const CompareCommand& command);

struct TraceImportCommand {
  std::string input_path;
  std::string device;
  std::string output_path;  // Empty selects stdout.
};
Status run_trace_import_command(const TraceImportCommand& command);

struct TraceSummaryCommand {
  std::vector<std::string> input_paths;
  bool prints_json = false;
};
Status run_trace_summary_command(const TraceSummaryCommand& command);

}  // namespace bootcache::bench
