#include "bench/commands/command_line.h"

#include <CLI/CLI.hpp>

#include "bench/commands/commands.h"
#include "bench/commands/manual_page.h"
#include "bench/commands/option_parsers.h"
#include "bench/io/interrupt.h"
#include "bench/storm/system_under_test.h"
#include "common/os/path.h"

namespace bootcache::bench {
namespace {

void add_program_option(CLI::App& app, std::string& program) {
  app.add_option("--bootcache", program, "The bootcache program (default: beside this one)");
}

void add_forwarded_option(CLI::App& app, const std::string& name,
                          std::vector<std::string>& arguments, std::string_view subcommand) {
  app.add_option(
         name, arguments,
         fmt::format("One more argument for `bootcache {}`, as in {}=--name=value; repeatable",
                     subcommand, name))
      ->allow_extra_args(false);
}

void add_replay_options(CLI::App& command, ReplayOptions& options) {
  CLI::App& app = *command.add_option_group("Replay");
  add_number_option(app, "--threads", options.thread_count, {0, 256},
                    "Default: 0, one per desktop as in QEMU");
  app.add_flag("--busy-poll", options.uses_busy_polling,
               "Spin instead of sleeping; each thread occupies a core");
  add_duration_option(app, "--timeout", options.timeout,
                      "Abandon desktops this long after the last power-on (default: 10m)");
  add_duration_option(app, "--reconnect-timeout", options.desktop.reconnect_timeout,
                      "As QEMU's reconnect-delay (default: 60s)");
  app.add_flag("--skip-writes", options.desktop.skips_writes, "Send no writes or flushes");
  app.add_flag_callback(
      "--no-read-back", [&options] { options.desktop.reads_back_writes = false; },
      "Do not read the written ranges after each boot");
}

// Refuses a mistyped output path before the storm, instead of after it.
std::string check_parent_directory(const std::string& path) {
  return CLI::ExistingDirectory(get_parent_directory(path));
}

void add_output_options(CLI::App& app, OutputOptions& options) {
  app.add_flag("--json", options.prints_json, "Print JSON instead of text");
  app.add_option("--output", options.results_path, "Also write the JSON results to this file")
      ->check(check_parent_directory);
  app.add_option("--report", options.html_path, "Also write an HTML page with plots to this file")
      ->check(check_parent_directory);
  app.add_option("--table", options.table_path,
                 "Also write the Markdown tables of where the time goes to this file")
      ->check(check_parent_directory);
  app.add_option("--plot-directory", options.plot_directory,
                 "Also write each plot as an SVG file here");
}

void add_start_time_option(CLI::App& app, std::optional<std::int64_t>& unix_time_s) {
  app.add_option("--start-at", unix_time_s,
                 "Start of the storm in seconds since 1970, as from `date +%s` (default: now)");
}

void add_peer_options(CLI::App& command, PeerOptions& options) {
  CLI::App& app = *command.add_option_group("direct, per-host and tiered");
  add_size_option(app, "--peer-cluster-size", options.cache_cluster_bytes, 4 * kKiB,
                  "The qcow2 cluster size of the caches, which one miss reads (default: 256KiB)");
  app.add_option("--peer-cache-directory", options.cache_directory,
                 "Where the caches are kept (default: /var/tmp)");
  app.add_option("--peer-aio", options.aio, "QEMU's file I/O back end (default: io_uring)")
      ->check(CLI::IsMember({"io_uring", "threads"}));
}

void add_storm_options(CLI::App& app, StormOptions& options) {
  app.add_option("--cache-state", options.cache_state, "Default: cold")
      ->check(require_one_of(kCacheStateNames));
  add_duration_option(app, "--idle-time", options.idle_time,
                      "prepared: time for the agents to fill their spare disk space (default: 0)");
  add_duration_option(
      app, "--publish-lead-time", options.publish_lead_time,
      "just-published, and a prepared `dense`: from the publish to the storm (default: 1m)");
  app.add_flag("--control", options.runs_control,
               "Afterwards, boot the same desktops again on the running daemons");
  app.add_option("--maintenance", options.maintenance,
                 "Publish or verify another image on the throttled array from 0 s on")
      ->check(require_one_of(kMaintenanceNames));
  add_number_option(app, "--background-fraction", options.background_fraction, {0, 1},
                    "The background client's share of the array (default: 0.05)");
  app.add_option("--directory", options.parent_directory,
                 "Where overlays, caches and logs are kept during the storm (default: /var/tmp)");
  app.add_flag("--keep-logs", options.keeps_logs,
               "Keep the daemons' logs after a successful storm too");
  add_workload_options(app, options.workload, options.traces_directory);
  add_replay_options(app, options.replay);
  CLI::App& group = *app.add_option_group("bootcache");
  BootcacheOptions& product = options.bootcache;
  add_number_option(group, "--dedicated-nodes", product.dedicated_node_count, {0, 10'000},
                    "Run this many nodes instead of one per host");
  add_size_option(group, "--agent-memory", product.agent_memory_bytes, 8 * kMiB, "Default: 8GiB");
  add_size_option(group, "--node-memory", product.node_memory_bytes, 8 * kMiB,
                  "Default: 20GiB; for eviction, a quarter of the floor in total");
  add_size_option(group, "--node-disk", product.node_disk_bytes, 0,
                  "Default: 64GiB; 0 turns the disk tier off");
  add_size_option(group, "--slow-node-bandwidth", product.slow_node_bytes_per_second, kMiB,
                  "slow-node: bytes per second in each direction (default: 125MB)");
  add_duration_option(group, "--preload-timeout", product.preload_timeout,
                      "prepared: limit on each wait for `image warm --check` (default: 5m)");
  add_forwarded_option(group, "--agent-argument", product.agent_arguments, "agent");
  add_forwarded_option(group, "--node-argument", product.node_arguments, "node");
  add_forwarded_option(group, "--desktop-argument", product.desktop_arguments, "desktop create");
  add_peer_options(app, options.peers);
}

void add_options(CLI::App& app, StormCommand& command) {
  app.add_option("--system", command.storm.system, "Default: bootcache")
      ->check(CLI::IsMember(get_system_factories()));
  app.add_option("--frontend", command.storm.frontend, "The desktops' disk protocol (default: nbd)")
      ->check(require_one_of(kStormFrontendNames));
  add_program_option(app, command.storm.bootcache.program);
  add_output_options(app, command.output);
  add_storm_options(app, command.storm);
}

void add_options(CLI::App& app, SweepCommand& command) {
  app.add_option("--system", command.systems, "Default: bootcache,tiered")
      ->delimiter(',')
      ->check(CLI::IsMember(get_system_factories()));
  app.add_option("--frontend", command.frontends, "The desktops' disk protocols (default: nbd)")
      ->delimiter(',')
      ->check(require_one_of(kStormFrontendNames));
  app.add_option("--bootcache", command.programs,
                 "The builds to alternate, each as [NAME=]PROGRAM (default: beside this one)")
      ->delimiter(',');
  add_number_option(app, "--runs", command.run_count, {1, 100},
                    "Storms per system, build and front end (default: 3)");
  app.add_option("--output-directory", command.output_directory,
                 "Write each storm's results to SYSTEM-RUN.json here");
  add_storm_options(app, command.storm);
}

void add_options(CLI::App& app, ArrayCommand& command) {
  app.add_option("--listen", command.listen_address, "ADDRESS:PORT; port 0 selects a free one")
      ->capture_default_str();
  app.add_option("--repository", command.array.repository_directory,
                 "Also export each file of this directory");
  app.add_flag("--exempt-publisher", command.array.exempts_publisher,
               "Neither throttle nor count a first version until it has been read once in full");
  app.add_flag("--separate-probes", command.array.separates_probes,
               "Count no read of the first 4 KiB of a block as a read of that block");
  app.add_flag("--exempt-late-patches", command.exempts_late_patches,
               "dense: as --exempt-publisher, but only for the patched versions")
      ->excludes("--exempt-publisher");
  app.add_flag("--maintenance-image", command.serves_maintenance_image,
               "Also export maintenance.v1 and maintenance.v2, which no desktop boots");
  add_duration_option(app, "--latency", command.array.latency,
                      "Latency of a read on the idle array (default: 1ms)");
  add_number_option(app, "--processes", command.process_count, {1, 100},
                    "This is one of so many processes that share the capacity equally");
  app.add_flag("--repository-server", command.is_repository_server,
               "Other processes serve the images, so leave this one out of the array's utilization")
      ->needs("--repository")
      ->excludes("--processes");
  add_number_option(app, "--threads", command.thread_count, {1, 256},
                    "Default: half of the cores, at most 4");
  app.add_option("--output", command.results_path,
                 "Write the counts here on exit and on SIGUSR1, which also resets them");
  add_workload_options(app, command.workload, command.traces_directory);
}

void add_options(CLI::App& app, PrepareCommand& command) {
  app.add_option("--repository", command.repository.repository, "The repository directory")
      ->required();
  app.add_option("--key-file", command.repository.key_file, "The cluster key")->required();
  app.add_option("--array", command.array_addresses,
                 "Publish the images from these HOST:PORT addresses in turn");
  app.add_flag("--profiles", command.stores_profiles,
               "Store each image's pilot boot as its profile");
  app.add_option("--late-patches", command.late_patches,
                 "dense: whether to publish the patched versions (default: include)")
      ->check(CLI::IsMember({"include", "exclude", "only"}));
  add_program_option(app, command.repository.program);
  add_workload_options(app, command.workload, command.traces_directory);
}

void add_options(CLI::App& app, ReplayCommand& command) {
  app.add_option("--host-index", command.host_index, "Whose desktops to replay, from 0");
  app.add_flag("--pilot", command.replays_pilot_boots,
               "Boot each image once, instead of the host's desktops");
  app.add_option("--pilot-hosts", command.pilot_host_count,
                 "Share the pilot boots among so many hosts, the first ones")
      ->needs("--pilot");
  app.add_option("--run-directory", command.agent.run_directory,
                 "Create, and later delete, the desktops on this agent");
  app.add_flag("--create-only", command.only_creates_desktops,
               "Create the desktops for a later replay, and exit")
      ->needs("--run-directory");
  app.add_option("--disk", command.disk_addresses, "Or use these existing disks, one per desktop")
      ->excludes("--run-directory");
  app.add_option("--local-directory", command.local_directory,
                 "Or measure the limit: use image and overlay files in this directory")
      ->check(CLI::ExistingDirectory)
      ->excludes("--run-directory", "--disk");
  app.add_option("--local-image-directory", command.local_image_directory,
                 "Keep the image files here instead")
      ->check(CLI::ExistingDirectory)
      ->needs("--local-directory");
  app.add_option("--frontend", command.frontend, "The desktops' disk protocol (default: nbd)")
      ->check(require_one_of(kFrontendNames))
      ->needs("--run-directory");
  add_start_time_option(app, command.start_unix_time_s);
  app.add_option("--stop-at", command.replay.stop_unix_time_s,
                 "Abandon the desktops that still run at this time, in seconds since 1970");
  app.add_option("--cache-state", command.cache_state, "A label for the report (default: cold)");
  for (const std::string role : {"agent", "node"}) {
    ObservedDaemon& daemon = command.daemons_by_role[role];
    CLI::Option* pid = app.add_option("--" + role + "-pid", daemon.pid,
                                      "Report this process's CPU time and memory");
    app.add_option("--" + role + "-metrics", daemon.metrics_address,
                   "Report the counters at this ADDRESS:PORT")
        ->needs(pid);
  }
  add_program_option(app, command.agent.program);
  add_forwarded_option(app, "--desktop-argument", command.agent.create_arguments, "desktop create");
  add_output_options(app, command.output);
  add_workload_options(app, command.workload, command.traces_directory);
  add_replay_options(app, command.replay);
}

void add_options(CLI::App& app, BackgroundCommand& command) {
  app.add_option("--array", command.array_addresses, "HOST:PORT of each array process")->required();
  add_number_option(app, "--reads-per-second", command.reads_per_second, {0.1, 1e6},
                    "Over all array processes (default: 750)");
  add_start_time_option(app, command.start_unix_time_s);
  add_duration_option(app, "--duration", command.duration_s, "How long to read")->required();
  app.add_option("--output", command.results_path, "The results file, for `merge`")->required();
}

void add_options(CLI::App& app, MergeCommand& command) {
  app.add_option("FILE", command.input_paths, "Results of `replay`, `array` and `background`")
      ->required();
  app.add_option("--control", command.control_paths,
                 "Results of a second `replay` of the same desktops on the running daemons");
  app.add_option("--limit", command.limit_paths,
                 "Results of `replay --local-directory` for the same desktops");
  app.add_option("--action", command.actions,
                 "NAME SECONDS: mark a fault, publish or rollback; repeat NAME to give its end")
      ->allow_extra_args(false);
  add_traces_directory_option(app, command.traces_directory);
  add_output_options(app, command.output);
}

void add_options(CLI::App& app, CompareCommand& command) {
  app.add_option("FILE", command.input_paths, "Results of `storm` or `merge`")->required();
  add_traces_directory_option(app, command.traces_directory);
}

void add_options(CLI::App& app, TraceImportCommand& command) {
  app.add_option("FILE", command.input_path,
                 "A fio iolog, the output of blkparse, or the log of nbdkit's log filter")
      ->required();
  app.add_option("--device", command.device,
                 "The file, device number or export to import, if the log has several");
  app.add_option("--output", command.output_path, "The CSV file to write (default: stdout)");
}

void add_options(CLI::App& app, TraceSummaryCommand& command) {
  app.add_option("FILE", command.input_paths, "Traces, as .csv or .csv.zst")->required();
  app.add_flag("--json", command.prints_json, "Print JSON instead of text");
}

// The selected subcommand's function runs during parsing, and its result is stored in `status`.
template <typename Command>
void add_command(CLI::App& parent, Status& status, const std::string& name,
                 Status (*run)(const Command&), const std::string& description,
                 std::string_view example) {
  const auto command = std::make_shared<Command>();
  CLI::App& app = *parent.add_subcommand(name, description);
  add_options(app, *command);
  app.footer(fmt::format("Example:\n  bootcache-bench {}", example));
  app.callback([command, run, &status] { status = run(*command); });
}

void add_commands(CLI::App& app, Status& status) {
  add_command(app, status, "storm", run_storm_command,
              "Start an array and a cluster on this machine, run a workload, and report",
              "storm --workload campus --scale small");
  add_command(app, status, "sweep", run_sweep_command,
              "Run one workload on several systems alternately, and show them side by side",
              "sweep --system bootcache,tiered,per-host,direct --scale small");
  add_command(app, status, "compare", run_compare_command,
              "Show the results of several storms side by side",
              "compare no-cache.json bootcache.json");
  add_command(app, status, "array", run_array_command,
              "Serve a workload's images as a throttled NBD array",
              "array --scale full --listen 0.0.0.0:10809 --repository repository "
              "--exempt-publisher --output array.json");
  add_command(app, status, "prepare", run_prepare_command,
              "Create a repository with a workload's images",
              "prepare --scale full --repository repository --key-file cluster.key --array "
              "192.0.2.1:10809");
  add_command(
      app, status, "replay", run_replay_command, "Replay one host's desktops and check every byte",
      "replay --scale full --host-index 7 --run-directory /run/bootcache --output host-7.json");
  add_command(app, status, "background", run_background_command,
              "Read the array as its other users do",
              "background --array 192.0.2.1:10809 --duration 250s --output background.json");
  add_command(app, status, "merge", run_merge_command,
              "Report one storm from the results of several machines",
              "merge array.json background.json host-*.json");
  CLI::App& trace =
      *app.add_subcommand("trace", "Import and summarize recorded boots")->require_subcommand(1);
  add_command(trace, status, "import", run_trace_import_command,
              "Convert a fio, blkparse or nbdkit log to a trace",
              "trace import nbdkit.log --output boot.csv");
  add_command(trace, status, "summary", run_trace_summary_command,
              "Show the requests, sizes and locality of traces", "trace summary boot.csv");
  app.add_subcommand("generate", "Print the manual page")
      ->require_subcommand(1)
      ->add_subcommand("man-page", "Print the manual page")
      ->footer("Example:\n  bootcache-bench generate man-page | man -l -")
      ->callback([&app] { fmt::print("{}", format_manual_page(app)); });
}

}  // namespace

int run_command_line(int argument_count, const char* const* arguments) {
  constexpr int kUsageExitCode = 2;
  CLI::App app("Measures boot storms and verifies every byte.", "bootcache-bench");
  app.set_version_flag("--version", BOOTCACHE_VERSION);
  app.require_subcommand(1);
  Status status;
  add_commands(app, status);
  raise_file_descriptor_limit();
  install_interrupt_handler();
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  if (status && std::fflush(stdout) != 0) status = make_errno_error("cannot write to stdout");
  if (status) return 0;
  fmt::print(stderr, "bootcache-bench: {}\n", status.error().message);
  return status.error().code == ErrorCode::kInvalidArgument ? kUsageExitCode : 1;
}

}  // namespace bootcache::bench
