#include "bench/storm/storm.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <filesystem>

#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "bench/storm/array_process.h"
#include "bench/storm/bootcache_system.h"
#include "common/log.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

// The previous morning of a warm storm has the same reads in this share of the window.
constexpr double kWarmUpWindowFraction = 0.25;
// Time for the replay's threads to start before the first power-on.
constexpr double kMinStartDelaySeconds = 0.2;

Result<DaemonNetwork> create_network(const StormOptions& options, const Workload& workload) {
  const std::size_t daemon_count = count_bootcache_daemons(options);
  if (daemon_count > DaemonNetwork::kMaxDaemonCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the storm needs {} daemons, and the limit on one machine is {}",
                      daemon_count, DaemonNetwork::kMaxDaemonCount);
  }
  const bool has_partition =
      std::ranges::any_of(workload.actions, [](const ScheduledAction& scheduled) {
        return scheduled.action == Action::kIsolateHost ||
               scheduled.action == Action::kSplitCluster;
      });
  return has_partition ? DaemonNetwork::create_private_network(daemon_count)
                       : DaemonNetwork::create_loopback_network(daemon_count);
}

Status check_overlay_space(const std::vector<DesktopJob>& jobs, const std::string& directory) {
  std::uint64_t written_bytes = 0;
  for (const DesktopJob& job : jobs) written_bytes += count_bytes(*job.trace, Operation::kWrite);
  const DiskSpace space = TRY(get_posix_file_system().get_disk_space(directory));
  if (written_bytes <= space.available_bytes) return {};
  return make_error(ErrorCode::kNoSpace,
                    "the desktops write {}, but '{}' has only {} free; choose another --directory",
                    format_size(written_bytes), directory, format_size(space.available_bytes));
}

class Storm {
 public:
  explicit Storm(StormContext& context)
      : context_(context),
        options_(context.options),
        replay_options_(options_.replay),
        array_(context) {}

  Result<StormResults> run_phases() {
    TRY(array_.start_array());
    system_ = TRY(get_system_factories().at(options_.system)(context_));
    replay_options_.desktop.skips_writes |= !system_->has_writable_disks();
    TRY(prepare_cache_state());
    return measure_storm();
  }

 private:
  Result<std::vector<DesktopJob>> create_jobs(const Workload& workload) {
    const std::vector<std::string> addresses = TRY(system_->create_disks(workload.desktops));
    std::vector<DesktopJob> jobs = make_desktop_jobs(workload, addresses);
    if (!replay_options_.desktop.skips_writes)
      TRY(check_overlay_space(jobs, context_.data_directory));
    return jobs;
  }

  Status prepare_cache_state() {
    if (options_.cache_state == "cold") return {};
    log_info("preparing_caches", "state={}", options_.cache_state);
    if (options_.cache_state == "warm") return replay_previous_morning();
    return system_->apply_action(options_.cache_state == "profiled" ? Action::kStoreProfiles
                                                                    : Action::kWarmImages);
  }

  Status replay_previous_morning() {
    WorkloadOptions options = options_.workload;
    --options.morning;
    options.window_s *= kWarmUpWindowFraction;
    const Workload workload = TRY(build_workload(options, options_.traces_directory));
    std::vector<DesktopJob> jobs = TRY(create_jobs(workload));
    StormResults results;
    results.replay =
        TRY(Replay(replay_options_, std::move(jobs), {}, get_steady_time()).wait_for_results());
    if (!TRY(summarize_results(results, workload)).is_correct) {
      return make_error(ErrorCode::kCorruption,
                        "the warm-up storm had wrong bytes, failed requests or incomplete boots");
    }
    return system_->delete_disks(workload.desktops);
  }

  Result<StormResults> measure_storm() {
    StormResults results = {.workload = options_.workload,
                            .system = options_.system,
                            .cache_state = options_.cache_state};
    if (options_.frontend != "nbd") results.system += "+" + options_.frontend;
    std::vector<DesktopJob> jobs = TRY(create_jobs(context_.workload));
    std::vector<BackgroundOptions> background_clients;
    if (options_.background_fraction > 0) {
      background_clients.push_back(
          {context_.array_address,
           options_.background_fraction * options_.workload.array_reads_per_second});
    }
    for (DaemonProcess& daemon : context_.daemons) daemon.begin_measurement();
    // Whatever a cold or profiled system reads before the first power-on counts toward the storm.
    if (options_.cache_state.ends_with("warm")) TRY(array_.take_results());

    log_info("storm_started", "system={} workload={} desktops={}", options_.system,
             options_.workload.name, jobs.size());
    results.start_unix_time_s =
        static_cast<std::int64_t>(std::ceil(get_unix_time() + kMinStartDelaySeconds));
    const TimePoint start = convert_unix_time(results.start_unix_time_s);
    Replay replay(replay_options_, std::move(jobs), background_clients, start);
    for (const ScheduledAction& scheduled : context_.workload.actions) {
      results.actions.push_back(TRY(apply_scheduled_action(scheduled, start)));
    }
    results.replay = TRY(replay.wait_for_results());

    for (DaemonProcess& daemon : context_.daemons)
      results.daemons.push_back(daemon.end_measurement());
    results.arrays.push_back(TRY(array_.take_results()));
    if (auto sources = system_->collect_source_usage(context_.workload.desktops)) {
      results.sources = sources.take_value();
    } else {
      log_warning("source_usage_unavailable", "error=\"{}\"", sources.error().message);
    }
    return results;
  }

  Result<ActionRecord> apply_scheduled_action(const ScheduledAction& scheduled,
                                              TimePoint storm_start) {
    TRY(sleep_until(storm_start + from_seconds(scheduled.start_s)));
    ActionRecord record = {.name = std::string(get_action_name(scheduled.action)),
                           .start_s = to_seconds(get_steady_time() - storm_start)};
    log_info("applying_action", "name={}", record.name);
    TRY(system_->apply_action(scheduled.action));
    record.end_s = to_seconds(get_steady_time() - storm_start);
    return record;
  }

  StormContext& context_;
  const StormOptions& options_;
  ReplayOptions replay_options_;
  ArrayProcess array_;
  std::unique_ptr<SystemUnderTest> system_;
};

Result<StormReport> run_in_context(StormContext& context) {
  for (const std::string& directory : {context.data_directory, context.log_directory}) {
    TRY(get_posix_file_system().create_directories(directory));
  }
  context.network = TRY(create_network(context.options, context.workload));
  context.array_address = context.network.get_array_address();
  Storm storm(context);
  Result<StormResults> results = storm.run_phases();
  // The daemons exit in parallel, and before the array, whose absence they would log.
  for (const DaemonProcess& daemon : context.daemons) daemon.send_signal(SIGKILL);
  StormReport report = {.results = TRY(std::move(results))};
  report.summary = TRY(summarize_results(report.results, context.workload));
  return report;
}

}  // namespace

Result<StormReport> run_storm(const StormOptions& options) {
  const Workload workload = TRY(build_workload(options.workload, options.traces_directory));
  std::string directory = std::filesystem::absolute(options.parent_directory + "/storm-XXXXXX");
  if (::mkdtemp(directory.data()) == nullptr) {
    return make_errno_error("cannot create a directory in '{}'", options.parent_directory);
  }
  StormContext context = {.options = options,
                          .workload = workload,
                          .data_directory = directory + "/data",
                          .log_directory = directory + "/logs",
                          .repository_directory = directory + "/data/repository"};
  Result<StormReport> report = run_in_context(context);
  context.daemons.clear();

  const bool keeps_logs = options.keeps_logs || !report || !report->summary.is_correct;
  if (keeps_logs) log_info("logs_kept", "directory={}", context.log_directory);
  std::error_code error;
  std::filesystem::remove_all(keeps_logs ? context.data_directory : directory, error);
  if (error) log_warning("cleanup_failed", "directory={} error=\"{}\"", directory, error.message());
  return report;
}

}  // namespace bootcache::bench
