// P3 with `--outage-boots`: production agents boot desktops while the array, the network, the
// agents and the commands fail, and the list of agents changes (journal/outage-boots.md).

#include "cluster/catalog/agent_majority.h"
#include "cluster/catalog/catalog_peers.h"
#include "common/async/async.h"
#include "common/log.h"
#include "repository/removal.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"
#include "support/test_seeds.h"

namespace bootcache {
namespace {

// An agent of release 0.4.0 relays the catalog and confirms changes, but has no vote method.
struct PreviousReleaseAgent : SimulatedProcess {
  PreviousReleaseAgent(SimulatedCluster& cluster, const std::string& name)
      : SimulatedProcess(cluster.clock, cluster.random()),
        network(cluster.network.attach_process(loop, name)),
        array(cluster.array, loop),
        catalog(require_value(
            run_until_complete(loop, open_catalog_reader(get_runtime(), array, std::nullopt)))),
        peers(attach_catalog_peers(get_runtime(), *network, *catalog, name, *nodes)) {
    add_catalog_method(methods, loop, *catalog);
    server = require_value(
        start_rpc_server(get_runtime(), *network, NetworkAddress{name, 7001}, methods, nullptr));
  }

  std::unique_ptr<Network> network;
  SimulatedArrayClient array;
  std::unique_ptr<CatalogReader> catalog;
  std::unique_ptr<PeerClient> nodes = make_peer_client(get_runtime(), *network);
  std::unique_ptr<CatalogPeers> peers;
  MethodTable methods;
  std::unique_ptr<RpcServer> server;
};

// Its mount always works, which is the worst case for hosts whose mounts do not.
struct CommandProcess : SimulatedProcess {
  CommandProcess(SimulatedCluster& cluster, const std::string& host_name)
      : SimulatedProcess(cluster.clock, cluster.random()),
        network(cluster.network.attach_process(loop, host_name)),
        repository(cluster.array_file_system) {}

  std::unique_ptr<Network> network;
  TestRepository repository;
  TaskScope tasks;
};

class OutageSimulationTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t kHostCount = 6;
  // A boot identifies its version by the disk's size.
  static constexpr std::uint64_t kBytesPerVersion = 4096;
  static constexpr const char* kLocalCatalogPath = "/data/catalog";

  OutageSimulationTest() {
    set_log_level(LogLevel::kOff);
    publish_version(cluster.repository);
    for (std::size_t index = 0; index < kHostCount; ++index)
      cluster.add_host({.node = std::nullopt, .agent = AgentOptions{.use_preloading = false}});
    cluster.start_daemons();
    for (SimulatedHost& host : cluster.hosts) {
      create_desktop(host, "current", {.image = {.name = "lab"}});
      create_desktop(host, "labelled", {.image = {"lab", 1}, .label = "B12"});
      if (!draw_boolean(0.15)) continue;
      host.agent->kill_process();
      previous_agents.try_emplace(host.name, cluster, host.name);
    }
  }

  bool draw_boolean(double probability) {
    return std::bernoulli_distribution(probability)(cluster.random);
  }
  Duration draw_duration(Duration limit) { return Duration(cluster.random() % limit.count()); }
  SimulatedHost& draw_host() { return cluster.hosts[cluster.random() % kHostCount]; }

  void create_desktop(SimulatedHost& host, const std::string& id, const DesktopSettings& settings) {
    require_value(run_until_complete(
        cluster.loop, host.control.create_desktops({.ids = {id}, .settings = settings})));
  }

  std::uint32_t publish_version(TestRepository& repository) {
    return repository.publish_image("lab", Bytes(++version_count * kBytesPerVersion)).version;
  }

  void set_outage_boots(bool is_enabled) {
    require_value(cluster.repository.get_writer().append_record(SetOutageBootsRecord{is_enabled}));
  }

  Task<> run_command(CommandProcess& command, bool is_previous_release, bool is_order) {
    RepositoryWriter& writer = command.repository.get_writer();
    // Release 0.4.0 refuses to write after a record of unknown type.
    if (is_previous_release && writer.get_catalog().has_leases()) co_return;
    const std::uint32_t version = is_order ? version_count : publish_version(command.repository);
    if (is_order)
      require_value(
          writer.append_record(ResetLabelRecord{.image = {"lab", version}, .label = "B12"}));
    co_await sleep_for(command.loop, draw_duration(100ms));
    if (!is_previous_release) {
      // A command without the key fails to reach the agents at once, like one that is refused.
      Result<Network*> network = command.network.get();
      if (!is_stopping && draw_boolean(0.2)) network = make_error(ErrorCode::kNotFound, "no key");
      const ChangeReport report = co_await announce_change(command.get_runtime(), network, writer);
      if (!report.majority_status) co_return;
    }
    std::uint32_t& min_version = min_versions[is_order ? "labelled" : "current"];
    min_version = std::max(min_version, version);
  }

  // It kills the previous command in the same slot.
  void start_command() {
    std::optional<CommandProcess>& command = commands.at(cluster.random() % commands.size());
    command.emplace(cluster, draw_host().name);
    command->tasks.spawn_task(run_command(*command, draw_boolean(0.2), draw_boolean(0.3)));
    command->loop.set_paused(draw_boolean(0.1));
  }

  // A removed agent keeps running.
  void change_agent_list() {
    do {
      const std::string name = draw_host().name;
      require_value(cluster.repository.get_writer().refresh_catalog());
      if (cluster.repository.get_catalog().hosts.contains(name)) {
        require_value(force_host_removal(cluster.repository.get_writer(), name));
      } else {
        cluster.repository.add_host({.name = name, .agent_address = NetworkAddress{name, 7001}});
      }
    } while (draw_boolean(0.6));
  }

  // The new process may find an outdated local copy, as after a failed write or a disk's restore.
  void restart_agent(SimulatedHost& host) {
    previous_agents.erase(host.name);
    host.agent->kill_process();
    SimulatedFileSystem& disk = host.agent->get_disk();
    Bytes copy = require_value(disk.read_file(kLocalCatalogPath));
    copy.resize(copy.size() - std::min<std::size_t>(cluster.random() % 1000, copy.size() / 4));
    require_value(disk.replace_file(kLocalCatalogPath, copy));
    host.agent->start_process();
  }

  void set_array_fault(SimulatedHost& host, bool is_hung, bool is_unavailable) {
    host.agent->set_array_hung(is_hung);
    host.agent->set_array_unavailable(is_unavailable);
    if (!previous_agents.contains(host.name)) return;
    previous_agents.at(host.name).array.set_hung(is_hung);
    previous_agents.at(host.name).array.set_unavailable(is_unavailable);
  }

  // Most often, the hosts that are cut off lose the array too, and so miss changes.
  void change_faults() {
    const double isolation_probability = draw_boolean(0.2) ? 0 : 0.5;
    const bool is_array_down = draw_boolean(0.3);
    const bool is_hang = draw_boolean(0.5);
    const bool keeps_array_faults = draw_boolean(0.3);
    std::vector<std::string> isolated_names;
    for (SimulatedHost& host : cluster.hosts) {
      const bool is_isolated = draw_boolean(isolation_probability);
      if (is_isolated) isolated_names.push_back(host.name);
      const bool has_fault = is_array_down || is_isolated;
      if (is_array_down || !keeps_array_faults)
        set_array_fault(host, has_fault && is_hang, has_fault && !is_hang);
      host.agent->set_paused(draw_boolean(0.1));
      if (draw_boolean(is_array_down ? 0.3 : 0.03)) restart_agent(host);
    }
    cluster.network.heal_partitions();
    cluster.network.partition_hosts(isolated_names);
    if (draw_boolean(0.2))
      cluster.network.set_path_blocked(draw_host().name, draw_host().name, true);
    for (std::optional<CommandProcess>& command : commands) {
      if (command) command->loop.set_paused(draw_boolean(0.1));
    }
  }

  // A labelled desktop gets its clean disk from an order.
  Task<Status> boot_desktop(SimulatedHost& host, std::string id) {
    if (id == "current") {
      const ResetDesktopsRequest request{.ids = {id}};
      CO_TRY(co_await host.control.reset_desktops(request));
    }
    const std::uint32_t min_version = min_versions[id];
    SimulatedClient client(host.hypervisor, id);
    client.set_virtual_machine({});
    const std::uint64_t size_bytes = CO_TRY(co_await client.open_disk());
    EXPECT_GE(size_bytes / kBytesPerVersion, min_version) << "host=" << host.name << " id=" << id;
    co_return {};
  }

  Task<> repeat_boots(SimulatedHost& host, std::string id) {
    while (!is_stopping) {
      std::ignore = co_await boot_desktop(host, id);
      co_await sleep_for(cluster.loop, draw_duration(max_boot_interval));
    }
  }

  void end_faults() {
    cluster.network.heal_partitions();
    for (SimulatedHost& host : cluster.hosts) {
      cluster.repository.add_host({.name = host.name, .agent_address = {{host.name, 7001}}});
      set_array_fault(host, false, false);
      host.agent->set_paused(false);
      if (previous_agents.contains(host.name)) restart_agent(host);
    }
  }

  SimulatedCluster cluster{GetParam()};
  std::map<std::string, PreviousReleaseAgent> previous_agents;
  std::uint32_t version_count = 0;
  // By desktop ID: the newest version that a successful command has given it.
  std::map<std::string, std::uint32_t> min_versions;
  Duration max_boot_interval = 4s;
  bool is_stopping = false;
  std::array<std::optional<CommandProcess>, 3> commands;
  TaskScope boots;
};

TEST_P(OutageSimulationTest, NoBootMissesASuccessfulCommand) {
  for (SimulatedHost& host : cluster.hosts) {
    for (const char* id : {"current", "labelled"}) boots.spawn_task(repeat_boots(host, id));
  }
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    if (step == 2 || draw_boolean(0.15)) set_outage_boots(step == 2 || draw_boolean(0.7));
    change_faults();
    if (draw_boolean(0.3)) change_agent_list();
    if (draw_boolean(0.8)) start_command();
    cluster.clock.advance_time(draw_duration(20s));
  }

  // Without other faults, commands succeed, and every host boots in an outage.
  is_stopping = true;
  end_faults();
  set_outage_boots(true);
  cluster.clock.advance_time(2min);
  ASSERT_TRUE(boots.is_empty());
  CommandProcess command(cluster, "administrator");
  run_until_complete(command.loop, run_command(command, false, false));
  ASSERT_EQ(min_versions["current"], version_count);
  for (SimulatedHost& host : cluster.hosts) set_array_fault(host, true, false);
  for (SimulatedHost& host : cluster.hosts) {
    require_value(run_until_complete(
        cluster.loop, apply_timeout(cluster.loop, boot_desktop(host, "current"), 3s,
                                    make_error(ErrorCode::kTimeout, "host={}", host.name))));
  }
}

// The default of a new repository. Hosts without a mount depend on the shared reads of their peers.
TEST_P(OutageSimulationTest, NoLeaseOutlastsASuccessfulCommand) {
  set_outage_boots(false);
  max_boot_interval = 200ms;
  cluster.clock.advance_time(10s);
  for (SimulatedHost& host : cluster.hosts) {
    for (const char* id : {"current", "labelled"}) boots.spawn_task(repeat_boots(host, id));
  }
  for (int step = 0; step < 20 && !HasFailure(); ++step) {
    for (SimulatedHost& host : cluster.hosts) {
      set_array_fault(host, false, draw_boolean(0.5));
      host.agent->set_paused(draw_boolean(0.05));
      if (draw_boolean(0.05)) restart_agent(host);
    }
    if (step > 10 && draw_boolean(0.3)) change_agent_list();
    start_command();
    cluster.clock.advance_time(draw_duration(4s));
  }
  is_stopping = true;
  end_faults();
  cluster.clock.advance_time(2min);
  EXPECT_TRUE(boots.is_empty());
  EXPECT_GT(min_versions["current"], 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutageSimulationTest, list_test_seeds());

}  // namespace
}  // namespace bootcache
