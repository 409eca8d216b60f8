#include "simulation/faults.h"

#include "common/async/async.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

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

Task<> crash_all_nodes(Fault fault) {
  co_await fault.activate_temporarily([&](bool is_active) {
    for (SimulatedHost& host : fault.cluster.hosts) {
      if (host.node) is_active ? host.node->kill_process() : host.node->start_process();
    }
  });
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
  using enum SimulatedArrayClient::ReadFault;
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

Task<> slow_down_array(Fault fault) {
  const Duration latency = fault.scenario.draw_duration(10ms, 3s);
  co_await fault.activate_temporarily([&](bool is_active) {
    fault.cluster.array.set_latency(is_active ? latency : SimulatedArrayOptions().latency);
  });
}

struct FaultKind {
  const char* event_name;
  Task<> (*run_fault)(Fault);
};

// Their daemon is a node.
constexpr auto kCacheFaults = std::to_array<FaultKind>({
    {"fault_node_crash", &crash_daemon},
    {"fault_node_crash_loop", &crash_daemon_repeatedly},
    {"fault_node_restart", &restart_daemon},
    {"fault_node_pause", &apply_to_daemon<&SimulatedDaemon::set_paused>},
    {"fault_all_nodes_crash", &crash_all_nodes},
    {"fault_node_disk_erased", &erase_disk},
    {"fault_node_disk_corrupt", &corrupt_disk},
    {"fault_node_disk_stall", &stall_node_disk},
    {"fault_node_disk_full", &fill_disk},
    {"fault_node_disk_errors", &fail_disk_operations},
    {"fault_node_array_hang", &apply_to_daemon<&SimulatedDaemon::set_array_hung>},
    {"fault_node_array_outage", &apply_to_daemon<&SimulatedDaemon::set_array_unavailable>},
    {"fault_node_array_replies", &damage_all_array_reads},
    {"fault_host_isolated", &isolate_host},
    {"fault_partition", &partition_network<false>},
    {"fault_partition_one_way", &partition_network<true>},
    {"fault_network_degraded", &degrade_network},
});

// Their daemon is an agent.
constexpr auto kOtherFaults = std::to_array<FaultKind>({
    {"fault_agent_crash", &crash_daemon},
    {"fault_agent_crash_loop", &crash_daemon_repeatedly},
    {"fault_agent_restart", &restart_daemon},
    {"fault_agent_pause", &apply_to_daemon<&SimulatedDaemon::set_paused>},
    {"fault_agent_disk_stall", &apply_to_daemon<&SimulatedDaemon::set_disk_stalled>},
    {"fault_agent_array_reply", &damage_one_array_read},
    {"fault_power_loss", &cut_power},
    {"fault_array_hang", &apply_to_all_daemons<&SimulatedDaemon::set_array_hung>},
    {"fault_array_outage", &apply_to_all_daemons<&SimulatedDaemon::set_array_unavailable>},
    {"fault_array_slow", &slow_down_array},
});

Task<> inject_faults_of_kinds(Scenario& scenario, std::deque<Guest>& guests,
                              std::span<const FaultKind> all_kinds,
                              std::optional<SimulatedDaemon> SimulatedHost::* daemon_member) {
  // With few kinds, each recurs and overlaps itself; with many, they interact.
  std::vector<FaultKind> kinds;
  std::ranges::sample(all_kinds, std::back_inserter(kinds),
                      scenario.draw_integer(1, all_kinds.size()), scenario.cluster.random);
  const Duration max_interval = scenario.draw_duration(3s, 30s);
  WaitQueue fault_repaired(scenario.cluster.loop);
  TaskScope faults;
  while (scenario.cluster.clock.get_time() < scenario.end_time) {
    co_await sleep_for(scenario.cluster.loop, scenario.draw_duration(1ms, max_interval));
    SimulatedHost& host = scenario.draw_element(scenario.cluster.hosts);
    std::optional<SimulatedDaemon>& daemon = host.*daemon_member;
    if (!daemon) continue;
    const FaultKind& kind = scenario.draw_element(kinds);
    // A long fault outlasts the limit on a request's duration, so waiting for the repair is
    // detected.
    const Duration duration = scenario.draw_duration(scenario.draw_boolean(0.3) ? 15s : 10ms, 30s);
    scenario.record_event(kind.event_name,
                          fmt::format("{} seconds={:.3f}", host.name, to_seconds(duration)));
    faults.spawn_task(kind.run_fault({.scenario = scenario,
                                      .guests = guests,
                                      .host = host,
                                      .daemon = *daemon,
                                      .duration = duration}),
                      [&] { fault_repaired.notify_all(); });
  }
  while (!faults.is_empty()) co_await fault_repaired.wait_for_notification();
}

}  // namespace

Task<> inject_faults(Scenario& scenario, std::deque<Guest>& guests) {
  const auto injector_count = static_cast<std::size_t>(scenario.fault_level);
  co_await run_concurrently(
      scenario.cluster.loop, injector_count, injector_count, [&](std::size_t index) {
        return index == 0
                   ? inject_faults_of_kinds(scenario, guests, kCacheFaults, &SimulatedHost::node)
                   : inject_faults_of_kinds(scenario, guests, kOtherFaults, &SimulatedHost::agent);
      });
}

std::vector<std::string> list_fault_event_names() {
  std::vector<std::string> names;
  std::ranges::transform(kCacheFaults, std::back_inserter(names), &FaultKind::event_name);
  std::ranges::transform(kOtherFaults, std::back_inserter(names), &FaultKind::event_name);
  return names;
}

}  // namespace bootcache
