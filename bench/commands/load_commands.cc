// The commands that generate one machine's share of a storm's load.

#include <cmath>

#include "bench/commands/commands.h"
#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "bench/results/results_file.h"
#include "bench/storm/daemon_monitor.h"
#include "common/log.h"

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

Result<StormResults> replay_disks(const ReplayCommand& command, const Workload& workload,
                                  std::span<const std::string> addresses) {
  if (addresses.size() != workload.desktops.size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "host {} has {} desktops, but --disk names {}; pass one for each, or --run-directory",
        command.host_index, workload.desktops.size(), addresses.size());
  }
  std::vector<DesktopJob> jobs = make_desktop_jobs(workload, addresses);
  std::vector<DaemonMonitor> monitors = TRY(start_monitors(command));
  StormResults results = {.workload = command.workload,
                          .system = command.disk_addresses.empty() ? "bootcache" : "external",
                          .cache_state = command.cache_state};
  results.start_unix_time_s = TRY(choose_start_time(command.start_unix_time_s));
  results.replay =
      TRY(Replay(command.replay, std::move(jobs), {}, convert_unix_time(results.start_unix_time_s))
              .wait_for_results());
  for (DaemonMonitor& monitor : monitors) {
    monitor.end_interval();
    // The operator injects the faults, so an exit is logged but is not a failure of the replay.
    if (!monitor.get_usage().has_crashed) results.daemons.push_back(monitor.get_usage());
  }
  return results;
}

Result<StormResults> replay_through_agent(const ReplayCommand& command, const Workload& workload) {
  const std::vector<std::string> addresses =
      TRY(command.agent.create_desktops(workload, workload.desktops));
  Result<StormResults> results = replay_disks(command, workload, addresses);
  for (const Status& status :
       {results ? command.agent.add_source_usage(workload.desktops, results->sources) : Status(),
        command.agent.delete_desktops(workload.desktops)}) {
    if (!status) log_warning("agent_command_failed", "error=\"{}\"", status.error().message);
  }
  return results;
}

}  // namespace

Status run_replay_command(const ReplayCommand& command) {
  if (command.host_index >= command.workload.host_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--host-index is {}; expected less than --hosts, {}", command.host_index,
                      command.workload.host_count);
  }
  Workload workload = TRY(build_workload(command.workload, command.traces_directory));
  if (command.replays_pilot_boots) workload = make_pilot_workload(workload, command.host_index);
  workload.desktops = select_host_desktops(workload.desktops, command.host_index);
  StormReport report;
  report.results = TRY(command.agent.run_directory.empty()
                           ? replay_disks(command, workload, command.disk_addresses)
                           : replay_through_agent(command, workload));
  report.summary = TRY(summarize_results(report.results, workload));
  return write_report(report, command.output);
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
