// The commands that generate one machine's share of a storm's load.

#include <unistd.h>

#include <cmath>
#include <filesystem>
#include <future>

#include "bench/commands/commands.h"
#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "bench/replay/local_file_client.h"
#include "bench/results/array_summary.h"
#include "bench/results/results_file.h"
#include "bench/storm/daemon_monitor.h"
#include "common/log.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

// A host that is late by less joins the storm, and the delay counts in its overdue boots' times.
constexpr double kMaxStartDelaySeconds = 120;

Result<std::int64_t> choose_start_time(std::optional<std::int64_t> requested_unix_time_s) {
  const double now_s = get_unix_time();
  if (!requested_unix_time_s) return static_cast<std::int64_t>(std::ceil(now_s));
  const double delay_s = now_s - *requested_unix_time_s;
  if (delay_s > kMaxStartDelaySeconds) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--start-at {} passed {:.1f} s ago; allow more time for the start",
                      *requested_unix_time_s, delay_s);
  }
  if (delay_s > 0) log_warning("late_start", "delay_s={:.1f}", delay_s);
  return *requested_unix_time_s;
}

Result<std::vector<DaemonMonitor>> start_monitors(const ReplayCommand& command) {
  std::vector<DaemonMonitor> monitors;
  for (const auto& [role, daemon] : command.daemons_by_role) {
    if (daemon.pid == 0) continue;
    std::optional<NetworkAddress> metrics_address;
    if (!daemon.metrics_address.empty())
      metrics_address = TRY(parse_network_address(daemon.metrics_address));
    const DaemonUsage usage = {.name = fmt::format("host-{}", command.host_index), .role = role};
    monitors.emplace_back(usage, metrics_address).begin_interval(daemon.pid);
  }
  return monitors;
}

void warn_on_failure(const Status& status) {
  if (!status) log_warning("agent_command_failed", "error=\"{}\"", status.error().message);
}

// It also writes the report, which therefore does not wait for the deletion of the disks.
Status replay_disks(const ReplayCommand& command, const Workload& workload,
                    std::span<const std::string> addresses, std::string system,
                    const DiskResetFunction& reset_disk = {}) {
  if (addresses.size() != workload.desktops.size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "host {} has {} desktops, but --disk names {}; pass one for each, or --run-directory",
        command.host_index, workload.desktops.size(), addresses.size());
  }
  std::vector<DesktopJob> jobs = make_desktop_jobs(workload, addresses, reset_disk);
  std::vector<DaemonMonitor> monitors = TRY(start_monitors(command));
  StormResults results = {.workload = command.workload,
                          .system = std::move(system),
                          .cache_state = command.cache_state};
  ReplayOptions options = command.replay;
  if (const pid_t pid = command.daemons_by_role.at("agent").pid) options.daemon_pids.agents = {pid};
  if (const pid_t pid = command.daemons_by_role.at("node").pid) options.daemon_pids.nodes = {pid};
  results.start_unix_time_s = TRY(choose_start_time(command.start_unix_time_s));
  results.replay =
      TRY(Replay(options, std::move(jobs), {}, convert_unix_time(results.start_unix_time_s))
              .wait_for_results());
  for (DaemonMonitor& monitor : monitors) {
    monitor.end_interval();
    // The operator injects the faults, so an exit is logged but is not a failure of the replay.
    if (!monitor.get_usage().has_crashed) results.daemons.push_back(monitor.get_usage());
  }
  record_block_counts(workload, results);
  if (!command.agent.run_directory.empty())
    warn_on_failure(command.agent.add_source_usage(workload.desktops, results.sources));
  const Summary summary = TRY(summarize_results(results, workload));
  return write_report({std::move(results), summary}, command.output);
}

// Writes only the blocks that the desktops read, so that they fit into the page cache.
Status write_needed_blocks(const std::string& path, const Workload& workload,
                           std::size_t image_index) {
  const ImageLayout& layout = workload.images[image_index].versions.front();
  std::vector<bool> is_needed(layout.size());
  for (const DesktopPlan& desktop : workload.desktops) {
    if (desktop.image_index != image_index) continue;
    for (const std::uint64_t block : list_needed_blocks(workload, desktop)) is_needed[block] = true;
  }
  return write_raw_image(path, layout, is_needed);
}

// The images are no memory files, whose small pages double the time of a read.
Status replay_local_files(const ReplayCommand& command, Workload workload) {
  // An image's versions differ only in the offsets of equal requests, which the page cache serves
  // equally fast. All desktops boot the first, because the files of all versions might not fit.
  const std::uint32_t version_count = workload.options.version_count;
  for (DesktopPlan& desktop : workload.desktops)
    desktop.image_index -= desktop.image_index % version_count;
  const std::string prefix = fmt::format("limit-{}", ::getpid());
  const std::filesystem::path image_directory = std::filesystem::absolute(
      command.local_image_directory.empty() ? command.local_directory
                                            : command.local_image_directory);
  const auto get_image_path = [&](std::size_t index) -> std::string {
    return image_directory / fmt::format("{}-{}.raw", prefix, index);
  };
  const auto get_overlay_path = [&](const DesktopPlan& desktop) {
    return fmt::format("{}/{}-{}.overlay", command.local_directory, prefix, desktop.id);
  };
  const auto create_and_replay = [&]() -> Status {
    std::vector<std::future<Status>> writes;
    for (std::size_t index = 0; index < workload.images.size(); index += version_count) {
      writes.push_back(std::async(std::launch::async, write_needed_blocks, get_image_path(index),
                                  std::cref(workload), index));
    }
    for (std::future<Status>& write : writes) TRY(write.get());
    std::vector<std::string> addresses;
    addresses.reserve(workload.desktops.size());
    for (const DesktopPlan& desktop : workload.desktops) {
      addresses.push_back(
          TRY(create_local_disk(get_image_path(desktop.image_index), get_overlay_path(desktop))));
    }
    return replay_disks(
        command, workload, addresses, "local-copy",
        [&](const DesktopPlan& desktop) { return reset_local_disk(get_overlay_path(desktop)); });
  };
  Status status = create_and_replay();
  // After a failure, some of the files do not exist.
  for (const DesktopPlan& desktop : workload.desktops)
    std::ignore = delete_local_disk(get_overlay_path(desktop));
  for (std::size_t index = 0; index < workload.images.size(); ++index)
    std::ignore = get_posix_file_system().remove_file(get_image_path(index));
  return status;
}

Status replay_through_agent(const ReplayCommand& command, const Workload& workload) {
  AgentCommands agent = command.agent;
  std::string system = "bootcache";
  // The default is omitted, so that it cannot conflict with --desktop-argument.
  if (command.frontend != "nbd") {
    agent.create_arguments.push_back("--frontend=" + command.frontend);
    system += "+" + command.frontend;
  }
  const std::vector<std::string> addresses =
      TRY(agent.create_desktops(workload, workload.desktops));
  if (command.only_creates_desktops) return {};
  Status status = replay_disks(command, workload, addresses, system,
                               std::bind_front(&AgentCommands::reset_desktop, &agent));
  warn_on_failure(agent.delete_desktops(workload.desktops));
  return status;
}

}  // namespace

Status run_replay_command(const ReplayCommand& command) {
  if (command.host_index >= command.workload.host_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--host-index is {}; expected less than --hosts, {}", command.host_index,
                      command.workload.host_count);
  }
  Workload workload = TRY(build_workload(command.workload, command.traces_directory));
  if (command.replays_pilot_boots) {
    workload = command.pilot_host_count == 0
                   ? make_pilot_workload(workload, command.host_index)
                   : make_pilot_workload(workload, 0, command.pilot_host_count);
  }
  workload.desktops = select_host_desktops(workload.desktops, command.host_index);
  if (!command.agent.run_directory.empty()) return replay_through_agent(command, workload);
  if (!command.local_directory.empty()) return replay_local_files(command, std::move(workload));
  return replay_disks(command, workload, command.disk_addresses, "external");
}

Status run_background_command(const BackgroundCommand& command) {
  const TimePoint start = convert_unix_time(TRY(choose_start_time(command.start_unix_time_s)));
  AsioEventLoop loop;
  ReplayResults results;
  TaskScope clients;
  for (const std::string& address : command.array_addresses) {
    const BackgroundOptions options = {TRY(parse_network_address(address)),
                                       command.reads_per_second / command.array_addresses.size()};
    clients.spawn_task(run_background_client(loop, options, start, results));
  }
  loop.start_thread("background");
  // A signal ends the measurement early.
  std::ignore = sleep_until(start + from_seconds(command.duration_s));
  loop.stop_thread();
  clients.cancel_tasks();
  TRY(save_results(command.results_path, {.replay = results}));
  fmt::print("{} reads, p99 latency {:.1f} ms\n", results.background_latency.sample_count,
             1e3 * to_seconds(get_percentile(results.background_latency, 0.99)));
  if (results.errors.failed_requests + results.errors.wrong_reads == 0) return {};
  return make_error(ErrorCode::kIoError, "background reads failed or returned wrong bytes");
}

}  // namespace bootcache::bench
