#include "simulation/faults.h"

#include "common/async/async.h"
#include "repository/catalog/object_names.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// Longer than the faults that can prevent a daemon's start.
constexpr Duration kMaxRestartDuration = 2min;

// The arguments of one fault.
struct Fault {
  Scenario& scenario;
  std::deque<Guest>& guests;
  SimulatedHost& host;
  SimulatedDaemon& daemon;
  Duration duration;
  SimulatedCluster& cluster = scenario.cluster;

  Task<> wait_for_repair() const { return sleep_for(cluster.loop, duration); }

  // Calls `set_active` with true, and after the fault's duration with false.
  Task<> activate_temporarily(Function<void(bool)> set_active) const {
    set_active(true);
    co_await wait_for_repair();
    set_active(false);
  }

  // While its disk is faulty, a node's processes may read a block again.
  void exempt_from_read_limit(bool is_exempt) const {
    auto& daemons = scenario.daemons_with_disk_fault;
    scenario.process_array_reads.erase(&daemon);
    if (is_exempt) {
      daemons.insert(&daemon);
    } else {
      daemons.erase(daemons.find(&daemon));
    }
  }
};

std::vector<std::string> list_files(FileSystem& disk,
                                    const std::string& path = SimulatedDaemon::kDataDirectory) {
  const Result<std::vector<std::string>> names = disk.list_directory(path);
  if (!names) return {path};
  std::vector<std::string> paths;
  for (const std::string& name : *names)
    std::ranges::move(list_files(disk, fmt::format("{}/{}", path, name)),
                      std::back_inserter(paths));
  return paths;
}

Task<> crash_daemon(Fault fault) {
  fault.daemon.kill_process();
  co_await fault.wait_for_repair();
  fault.daemon.start_process();
}

Task<> crash_daemon_repeatedly(Fault fault) {
  for (std::uint64_t count = fault.scenario.draw_integer(3, 8); count > 0; --count) {
    fault.daemon.kill_process();
    fault.daemon.start_process();
    co_await sleep_for(fault.cluster.loop, fault.scenario.draw_duration(100us, 1s));
  }
}

Task<> restart_daemon(Fault fault) { co_return fault.daemon.restart_gracefully(); }

template <void (SimulatedDaemon::*kSetActive)(bool)>
Task<> apply_to_daemon(Fault fault) {
  co_await fault.activate_temporarily(
      [&](bool is_active) { (fault.daemon.*kSetActive)(is_active); });
}

template <void (SimulatedDaemon::*kSetActive)(bool)>
Task<> apply_to_all_daemons(Fault fault) {
  co_await fault.activate_temporarily([&](bool is_active) {
    for (SimulatedDaemon* daemon : fault.cluster.list_daemons()) (daemon->*kSetActive)(is_active);
  });
}

template <void (SimulatedDaemon::*kSetActive)(bool)>
Task<> apply_to_host(Fault fault) {
  co_await fault.activate_temporarily([&](bool is_active) {
    for (SimulatedDaemon* daemon : fault.host.list_daemons()) (daemon->*kSetActive)(is_active);
  });
}

Task<> crash_all_nodes(Fault fault) {
  co_await fault.activate_temporarily([&](bool is_active) {
    for (SimulatedHost& host : fault.cluster.hosts) {
      if (host.node) is_active ? host.node->kill_process() : host.node->start_process();
    }
  });
}

// The few hosts of a simulation get the handshake load of up to a thousand.
Task<> restart_all_daemons(Fault fault) {
  const std::vector<SimulatedDaemon*> daemons = fault.cluster.list_daemons();
  for (SimulatedDaemon* daemon : daemons) daemon->kill_process();
  for (SimulatedDaemon* daemon : daemons) daemon->start_process();
  const NetworkConditions conditions{.handshake_cpu_time =
                                         fault.scenario.draw_duration(1ms, 400ms)};
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.cluster.network.set_conditions(is_active ? conditions : NetworkConditions());
  });
  const TimePoint deadline = fault.cluster.clock.get_time() + kMaxRestartDuration;
  while (fault.cluster.clock.get_time() < deadline &&
         !std::ranges::all_of(daemons, &SimulatedDaemon::is_ready))
    co_await sleep_for(fault.cluster.loop, 10ms);
}

Task<> erase_disk(Fault fault) {
  SimulatedFileSystem& disk = fault.daemon.get_disk();
  disk.set_fault_injector(nullptr);
  for (const std::string& path : list_files(disk)) require_value(disk.remove_file(path));
  co_await crash_daemon(fault);
}

Task<> corrupt_disk(Fault fault) {
  SimulatedFileSystem& disk = fault.daemon.get_disk();
  disk.set_fault_injector(nullptr);
  fault.scenario.process_array_reads.erase(&fault.daemon);
  for (const std::string& path : list_files(disk)) {
    const std::uint64_t size_bytes =
        require_value(require_value(disk.open_file(path, OpenMode::kReadOnly))->get_size());
    for (int count = 0; count < 8 && size_bytes > 0; ++count) {
      // Offsets are biased toward the start, where headers and indexes are.
      const std::uint64_t max_offset = (size_bytes - 1) >> fault.scenario.draw_integer(0, 12);
      disk.corrupt_byte(path, fault.scenario.draw_integer(0, max_offset));
    }
  }
  co_return;
}

Task<> stall_node_disk(Fault fault) {
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.exempt_from_read_limit(is_active);
    fault.daemon.set_disk_stalled(is_active);
  });
}

Task<> fill_disk(Fault fault) {
  SimulatedFileSystem& disk = fault.daemon.get_disk();
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.exempt_from_read_limit(is_active);
    disk.set_capacity_bytes(is_active ? disk.get_used_bytes() : kTiB);
  });
}

Task<> fail_disk_operations(Fault fault) {
  const auto inject_error = [&scenario = fault.scenario](FileOperation,
                                                         const std::string&) -> Status {
    if (scenario.draw_boolean(0.3)) return make_error(ErrorCode::kIoError, "injected disk error");
    return {};
  };
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.exempt_from_read_limit(is_active);
    fault.daemon.get_disk().set_fault_injector(
        is_active ? SimulatedFileSystem::FaultInjector(inject_error) : nullptr);
  });
}

Task<> restart_with_disk_errors(Fault fault) {
  fault.daemon.kill_process();
  fault.daemon.start_process();
  co_await fail_disk_operations(fault);
}

// No call returns an error until the next sync, and the process may exit before that.
Task<> fail_writeback(Fault fault) {
  SimulatedFileSystem& disk = fault.daemon.get_disk();
  disk.fail_writeback(fault.scenario.draw_boolean(0.5) ? 1 : 0.2);
  co_await sleep_for(fault.cluster.loop, fault.duration / 20);
  disk.evict_clean_pages();
  co_await sleep_for(fault.cluster.loop, fault.duration / 20);
  if (fault.scenario.draw_boolean(0.3)) co_return;
  if (fault.scenario.draw_boolean(0.5)) co_return fault.daemon.restart_gracefully();
  fault.daemon.kill_process();
  fault.daemon.start_process();
}

Task<> cut_power(Fault fault) {
  fault.cluster.network.set_host_isolated(fault.host.name, true);  // Peers see no connection reset.
  for (SimulatedDaemon* daemon : fault.host.list_daemons()) {
    daemon->kill_process();
    daemon->get_disk().simulate_power_loss();
  }
  for (Guest& guest : fault.guests) {
    if (&guest.get_host() == &fault.host) guest.restart_after_power_loss();
  }
  co_await fault.wait_for_repair();
  fault.cluster.network.set_host_isolated(fault.host.name, false);
  for (SimulatedDaemon* daemon : fault.host.list_daemons()) daemon->start_process();
}

Task<> isolate_host(Fault fault) {
  co_await fault.activate_temporarily(
      [&](bool is_active) { fault.cluster.network.set_host_isolated(fault.host.name, is_active); });
}

Task<> slow_down_host(Fault fault) {
  const Duration delay = fault.scenario.draw_duration(5ms, 60ms);
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.cluster.network.set_send_delay(fault.host.name, is_active ? delay : 0s);
  });
}

// Blocks the paths between two random groups of hosts, in one direction or in both.
template <bool kIsOneWay>
Task<> partition_network(Fault fault) {
  std::array<std::vector<std::string>, 2> groups;
  for (const SimulatedHost& host : fault.cluster.hosts)
    fault.scenario.draw_element(groups).push_back(host.name);
  co_await fault.activate_temporarily([&](bool is_active) {
    for (const std::string& first_host : groups[0]) {
      for (const std::string& second_host : groups[1]) {
        fault.cluster.network.set_path_blocked(first_host, second_host, is_active);
        if (!kIsOneWay) fault.cluster.network.set_path_blocked(second_host, first_host, is_active);
      }
    }
  });
}

Task<> degrade_network(Fault fault) {
  const auto draw_probability = [&] { return fault.scenario.draw_integer(0, 4) * 0.05; };
  const NetworkConditions conditions{.jitter = fault.scenario.draw_duration(100us, 500ms),
                                     .loss_probability = draw_probability(),
                                     .reset_probability = draw_probability() / 4,
                                     .corruption_probability = draw_probability()};
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.cluster.network.set_conditions(is_active ? conditions : NetworkConditions());
  });
}

void inject_array_read_fault(const Fault& fault, std::uint64_t read_count) {
  using enum ArrayReadFault;
  constexpr std::array kReadFaults = {kBitFlip, kShortReply, kIoError, kDisconnect};
  if (SimulatedDaemon::Process* process = fault.daemon.get_process()) {
    process->array.inject_read_fault(fault.scenario.draw_element(kReadFaults), read_count);
  }
}

Task<> damage_all_array_reads(Fault fault) {
  co_await fault.activate_temporarily([&](bool is_active) {
    inject_array_read_fault(fault, is_active ? SimulatedArrayClient::kAlways : 0);
  });
}

// An agent is the last source, so a permanent fault there would justify an error.
Task<> damage_one_array_read(Fault fault) { co_return inject_array_read_fault(fault, 1); }

// As during a controller failover. The repository is intact, so no read may fail.
template <ArrayReadFault kReadFault>
Task<> damage_random_array_reads(Fault fault) {
  const double probability = fault.scenario.draw_boolean(0.5) ? 1 : 0.5;
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.cluster.array.set_random_fault(kReadFault, is_active ? probability : 0);
  });
}

Task<> slow_down_array(Fault fault) {
  const Duration latency = fault.scenario.draw_duration(10ms, 3s);
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.cluster.array.set_latency(is_active ? latency : SimulatedArrayOptions().latency);
  });
}

// Returns the data file or the map of a random version.
std::string draw_array_object(Scenario& scenario) {
  const auto versions = scenario.cluster.repository.get_catalog().list_versions();
  const ImageVersion* version = scenario.draw_element(versions);
  return scenario.draw_boolean(0.7) ? version->data_object : version->map_object;
}

// Every host sees the same fault, so it is no reason to leave a node.
Task<> apply_extent_fault(Fault fault, SimulatedArray::ExtentFault extent_fault) {
  fault.cluster.array.add_extent_fault(extent_fault);
  co_await fault.wait_for_repair();
  extent_fault.unlink();
  if (fault.scenario.faults.has_fault(~Impairment::kArrayExtents, nullptr, {})) co_return;
  for (SimulatedHost& host : fault.cluster.hosts) {
    if (!host.agent) continue;
    auto metrics = host.agent->get_process()->metrics.export_values();
    if (metrics["bootcache_peer_failures_total"] > 0)
      fault.scenario.report_violation("P4", host.name + " avoided a node without a fault");
  }
}

template <bool kIsHang>
Task<> damage_array_block(Fault fault) {
  const std::string object = draw_array_object(fault.scenario);
  const ImageModel& image = fault.scenario.draw_element(fault.scenario.images);
  const std::uint64_t block_index = object.ends_with(".map")
                                        ? fault.scenario.draw_integer(0, 2)
                                        : fault.scenario.draw_element(image.active_block_indexes);
  const auto is_affected = [=](const ArrayExtent& extent) {
    return extent.object == object && extent.offset == block_index * kBlockSize;
  };
  return apply_extent_fault(fault, {.is_affected = is_affected, .is_hang = kIsHang});
}

Task<> hang_array_file(Fault fault) {
  const auto is_affected = [object = draw_array_object(fault.scenario)](const ArrayExtent& extent) {
    return extent.object == object;
  };
  return apply_extent_fault(fault, {.is_affected = is_affected});
}

// The catalog still answers, as from a cache.
Task<> pause_array_data(Fault fault) {
  const auto is_affected = [](const ArrayExtent& extent) {
    return extent.object != kCatalogObject;
  };
  return apply_extent_fault(fault, {.is_affected = is_affected});
}

enum class FaultTarget { kNode, kAgent, kAllHosts };

struct FaultKind {
  const char* event_name;
  Task<> (*run_fault)(Fault);
  FaultTarget target;
  unsigned impairments;
};

using enum FaultTarget;
using enum ArrayReadFault;

// After these, a node still has every block that had reached its disk.
constexpr auto kNodeInterruptions = std::to_array<FaultKind>({
    {"fault_node_crash", &crash_daemon, kNode, Impairment::kNode},
    {"fault_node_crash_loop", &crash_daemon_repeatedly, kNode, Impairment::kNode},
    {"fault_node_restart", &restart_daemon, kNode, Impairment::kNode},
    {"fault_node_pause", &apply_to_daemon<&SimulatedDaemon::set_paused>, kNode, Impairment::kNode},
    {"fault_all_nodes_crash", &crash_all_nodes, kAllHosts, Impairment::kNode},
    {"fault_host_isolated", &isolate_host, kNode, Impairment::kNetwork},
    {"fault_partition", &partition_network<false>, kAllHosts, Impairment::kNetwork},
    {"fault_partition_one_way", &partition_network<true>, kAllHosts, Impairment::kNetwork},
});

constexpr auto kOtherCacheFaults = std::to_array<FaultKind>({
    {"fault_node_disk_erased", &erase_disk, kNode, Impairment::kNode},
    {"fault_node_disk_corrupt", &corrupt_disk, kNode, Impairment::kNode},
    {"fault_node_disk_stall", &stall_node_disk, kNode, Impairment::kNode},
    {"fault_node_disk_full", &fill_disk, kNode, Impairment::kNode},
    {"fault_node_disk_errors", &fail_disk_operations, kNode, Impairment::kNode},
    {"fault_node_array_hang", &apply_to_daemon<&SimulatedDaemon::set_array_hung>, kNode,
     Impairment::kNodeArrayPath},
    {"fault_node_array_outage", &apply_to_daemon<&SimulatedDaemon::set_array_unavailable>, kNode,
     Impairment::kNodeArrayPath},
    {"fault_node_array_replies", &damage_all_array_reads, kNode, Impairment::kNodeArrayPath},
    {"fault_host_slow", &slow_down_host, kNode, Impairment::kNone},
    {"fault_network_degraded", &degrade_network, kAllHosts, Impairment::kNetwork},
});

constexpr auto kAgentFaults = std::to_array<FaultKind>({
    {"fault_agent_crash", &crash_daemon, kAgent, Impairment::kAgent},
    {"fault_agent_crash_loop", &crash_daemon_repeatedly, kAgent, Impairment::kAgent},
    {"fault_agent_restart", &restart_daemon, kAgent, Impairment::kAgent},
    {"fault_agent_pause", &apply_to_daemon<&SimulatedDaemon::set_paused>, kAgent,
     Impairment::kAgent},
    {"fault_agent_disk_stall", &apply_to_daemon<&SimulatedDaemon::set_disk_stalled>, kAgent,
     Impairment::kAgent},
    {"fault_agent_disk_slow", &apply_to_daemon<&SimulatedDaemon::set_disk_slow>, kAgent,
     Impairment::kNone},
    {"fault_agent_disk_full", &fill_disk, kAgent, Impairment::kAgentDiskSpace},
    {"fault_agent_disk_errors", &fail_disk_operations, kAgent, Impairment::kAgentDiskCalls},
    {"fault_agent_disk_errors_at_start", &restart_with_disk_errors, kAgent,
     Impairment::kAgent | Impairment::kAgentDiskCalls},
    {"fault_agent_writeback", &fail_writeback, kAgent,
     Impairment::kAgent | Impairment::kAgentWriteback},
    {"fault_restart_all", &restart_all_daemons, kAllHosts,
     Impairment::kAgent | Impairment::kNode | Impairment::kNetwork},
    {"fault_power_loss", &cut_power, kAgent,
     Impairment::kAgent | Impairment::kNode | Impairment::kNetwork},
});

constexpr FaultKind kArrayHang{"fault_array_hang",
                               &apply_to_all_daemons<&SimulatedDaemon::set_array_hung>, kAllHosts,
                               Impairment::kArrayPaths};

// Runs a fault of `kind` on a random host, unless that host lacks the daemon.
Task<> inject_fault(Scenario& scenario, std::deque<Guest>& guests, FaultKind kind,
                    Duration duration) {
  SimulatedCluster& cluster = scenario.cluster;
  SimulatedHost& host =
      kind.target == kAllHosts ? cluster.hosts[0] : scenario.draw_element(cluster.hosts);
  std::optional<SimulatedDaemon>& daemon = kind.target == kAgent ? host.agent : host.node;
  if (!daemon) co_return;
  scenario.record_event(kind.event_name,
                        fmt::format("{} seconds={:.3f}", host.name, to_seconds(duration)));
  FaultHistory::Entry& entry = scenario.faults.add_fault(
      {kind.impairments, kind.target == kAllHosts ? nullptr : &host, {cluster.clock.get_time()}});
  co_await kind.run_fault({.scenario = scenario,
                           .guests = guests,
                           .host = host,
                           .daemon = *daemon,
                           .duration = duration});
  // A restart belongs to the fault that caused it.
  if ((kind.impairments & (Impairment::kAgent | Impairment::kNode)) != 0) {
    const TimePoint deadline = cluster.clock.get_time() + kMaxRestartDuration;
    while (cluster.clock.get_time() < deadline &&
           (!daemon->is_ready() || daemon->get_process()->is_stopping))
      co_await sleep_for(cluster.loop, 10ms);
  }
  entry.interval.end_time = cluster.clock.get_time();
}

// Reads fall back to the array, which stays hung long after the node has returned.
Task<> interrupt_node_during_array_hang(Fault fault) {
  Scenario& scenario = fault.scenario;
  co_await run_concurrently(fault.cluster.loop, 2, 2, [&](std::size_t index) {
    return index == 0
               ? inject_fault(scenario, fault.guests, kArrayHang, scenario.draw_duration(20s, 30s))
               : inject_fault(scenario, fault.guests, scenario.draw_element(kNodeInterruptions),
                              scenario.draw_duration(500ms, 8s));
  });
}

constexpr auto kArrayOutages = std::to_array<FaultKind>({
    kArrayHang,
    {"fault_array_outage", &apply_to_all_daemons<&SimulatedDaemon::set_array_unavailable>,
     kAllHosts, Impairment::kArrayPaths},
    {"fault_array_hang_with_node_fault", &interrupt_node_during_array_hang, kAllHosts,
     Impairment::kNone},
    {"fault_host_repository_hung", &apply_to_host<&SimulatedDaemon::set_array_hung>, kAgent,
     Impairment::kArrayPaths},
    {"fault_host_repository_missing", &apply_to_host<&SimulatedDaemon::set_array_unmounted>, kAgent,
     Impairment::kArrayPaths},
    {"fault_array_bad_block", &damage_array_block<false>, kAllHosts, Impairment::kArrayExtents},
    {"fault_array_hung_block", &damage_array_block<true>, kAllHosts, Impairment::kArrayExtents},
    {"fault_array_hung_file", &hang_array_file, kAllHosts, Impairment::kArrayExtents},
    {"fault_array_data_pause", &pause_array_data, kAllHosts, Impairment::kArrayExtents},
});

constexpr auto kOtherArrayFaults = std::to_array<FaultKind>({
    {"fault_array_slow", &slow_down_array, kAllHosts, Impairment::kArrayPaths},
    {"fault_array_errors", &damage_random_array_reads<kIoError>, kAllHosts,
     Impairment::kArrayPaths},
    {"fault_array_corrupt_replies", &damage_random_array_reads<kBitFlip>, kAllHosts,
     Impairment::kArrayPaths},
    {"fault_array_short_replies", &damage_random_array_reads<kShortReply>, kAllHosts,
     Impairment::kArrayPaths},
    {"fault_agent_array_reply", &damage_one_array_read, kAgent, Impairment::kNone},
});

using FaultGroup = std::vector<FaultKind>;

FaultGroup join_kinds(const auto&... tables) {
  FaultGroup kinds;
  (std::ranges::copy(tables, std::back_inserter(kinds)), ...);
  return kinds;
}

// Each group has its own injector.
std::vector<FaultGroup> list_fault_groups(FaultProfile profile) {
  const FaultGroup cache_faults = join_kinds(kNodeInterruptions, kOtherCacheFaults);
  switch (profile) {
    case FaultProfile::kNone:
      return {};
    case FaultProfile::kCache:
      return {cache_faults};
    case FaultProfile::kWarmCache:
      return {join_kinds(kNodeInterruptions), join_kinds(kArrayOutages)};
    case FaultProfile::kAll:
      return {cache_faults, join_kinds(kAgentFaults), join_kinds(kArrayOutages, kOtherArrayFaults)};
  }
}

Task<> inject_faults_of_group(Scenario& scenario, std::deque<Guest>& guests,
                              const FaultGroup& group) {
  // With few kinds, each recurs and overlaps itself; with many, they interact.
  FaultGroup kinds;
  std::ranges::sample(group, std::back_inserter(kinds), scenario.draw_integer(1, group.size()),
                      scenario.cluster.random);
  const Duration min_interval = scenario.has_sparse_faults ? 3s : 1ms;
  const Duration max_interval = scenario.has_sparse_faults ? 30s : scenario.draw_duration(3s, 30s);
  WaitQueue fault_repaired(scenario.cluster.loop);
  TaskScope faults;
  while (scenario.cluster.clock.get_time() < scenario.end_time) {
    co_await sleep_for(scenario.cluster.loop, scenario.draw_duration(min_interval, max_interval));
    const FaultKind& kind = scenario.draw_element(kinds);
    // A long fault outlasts the limit on a request's duration, so waiting for the repair is
    // detected.
    const bool is_long = scenario.draw_boolean(scenario.has_sparse_faults ? 0.7 : 0.3);
    const Duration duration = scenario.draw_duration(is_long ? 15s : 10ms, 30s);
    faults.spawn_task(inject_fault(scenario, guests, kind, duration),
                      [&] { fault_repaired.notify_all(); });
  }
  while (!faults.is_empty()) co_await fault_repaired.wait_for_notification();
}

}  // namespace

Task<> inject_faults(Scenario& scenario, std::deque<Guest>& guests) {
  const std::vector<FaultGroup> groups = list_fault_groups(scenario.profile);
  co_await run_concurrently(
      scenario.cluster.loop, groups.size(), groups.size(),
      [&](std::size_t index) { return inject_faults_of_group(scenario, guests, groups[index]); });
}

std::vector<std::string> list_fault_event_names() {
  std::vector<std::string> names = {"fault_client_crash", "fault_client_reconnect"};
  for (const FaultGroup& group : list_fault_groups(FaultProfile::kAll))
    std::ranges::transform(group, std::back_inserter(names), &FaultKind::event_name);
  return names;
}

}  // namespace bootcache
