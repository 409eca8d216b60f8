#include "storm_simulation/storm_simulation.h"

#include "bench/replay/background_client.h"
#include "common/async/async.h"
#include "node/warm_up.h"
#include "profile/boot_profile.h"
#include "repository/versions.h"
#include "storm_simulation/boot_replay.h"

namespace bootcache {
namespace {

constexpr Duration kStartUpTime = 20s;
constexpr Duration kSlowNodeDelay = 20ms;
// Longer than every timeout after which a daemon discards the state of an idle version.
constexpr Duration kIdleTimeBetweenStorms = 11min;

class StormSimulation {
 public:
  StormSimulation(const StormSimulationOptions& options, const bench::Workload& workload)
      : options_(options), workload_(workload), site_(options), versions_(site_, workload) {}

  Result<StormSimulationReport> run_simulation() {
    if (options_.cache_state == "profiled") TRY(store_profiles());
    site_.clock.advance_time(kStartUpTime);
    // Agents preload the versions to which their desktops are pinned.
    TRY(create_all_desktops(workload_));
    const SimulatedClock& clock = site_.array_partition.get_clock();
    const TimePoint start_time = clock.get_time();
    if (options_.cache_state == "image-warm") {
      std::vector<Task<Status>> tasks;
      tasks.push_back(warm_versions(site_.hosts.front()));
      TRY(run_on_hosts(std::move(tasks)));
    }
    if (options_.cache_state == "warm") TRY(run_previous_morning());
    if (options_.cache_state == "prepared") TRY(run_warm_up(make_pilot_workload(workload_)));
    const Duration preparation_time = clock.get_time() - start_time;
    StormSimulationReport report = TRY(run_storm(workload_));
    report.preparation_time = preparation_time;
    return report;
  }

 private:
  // Each task belongs to the loop of the host with the same index. Returns the first error.
  Status run_on_hosts(std::vector<Task<Status>> tasks) {
    std::deque<TaskScope> scopes;
    std::vector<Status> statuses(tasks.size());
    for (std::size_t index = 0; index < tasks.size(); ++index) {
      scopes.emplace_back().spawn_task(std::move(tasks[index]), [&statuses, index](Status status) {
        statuses[index] = std::move(status);
      });
    }
    while (!std::ranges::all_of(scopes, &TaskScope::is_empty)) site_.clock.advance_time(100ms);
    for (const Status& status : statuses) TRY(status);
    return {};
  }

  Status store_profiles() {
    for (std::size_t index = 0; index < workload_.images.size(); ++index) {
      const ImageVersion& published = versions_.get_versions()[index].published;
      const auto pilot_boot = workload_.images[index].make_boot_trace(0);
      const BlockIndexes blocks =
          TRY(make_profile_from_traces({pilot_boot.get(), 1}, {published.size_bytes}));
      TRY(store_profile(site_.repository.get_writer(), {published.image_name, published.version},
                        encode_stored_profile(blocks)));
    }
    return {};
  }

  Task<Status> warm_versions(ParallelHost& host) {
    Random random(options_.workload.seed);
    Metrics metrics;
    for (const StormVersion& version : versions_.get_versions()) {
      CO_TRY(co_await warm_version({host.loop, random, metrics}, host.network,
                                   site_.repository.get_catalog(), version.published, {}));
    }
    co_return Status{};
  }

  Status run_previous_morning() {
    bench::WorkloadOptions options = options_.workload;
    --options.morning;
    bench::Workload workload = TRY(build_workload(options, options_.traces_directory));
    workload.actions.clear();
    return run_warm_up(workload);
  }

  Status run_warm_up(const bench::Workload& workload) {
    TRY(create_all_desktops(workload));
    TRY(run_storm(workload));
    site_.clock.advance_time(kIdleTimeBetweenStorms);
    return {};
  }

  Status create_all_desktops(const bench::Workload& workload) {
    std::vector<Task<Status>> creations;
    while (creations.size() < site_.hosts.size())
      creations.push_back(create_desktops(workload, creations.size()));
    return run_on_hosts(std::move(creations));
  }

  Result<StormSimulationReport> run_storm(const bench::Workload& workload) {
    for (const bench::ScheduledAction& action : workload.actions) TRY(schedule_action(action));

    StormSimulationReport report{
        .results = {.workload = workload.options, .cache_state = options_.cache_state}};
    add_counters(/*factor=*/-1, report.counters);
    replay_boots(workload, report);
    add_counters(/*factor=*/1, report.counters);
    report.results.arrays = {get_array_results()};
    report.summary = TRY(summarize_results(report.results, workload));
    report.needed_host_block_count = count_needed_host_blocks(workload);
    report.demand =
        compute_array_demand(versions_.get_versions(), (1 - bench::kBackgroundCapacityFraction) *
                                                           workload.options.array_reads_per_second);
    return report;
  }

  bench::ArrayResults get_array_results() {
    bench::ArrayResults results{.reads_per_second = workload_.options.array_reads_per_second};
    for (std::size_t index = 0; index < workload_.images.size(); ++index) {
      results.exports[get_export_name(workload_.images[index], 0)] =
          versions_.get_versions()[index].get_export_reads();
    }
    return results;
  }

  Task<Status> create_desktops(const bench::Workload& workload, std::size_t host_index) {
    for (const bench::DesktopPlan& plan : workload.desktops) {
      if (plan.host_index != host_index) continue;
      const ImageVersion& version = versions_.get_versions()[plan.image_index].published;
      CO_TRY(co_await site_.hosts[host_index].control.create_desktops(
          {.ids = {plan.id}, .settings = {.image = {version.image_name, version.version}}}));
    }
    co_return Status{};
  }

  void replay_boots(const bench::Workload& workload, StormSimulationReport& report) {
    for (StormVersion& version : versions_.get_versions()) {
      version.first_need_times_s.assign(version.layout.size(), StormVersion::kNotNeeded);
      std::ranges::fill(version.array_read_counts, 0);
    }
    bench::ReplayResults& results = report.results.replay;
    TaskScope background_client;
    background_client.spawn_task(run_background_client(results.background_latency));
    std::vector<bench::ReplayResults> host_results(site_.hosts.size());
    std::vector<TaskScope> host_boots(site_.hosts.size());
    for (const bench::DesktopPlan& plan : workload.desktops) {
      ParallelHost& host = site_.hosts[plan.host_index];
      const BootContext context{.loop = host.loop,
                                .cores = host.cores,
                                .costs = options_.costs,
                                .workload = workload,
                                .results = host_results[plan.host_index]};
      host_boots[plan.host_index].spawn_task(
          replay_boot(context, plan, host, versions_.get_versions()[plan.image_index]));
    }
    while (!std::ranges::all_of(host_boots, &TaskScope::is_empty)) {
      const std::uint64_t previous_count = site_.array.get_read_count();
      site_.clock.advance_time(1s);
      report.array_reads_by_second.push_back(site_.array.get_read_count() - previous_count);
      report.array_read_count += report.array_reads_by_second.back();
      if (options_.on_progress) options_.on_progress(report.array_reads_by_second.size());
    }
    for (const bench::ReplayResults& part : host_results) merge_replay_results(results, part);
  }

  Task<> run_background_client(bench::LatencyHistogram& latencies) {
    const Duration interval = from_seconds(
        1 / (bench::kBackgroundCapacityFraction * workload_.options.array_reads_per_second));
    while (true) {
      record_latency(latencies, site_.array.enqueue_read());
      co_await sleep_for(site_.array_partition.get_loop(), interval);
    }
  }

  Status schedule_action(const bench::ScheduledAction& action) {
    using enum bench::Action;
    if (action.action == kSlowNode) {
      for (std::size_t index = 0; index < divide_rounding_up(site_.hosts.size(), 10); ++index) {
        HostLink& link = site_.hosts[index].link;
        if (options_.slow_node_bytes_per_second > 0) {
          link.set_send_time_factor(static_cast<double>(options_.costs.bytes_per_second) /
                                    options_.slow_node_bytes_per_second);
        } else {
          link.set_reply_delay(kSlowNodeDelay);
        }
      }
      return {};
    }
    const std::map<bench::Action, std::size_t> killed_node_counts = {
        {kKillNode, 1},
        {kKillTenth, divide_rounding_up(site_.hosts.size(), 10)},
        {kKillAll, site_.hosts.size()}};
    if (!killed_node_counts.contains(action.action)) {
      return make_error(ErrorCode::kInvalidArgument, "the action '{}' is not simulated",
                        get_action_name(action.action));
    }
    for (std::size_t index = 0; index < killed_node_counts.at(action.action); ++index) {
      ParallelHost& host = site_.hosts[index];
      host.loop.post_delayed_callback(from_seconds(action.start_s), [&host] { host.node.reset(); });
    }
    return {};
  }

  // Adds `factor` times the current value of each counter to `totals`.
  void add_counters(double factor, std::map<std::string, double>& totals) {
    for (ParallelHost& host : site_.hosts) {
      for (const auto& [role, process] :
           {std::pair("agent ", &host.agent), std::pair("node ", &host.node)}) {
        if (!process->has_value()) continue;
        for (const auto& [name, value] : (*process)->metrics.export_values()) {
          if (name.find("_total") != std::string::npos) totals[role + name] += factor * value;
        }
      }
    }
  }

  const StormSimulationOptions& options_;
  const bench::Workload& workload_;
  ParallelSite site_;
  ImageVersions versions_;
};

}  // namespace

Result<StormSimulationReport> simulate_storm(const StormSimulationOptions& options) {
  if (options.costs.round_trip_time < 10us)
    return make_error(ErrorCode::kInvalidArgument, "--round-trip must be at least 10us");
  const bench::Workload workload = TRY(build_workload(options.workload, options.traces_directory));
  return StormSimulation(options, workload).run_simulation();
}

}  // namespace bootcache
