#include "bench/storm/storm.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <filesystem>
#include <future>

#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "bench/results/array_summary.h"
#include "bench/storm/array_process.h"
#include "bench/storm/bootcache_system.h"
#include "bench/trace/trace_summary.h"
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
  const bool has_network_fault =
      std::ranges::any_of(workload.actions, [](const ScheduledAction& scheduled) {
        return scheduled.action == Action::kIsolateHost ||
               scheduled.action == Action::kSplitCluster || scheduled.action == Action::kSlowNode;
      });
  return has_network_fault ? DaemonNetwork::create_private_network(daemon_count)
                           : DaemonNetwork::create_loopback_network(daemon_count);
}

Status check_overlay_space(const std::vector<DesktopJob>& jobs, const std::string& directory) {
  std::uint64_t written_bytes = 0;
  for (const DesktopJob& job : jobs) {
    if (job.reset_disk) continue;
    written_bytes +=
        count_bytes(*job.trace, Operation::kWrite) + count_bytes(job.bulk_trace, Operation::kWrite);
  }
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
    context_.discard_array_reads = [this]() -> Status {
      TRY(array_.take_results());
      return {};
    };
    system_ = TRY(get_system_factories().at(options_.system)(context_));
    replay_options_.desktop.skips_writes |= !system_->has_writable_disks();
    TRY(prepare_cache_state());
    for (const DaemonProcess& daemon : context_.daemons)
      daemon.add_pid(replay_options_.daemon_pids);
    StormResults results = TRY(measure_storm());
    if (options_.runs_control) {
      log_info("control_started", "desktops={}", context_.workload.desktops.size());
      TRY(system_->delete_disks(context_.workload.desktops));
      results.control = TRY(replay_without_actions(context_.workload));
    }
    return results;
  }

 private:
  Result<std::vector<DesktopJob>> create_jobs(const Workload& workload) {
    const std::vector<std::string> addresses = TRY(system_->create_disks(workload.desktops));
    std::vector<DesktopJob> jobs =
        make_desktop_jobs(workload, addresses, system_->get_reset_function());
    if (!replay_options_.desktop.skips_writes)
      TRY(check_overlay_space(jobs, context_.data_directory));
    return jobs;
  }

  Status prepare_cache_state() {
    const std::string& state = options_.cache_state;
    if (state == "cold") return {};
    log_info("preparing_caches", "state={}", state);
    // In these states, the array reads before the first power-on count toward the storm.
    if (state == "profiled") return system_->apply_action(Action::kStoreProfiles);
    if (state == "just-published")
      return sleep_until(get_steady_time() + options_.publish_lead_time);

    if (state == "warm") TRY(replay_previous_morning());
    if (state == "image-warm") TRY(system_->apply_action(Action::kWarmImages));
    if (state.starts_with("prepared")) TRY(replay_previous_evening());
    if (state == "prepared-no-nodes") TRY(system_->apply_action(Action::kKillAll));
    TRY(array_.take_results());
    return {};
  }

  Status replay_previous_morning() {
    WorkloadOptions options = options_.workload;
    --options.morning;
    options.window_s *= kWarmUpWindowFraction;
    options.cutoff_s *= kWarmUpWindowFraction;
    return replay_warm_up(TRY(build_workload(options, options_.traces_directory)));
  }

  Status replay_previous_evening() {
    TRY(replay_warm_up(make_pilot_workload(context_.workload)));
    TRY(wait_for_preload());
    TRY(system_->apply_action(Action::kRestartDaemons));
    TRY(wait_for_preload());
    TRY(sleep_until(get_steady_time() + options_.idle_time));
    if (!context_.workload.images.back().is_late_patch) return {};
    TRY(system_->apply_action(Action::kPublishLatePatches));
    return sleep_until(get_steady_time() + options_.publish_lead_time);
  }

  // After a timeout the storm runs with what the caches have, and its report says so.
  Status wait_for_preload() {
    const TimePoint start = get_steady_time();
    Status status = system_->apply_action(Action::kWaitForPreload);
    if (!status && status.error().code != ErrorCode::kTimeout) return status;
    is_preload_complete_ = status.has_value();
    if (status) {
      log_info("preload_complete", "wait_s={:.1f}", to_seconds(get_steady_time() - start));
    } else {
      log_warning("preload_incomplete", "error=\"{}\"", status.error().message);
    }
    return {};
  }

  Status replay_warm_up(const Workload& workload) {
    StormResults results;
    results.replay = TRY(replay_without_actions(workload));
    if (!TRY(summarize_results(results, workload)).is_correct) {
      return make_error(ErrorCode::kCorruption,
                        "the warm-up had wrong bytes, failed requests or incomplete boots");
    }
    return system_->delete_disks(workload.desktops);
  }

  Result<ReplayResults> replay_without_actions(const Workload& workload) {
    std::vector<DesktopJob> jobs = TRY(create_jobs(workload));
    const TimePoint start = get_steady_time() + from_seconds(kMinStartDelaySeconds);
    return Replay(replay_options_, std::move(jobs), {}, start).wait_for_results();
  }

  Result<StormResults> measure_storm() {
    StormResults results = {.workload = options_.workload,
                            .system = options_.system,
                            .cache_state = options_.cache_state};
    if (!is_preload_complete_) results.cache_state += " (incomplete)";
    if (options_.frontend != "nbd") results.system += "+" + options_.frontend;
    std::vector<DesktopJob> jobs = TRY(create_jobs(context_.workload));
    std::vector<BackgroundOptions> background_clients;
    if (options_.background_fraction > 0) {
      background_clients.push_back(
          {context_.array_address,
           options_.background_fraction * options_.workload.array_reads_per_second});
    }
    for (DaemonProcess& daemon : context_.daemons) daemon.begin_measurement();

    log_info("storm_started", "system={} workload={} desktops={}", options_.system,
             options_.workload.name, jobs.size());
    results.start_unix_time_s =
        static_cast<std::int64_t>(std::ceil(get_unix_time() + kMinStartDelaySeconds));
    const TimePoint start = convert_unix_time(results.start_unix_time_s);
    Replay replay(replay_options_, std::move(jobs), background_clients, start);
    results.actions = TRY(apply_actions(start));
    results.replay = TRY(replay.wait_for_results());

    for (DaemonProcess& daemon : context_.daemons)
      results.daemons.push_back(daemon.end_measurement());
    record_block_counts(context_.workload, results);
    results.arrays.push_back(TRY(array_.take_results()));
    if (auto sources = system_->collect_source_usage(context_.workload.desktops)) {
      results.sources = sources.take_value();
    } else {
      log_warning("source_usage_unavailable", "error=\"{}\"", sources.error().message);
    }
    return results;
  }

  // The maintenance command may run for the whole storm, so it has a thread of its own.
  Result<std::vector<ActionRecord>> apply_actions(TimePoint storm_start) {
    std::future<Result<ActionRecord>> maintenance;
    if (!options_.maintenance.empty()) {
      const Action action = options_.maintenance == "publish" ? Action::kPublishMaintenance
                                                              : Action::kVerifyMaintenance;
      maintenance = std::async(std::launch::async, [=, this] {
        return apply_scheduled_action({.action = action}, storm_start);
      });
    }
    std::vector<ActionRecord> records;
    records.reserve(context_.workload.actions.size() + 1);
    for (const ScheduledAction& scheduled : context_.workload.actions)
      records.push_back(TRY(apply_scheduled_action(scheduled, storm_start)));
    if (maintenance.valid()) records.push_back(TRY(maintenance.get()));
    return records;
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
  bool is_preload_complete_ = true;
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
