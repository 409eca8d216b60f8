#include "storm_simulation/storm_simulation.h"

#include "bench/replay/background_client.h"
#include "common/async.h"
#include "image/boot_profile.h"
#include "node/warm_up.h"
#include "repository/versions.h"
#include "storm_simulation/boot_replay.h"

namespace bootcache {
namespace {

// Longer than every timeout after which a daemon discards the state of an idle version.
constexpr Duration kIdleTimeBetweenStorms = 11min;

class StormSimulation {
 public:
  StormSimulation(const StormSimulationOptions& options, const bench::Workload& workload)
      : options_(options),
        workload_(workload),
        cluster_(options.workload.seed,
                 {.reads_per_second = options.workload.array_reads_per_second}),
        versions_(cluster_, workload, options.versions) {}

  Result<StormSimulationReport> run_simulation() {
    if (options_.cache_state == "profiled") TRY(store_profiles());
    start_hosts();
    if (options_.cache_state == "image-warm") TRY(warm_versions());
    if (options_.cache_state == "warm") TRY(run_previous_morning());
    return run_storm(workload_);
  }

 private:
  void start_hosts() {
    const StormCosts& costs = options_.costs;
    const NetworkConditions conditions{
        .latency = costs.round_trip_time / 2,
        .jitter = costs.jitter,
        .bytes_per_second = static_cast<double>(costs.bytes_per_second),
        .block_delay = costs.block_delay};
    cluster_.network.set_conditions(conditions);
    for (std::size_t index = 0; index < workload_.options.host_count; ++index)
      cluster_.add_host(options_.host);
    const Duration array_path_delay = costs.round_trip_time + costs.jitter + costs.block_delay +
                                      from_seconds(kBlockSize / conditions.bytes_per_second);
    for (SimulatedDaemon* daemon : cluster_.list_daemons()) {
      daemon->set_start_observer([=](SimulatedDaemon::Process& process) {
        process.array.set_path_delay([=] { return array_path_delay; });
      });
    }
    cluster_.start_daemons();
    cluster_.clock.advance_time(1min);
  }

  Status store_profiles() {
    for (std::size_t index = 0; index < workload_.images.size(); ++index) {
      for (const StormVersion& version : versions_.get_image_versions(index)) {
        const ImageVersion& published = version.published;
        const Trace pilot_boot =
            version.relocate_trace(*workload_.images[index].make_boot_trace(0));
        const BlockIndexes blocks =
            TRY(make_profile_from_traces({&pilot_boot, 1}, {published.size_bytes}));
        TRY(store_profile(cluster_.repository.get_writer(),
                          {published.image_name, published.version},
                          encode_stored_profile(blocks)));
      }
    }
    return {};
  }

  Status warm_versions() {
    for (const StormVersion& version : versions_.get_all_versions()) {
      TRY(run_until_complete(
          cluster_.loop, warm_version(cluster_.runtime, *cluster_.hosts.front().command_network,
                                      cluster_.repository.get_catalog(), version.published, {})));
    }
    return {};
  }

  Status run_previous_morning() {
    bench::WorkloadOptions options = options_.workload;
    --options.morning;
    const bench::Workload workload = TRY(build_workload(options, options_.traces_directory));
    TRY(run_storm(workload));
    cluster_.start_daemons();
    cluster_.clock.advance_time(kIdleTimeBetweenStorms);
    return {};
  }

  Result<StormSimulationReport> run_storm(const bench::Workload& workload) {
    TRY(create_desktops(workload));
    std::vector<Timer> action_timers;
    for (const auto& [action, start_s] : workload.actions)
      action_timers.push_back(
          cluster_.loop.start_timer(from_seconds(start_s), TRY(make_action(action))));

    StormSimulationReport report{
        .results = {.workload = workload.options, .cache_state = options_.cache_state}};
    add_counters(/*factor=*/-1, report.counters);
    replay_boots(workload, report);
    add_counters(/*factor=*/1, report.counters);
    report.summary = TRY(summarize_results(report.results, workload));
    report.demand = compute_array_demand(
        versions_.get_all_versions(),
        (1 - bench::kBackgroundCapacityFraction) * workload.options.array_reads_per_second);
    return report;
  }

  Status create_desktops(const bench::Workload& workload) {
    for (const bench::DesktopPlan& plan : workload.desktops) {
      const ImageVersion& version = versions_.select_version(plan).published;
      TRY(run_until_complete(
          cluster_.loop,
          cluster_.hosts[plan.host_index].control.create_desktops(
              {.ids = {plan.id}, .settings = {.image = {version.image_name, version.version}}})));
    }
    return {};
  }

  void replay_boots(const bench::Workload& workload, StormSimulationReport& report) {
    for (StormVersion& version : versions_.get_all_versions())
      version.first_need_times_s.assign(version.layout.size(), StormVersion::kNotNeeded);
    const BootContext context{.loop = cluster_.loop,
                              .costs = options_.costs,
                              .workload = workload,
                              .results = report.results.replay};
    TaskScope background_client;
    background_client.spawn_task(run_background_client(context.results.background_latency));
    TaskScope boots;
    for (const bench::DesktopPlan& plan : workload.desktops) {
      boots.spawn_task(replay_boot(context, plan, cluster_.hosts[plan.host_index],
                                   versions_.select_version(plan)));
    }
    while (!boots.is_empty()) {
      const std::uint64_t previous_count = cluster_.array.get_read_count();
      cluster_.clock.advance_time(1s);
      report.array_reads_by_second.push_back(cluster_.array.get_read_count() - previous_count);
      report.array_read_count += report.array_reads_by_second.back();
    }
  }

  Task<> run_background_client(bench::LatencyHistogram& latencies) {
    const Duration interval = from_seconds(
        1 / (bench::kBackgroundCapacityFraction * workload_.options.array_reads_per_second));
    while (true) {
      record_latency(latencies, cluster_.array.enqueue_read());
      co_await sleep_for(cluster_.loop, interval);
    }
  }

  Result<Callback> make_action(bench::Action action) {
    using enum bench::Action;
    const std::size_t node_count = cluster_.hosts.size();
    switch (action) {
      case kKillNode:
        return Callback([this] { kill_nodes(1); });
      case kKillTenth:
        return Callback([=, this] { kill_nodes(divide_rounding_up(node_count, 10)); });
      case kKillAll:
        return Callback([=, this] { kill_nodes(node_count); });
      case kPauseNode:
      case kResumeNode:
        return Callback(
            [=, this] { cluster_.hosts.front().node->set_paused(action == kPauseNode); });
      default:
        return make_error(ErrorCode::kInvalidArgument, "the action '{}' is not simulated",
                          get_action_name(action));
    }
  }

  void kill_nodes(std::size_t node_count) {
    for (std::size_t index = 0; index < node_count; ++index)
      cluster_.hosts[index].node->kill_process();
  }

  // Adds `factor` times the current value of each counter to `totals`.
  void add_counters(double factor, std::map<std::string, double>& totals) {
    for (SimulatedHost& host : cluster_.hosts) {
      for (const auto& [role, process] : {std::pair("agent ", host.agent->get_process()),
                                          std::pair("node ", host.node->get_process())}) {
        if (process == nullptr) continue;
        for (const auto& [name, value] : process->metrics.export_values()) {
          if (name.find("_total") != std::string::npos) totals[role + name] += factor * value;
        }
      }
    }
    const NetworkStatistics& network = cluster_.network.get_statistics();
    totals["network connections"] += factor * network.channel_count;
    totals["network messages"] += factor * network.message_count;
    totals["network heartbeats"] += factor * network.heartbeat_count;
  }

  const StormSimulationOptions& options_;
  const bench::Workload& workload_;
  SimulatedCluster cluster_;
  ImageVersions versions_;
};

}  // namespace

Result<StormSimulationReport> simulate_storm(const StormSimulationOptions& options) {
  const bench::Workload workload = TRY(build_workload(options.workload, options.traces_directory));
  return StormSimulation(options, workload).run_simulation();
}

}  // namespace bootcache
