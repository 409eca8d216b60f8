#include "cluster/catalog/catalog_peers.h"

#include <deque>
#include <ranges>

#include "cluster/catalog/catalog_announcement.h"
#include "cluster/peer/peer_client.h"
#include "support/simulated_network.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

class CatalogPeersTest : public testing::Test, protected RepositoryFixture {
 protected:
  // A node that only reads and relays the catalog.
  struct RelayHost : SimulatedProcess {
    RelayHost(CatalogPeersTest& test, std::size_t index)
        : SimulatedProcess(test.clock, index + 1),
          name(fmt::format("host{}", index)),
          network(test.network.attach_process(loop, name)),
          array(index < test.copy_host_count ? test.first_array : test.array, loop) {}

    std::string name;
    std::unique_ptr<Network> network;
    SimulatedArrayClient array;
    SimulatedFileSystem disk;
    std::unique_ptr<CatalogReader> catalog;
    std::unique_ptr<PeerClient> nodes = make_peer_client(get_runtime(), *network);
    std::unique_ptr<CatalogPeers> peers;
    MethodTable methods;
    std::unique_ptr<RpcServer> server;
  };

  void start_hosts(std::size_t host_count) {
    while (hosts.size() < host_count) {
      const RelayHost& host = hosts.emplace_back(*this, hosts.size());
      Host record{.name = host.name, .node_address = NetworkAddress{host.name, 7000}};
      if (are_nodes_down) {
        record.agent_address = std::exchange(record.node_address, NetworkAddress{host.name, 7001});
      }
      repository.add_host(record);
    }
    update_first_mount();
    for (RelayHost& host : hosts) {
      host.catalog = require_value(run_until_complete(
          host.loop, open_catalog_reader(host.get_runtime(), host.array,
                                         LocalStorage{host.disk, host.executor, "."})));
      host.peers = attach_catalog_peers(host.get_runtime(), *host.network, *host.catalog, host.name,
                                        *host.nodes);
      add_catalog_method(host.methods, host.loop, *host.catalog);
      host.server =
          require_value(start_rpc_server(host.get_runtime(), *host.network,
                                         NetworkAddress{host.name, 7000}, host.methods, nullptr));
    }
  }

  // The mount of the first copy_host_count hosts is a copy of the repository.
  void update_first_mount() {
    require_value(
        first_mount.replace_file("./catalog", require_value(file_system.read_file(kCatalogPath))));
  }

  void change_catalog() {
    repository.publish_image("image", make_image_content(++image_seed));
    if (!is_first_mount_stale) update_first_mount();
  }

  Status refresh_host(std::size_t index) {
    return run_until_complete(hosts[index].loop, hosts[index].catalog->refresh_catalog());
  }

  [[nodiscard]] bool is_current(std::size_t index) const {
    return hosts[index].catalog->get_catalog().sequence_number ==
           repository.get_catalog().sequence_number;
  }

  // Returns the duration of the refresh.
  Duration expect_refresh_to_see_a_change(std::size_t index) {
    change_catalog();
    const TimePoint start_time = clock.get_time();
    require_value(refresh_host(index));
    EXPECT_TRUE(is_current(index));
    return clock.get_time() - start_time;
  }

  Status refresh_for_boot(std::size_t index) {
    TRY(run_until_complete(hosts[index].loop, hosts[index].catalog->refresh_for_boot()));
    return {};
  }

  void enable_leases() { require_value(writer.append_record(SetOutageBootsRecord())); }

  double count_cluster_reads() {
    double read_count = 0;
    for (RelayHost& host : hosts)
      read_count += host.metrics.export_values().at("bootcache_catalog_refreshes_total");
    return read_count;
  }

  // Returns the number of hosts that have confirmed.
  std::size_t announce_change() {
    const auto command_network = network.attach_process(process.loop, "command");
    return std::ranges::count_if(
        run_task(announce_catalog(process.get_runtime(), *command_network,
                                  list_daemons(repository.get_catalog()), writer.get_log())),
        [](const Status& status) { return status.has_value(); });
  }

  std::uint64_t image_seed = 0;
  std::size_t copy_host_count = 1;
  bool is_first_mount_stale = false;
  bool are_nodes_down = false;  // Each RelayHost is then an agent.
  SimulatedNetwork network{clock};
  SimulatedFileSystem first_mount;
  SimulatedArray first_array{clock, first_mount, "."};
  std::deque<RelayHost> hosts;
};

TEST_F(CatalogPeersTest, HungMountDelaysOnlyTheFirstRefresh) {
  start_hosts(8);
  hosts[1].array.set_hung(true);

  EXPECT_LT(expect_refresh_to_see_a_change(1), 1300ms);
  EXPECT_LT(expect_refresh_to_see_a_change(1), 10ms);

  clock.advance_time(kRepositoryTimeout);
  EXPECT_TRUE(has_error(hosts[1].catalog->get_repository_status(), ErrorCode::kTimeout));
  change_catalog();
  clock.advance_time(2s);
  EXPECT_TRUE(is_current(1));
}

TEST_F(CatalogPeersTest, PeerRevealsAStaleMountToARefreshAndToPolling) {
  is_first_mount_stale = true;
  start_hosts(2);
  expect_refresh_to_see_a_change(0);
  clock.advance_time(2s);
  EXPECT_TRUE(has_error(hosts[0].catalog->get_repository_status(), ErrorCode::kFailedPrecondition,
                        "stale"));

  update_first_mount();
  clock.advance_time(2s);
  require_value(hosts[0].catalog->get_repository_status());

  change_catalog();
  clock.advance_time(17s);
  EXPECT_TRUE(is_current(0));
  EXPECT_FALSE(hosts[0].catalog->get_repository_status());
}

TEST_F(CatalogPeersTest, StalePeerDoesNotPreemptASlowerCurrentMount) {
  is_first_mount_stale = true;
  start_hosts(2);
  array.set_latency(500ms);

  expect_refresh_to_see_a_change(1);
}

TEST_F(CatalogPeersTest, StaleMountDoesNotPreemptPeersAfterAStallOfTheArray) {
  is_first_mount_stale = true;
  start_hosts(3);
  array.set_latency(1500ms);
  require_value(refresh_host(0));
  array.set_latency(5ms);

  expect_refresh_to_see_a_change(0);
}

// The parameters are the number of hosts that share a stale copy, and the array's latency.
class StaleHostsTest : public CatalogPeersTest,
                       public testing::WithParamInterface<std::tuple<std::size_t, Duration>> {
 protected:
  StaleHostsTest() {
    is_first_mount_stale = true;
    copy_host_count = std::get<0>(GetParam());
    start_hosts(copy_host_count + 1);
    array.set_latency(std::get<1>(GetParam()));
  }
};

TEST_P(StaleHostsTest, StaleHostFindsTheOnlyCurrentOne) { expect_refresh_to_see_a_change(0); }

TEST_P(StaleHostsTest, CurrentHostWaitsForItsOwnMount) {
  expect_refresh_to_see_a_change(copy_host_count);
}

INSTANTIATE_TEST_SUITE_P(CatalogRelay, StaleHostsTest,
                         testing::Combine(testing::Values(1, 2, 5),
                                          testing::Values(5ms, 1500ms, 4s)));

TEST_F(CatalogPeersTest, QuorumOfStaleHostsDoesNotPreemptASlightlySlowerCurrentOne) {
  is_first_mount_stale = true;
  copy_host_count = 8;
  start_hosts(9);
  first_array.set_latency(10ms);
  array.set_latency(15ms);

  expect_refresh_to_see_a_change(0);
}

TEST_F(CatalogPeersTest, StaleHostFindsAnyOnePeerThatIsUp) {
  is_first_mount_stale = true;
  start_hosts(20);
  for (RelayHost& host : hosts) host.server.reset();

  for (RelayHost& host : hosts | std::views::drop(1)) {
    const auto server = require_value(start_rpc_server(
        host.get_runtime(), *host.network,
        *host.catalog->get_catalog().hosts.at(host.name).node_address, host.methods, nullptr));
    clock.advance_time(2min);  // Exceeds the backoff of probes.
    expect_refresh_to_see_a_change(0);
  }
}

TEST_F(CatalogPeersTest, RecordThatOnlyAPeerRemembersRevealsAStaleMount) {
  is_first_mount_stale = true;
  start_hosts(2);
  expect_refresh_to_see_a_change(1);
  hosts[1].array.set_unmounted(true);

  EXPECT_TRUE(has_error(refresh_host(0), ErrorCode::kFailedPrecondition, "stale"));
}

TEST_F(CatalogPeersTest, SmallClusterWaitsForAHungMountOnlyUntilItCountsAsHung) {
  start_hosts(3);
  hosts[1].array.set_hung(true);

  EXPECT_LT(expect_refresh_to_see_a_change(1), kRepositoryTimeout + 300ms);
  EXPECT_LT(expect_refresh_to_see_a_change(1), 10ms);
  EXPECT_LT(expect_refresh_to_see_a_change(2), 10ms);
}

TEST_F(CatalogPeersTest, SlowPeersDelayNoRefreshThatHasAQuorum) {
  copy_host_count = 2;
  start_hosts(9);
  first_array.set_latency(3s);

  EXPECT_LT(expect_refresh_to_see_a_change(2), 10ms);
}

TEST_F(CatalogPeersTest, PeerThatIsBehindTheCallerIsRefused) {
  is_first_mount_stale = true;
  start_hosts(2);
  expect_refresh_to_see_a_change(1);
  hosts[1].array.set_unmounted(true);

  EXPECT_TRUE(has_error(refresh_host(1), ErrorCode::kNotFound));
}

TEST_F(CatalogPeersTest, RefreshWaitsUntilAnyHostCanReadTheRepository) {
  start_hosts(3);
  for (RelayHost& host : hosts) host.array.set_hung(true);
  change_catalog();
  TaskScope tasks;
  const Future<Status> refresh =
      start_task(hosts[1].loop, tasks, hosts[1].catalog->refresh_catalog());

  clock.advance_time(60s);
  EXPECT_FALSE(refresh.is_ready());

  hosts[2].array.set_hung(false);
  clock.advance_time(2s);
  ASSERT_TRUE(refresh.is_ready());
  require_value(refresh.get_value());
  EXPECT_TRUE(is_current(1));
}

TEST_F(CatalogPeersTest, AnnouncementFromOneSlowMountIsSavedByEveryReachableHost) {
  is_first_mount_stale = true;
  copy_host_count = 39;
  start_hosts(40);
  array.set_latency(2s);
  hosts[1].array.set_hung(true);
  network.set_host_isolated("host0", true);
  change_catalog();

  EXPECT_EQ(announce_change(), 39);

  for (RelayHost& host : hosts | std::views::drop(1))
    EXPECT_EQ(require_value(host.disk.read_file("./catalog")), writer.get_log().get_bytes());
}

TEST_F(CatalogPeersTest, AnnouncementFromACopyWithItsOwnHostReachesNoOtherHost) {
  is_first_mount_stale = true;
  copy_host_count = 2;
  start_hosts(3);
  const Host copy_host = repository.get_catalog().hosts.at("host2");
  repository.remove_host("host2");
  update_first_mount();
  clock.advance_time(3s);
  repository.add_host(copy_host);
  change_catalog();

  EXPECT_EQ(announce_change(), 1);

  EXPECT_FALSE(is_current(0));
  EXPECT_TRUE(refresh_host(0));
}

TEST_F(CatalogPeersTest, StartingHostFindsAChangeThatItsFirstPeersHaveAlsoMissed) {
  is_first_mount_stale = true;
  copy_host_count = 29;
  start_hosts(30);
  change_catalog();
  require_value(run_until_complete(hosts[29].loop, hosts[29].catalog->refresh_from_repository()));
  hosts[29].array.set_hung(true);

  hosts[0].peers->poll_all_peers();

  EXPECT_TRUE(has_error(refresh_host(0), ErrorCode::kFailedPrecondition, "stale"));
}

TEST_F(CatalogPeersTest, OnlyHostCompletesARefreshOnASlowArray) {
  start_hosts(1);
  first_array.set_latency(7s);
  TaskScope tasks;
  const Future<Status> refresh =
      start_task(hosts[0].loop, tasks, hosts[0].catalog->refresh_catalog());

  clock.advance_time(15s);

  ASSERT_TRUE(refresh.is_ready());
  EXPECT_TRUE(refresh.get_value());
}

TEST_F(CatalogPeersTest, SilentPeersDelayOnlyTheFirstRefresh) {
  start_hosts(20);
  network.set_host_isolated("host1", true);

  EXPECT_LE(expect_refresh_to_see_a_change(1), 1s);
  for (int refresh_count = 0; refresh_count < 10; ++refresh_count) {
    EXPECT_LT(expect_refresh_to_see_a_change(1), 10ms);
    clock.advance_time(5s);
  }
}

TEST_F(CatalogPeersTest, PollingFindsTheOnlyPeerThatHasTheMethod) {
  start_hosts(30);
  for (std::size_t index = 0; index + 1 < hosts.size(); ++index) hosts[index].methods.clear();
  EXPECT_LT(expect_refresh_to_see_a_change(2), 20ms);

  hosts[1].array.set_unmounted(true);
  clock.advance_time(60s);

  EXPECT_LT(expect_refresh_to_see_a_change(1), 10ms);
}

TEST_F(CatalogPeersTest, CallsPerRefreshAreBoundedInALargeCluster) {
  start_hosts(200);
  const auto count_new_channels = [&] {
    const std::uint64_t channel_count = network.get_statistics().channel_count;
    std::ignore = refresh_host(1);
    return network.get_statistics().channel_count - channel_count;
  };
  EXPECT_EQ(count_new_channels(), 8);
  EXPECT_EQ(count_new_channels(), 0);

  for (RelayHost& host : hosts) host.array.set_unmounted(true);
  EXPECT_EQ(count_new_channels(), 0);
}

TEST_F(CatalogPeersTest, PollingRevealsAStaleMountWhileAllNodesAreDown) {
  is_first_mount_stale = true;
  are_nodes_down = true;
  start_hosts(3);

  change_catalog();
  clock.advance_time(17s);

  EXPECT_TRUE(is_current(0));
}

TEST_F(CatalogPeersTest, RefreshDuringAnotherSeesAChangeThatTheOtherHasMissed) {
  copy_host_count = 0;
  start_hosts(20);
  array.set_latency(20ms);
  TaskScope tasks;
  const Future<Status> earlier_refresh =
      start_task(hosts[0].loop, tasks, hosts[0].catalog->refresh_catalog());
  clock.advance_time(10ms);
  ASSERT_FALSE(earlier_refresh.is_ready());

  expect_refresh_to_see_a_change(0);
}

TEST_F(CatalogPeersTest, RefreshesThatWaitForSlowPeersShareTheirOwnReads) {
  start_hosts(9);
  array.set_latency(100ms);
  const auto count_reads = [&] {
    return hosts[0].metrics.export_values().at("bootcache_catalog_refreshes_total");
  };
  const double previous_read_count = count_reads();

  TaskScope tasks;
  for (int index = 0; index < 10; ++index) {
    tasks.spawn_task(hosts[0].catalog->refresh_catalog(),
                     [](const Status& status) { EXPECT_TRUE(status); });
    clock.advance_time(5ms);
  }
  clock.advance_time(250ms);

  EXPECT_TRUE(tasks.is_empty());
  EXPECT_EQ(count_reads() - previous_read_count, 2);
}

TEST_F(CatalogPeersTest, SlowArrayDoesNotMakeARefreshAskMoreHosts) {
  copy_host_count = 0;
  start_hosts(40);
  array.set_latency(400ms);
  const auto& channel_counts = network.get_statistics().channel_counts_by_client;

  expect_refresh_to_see_a_change(0);

  EXPECT_EQ(channel_counts.at(&hosts[0].loop), 8);
}

TEST_F(CatalogPeersTest, StormWithLeasesCostsUnderThreeCatalogReadsPerBootWithAllPolls) {
  constexpr std::size_t kBootCount = 500;
  enable_leases();
  start_hosts(150);
  const double previous_read_count = count_cluster_reads();

  for (std::size_t index = 0; index < kBootCount; ++index) {
    require_value(refresh_for_boot(index % hosts.size()));
    clock.advance_time(40ms);
  }

  EXPECT_LT(count_cluster_reads() - previous_read_count, 3 * kBootCount);
}

TEST_F(CatalogPeersTest, StaleHostFindsAChangeOnceAnyLeaseHasExpired) {
  is_first_mount_stale = true;
  enable_leases();
  start_hosts(2);

  for (Duration age = 0ms; age < 2s; age += 10ms) {
    require_value(run_until_complete(hosts[1].loop, hosts[1].catalog->refresh_from_repository()));
    update_first_mount();
    change_catalog();
    const TimePoint expiry_time = clock.get_time() + kLeaseExpiryDelay;
    clock.advance_time(std::min(age, kLeaseExpiryDelay));
    require_value(refresh_for_boot(0));
    clock.advance_time(std::max<Duration>(expiry_time - clock.get_time(), 0s));

    require_value(refresh_for_boot(0));
    ASSERT_TRUE(is_current(0)) << "age_ms=" << age / 1ms;
  }
}

TEST_F(CatalogPeersTest, OnlyABootWithALeaseAcceptsAnEarlierReadOfAPeer) {
  is_first_mount_stale = true;
  enable_leases();
  start_hosts(2);
  change_catalog();
  require_value(refresh_for_boot(0));
  ASSERT_FALSE(is_current(0));

  hosts[0].catalog->discard_lease();
  require_value(refresh_for_boot(0));
  EXPECT_TRUE(is_current(0));
  expect_refresh_to_see_a_change(0);
}

TEST_F(CatalogPeersTest, RestartedDaemonDoesNotVoteByAReadFromBeforeItsStart) {
  enable_leases();
  start_hosts(2);
  clock.advance_time(1s);
  RelayHost& host = hosts[0];
  host.array.set_unmounted(true);
  require_value(run_until_complete(hosts[1].loop, hosts[1].catalog->refresh_from_repository()));
  change_catalog();
  const auto catalog = require_value(run_until_complete(
      host.loop, open_catalog_reader(host.get_runtime(), host.array,
                                     LocalStorage{host.disk, host.executor, "."})));
  const auto peers =
      attach_catalog_peers(host.get_runtime(), *host.network, *catalog, host.name, *host.nodes);
  ASSERT_FALSE(catalog->can_vote());

  std::ignore = run_until_complete(host.loop, catalog->refresh_for_boot());

  EXPECT_TRUE(catalog->can_vote());
  EXPECT_EQ(catalog->get_catalog().sequence_number, repository.get_catalog().sequence_number);
}

TEST_F(CatalogPeersTest, QuorumOfEarlierStaleReadsDoesNotPreemptANewCurrentOne) {
  is_first_mount_stale = true;
  copy_host_count = 8;
  enable_leases();
  start_hosts(9);
  first_array.set_latency(10ms);
  array.set_latency(15ms);
  hosts[8].array.set_unmounted(true);
  change_catalog();
  clock.advance_time(kLeaseExpiryDelay);
  require_value(refresh_for_boot(1));
  hosts[8].array.set_unmounted(false);

  require_value(refresh_for_boot(0));

  EXPECT_TRUE(is_current(0));
}

TEST_F(CatalogPeersTest, IdleClusterRarelyReadsTheArrayAndFindsAnUnannouncedChange) {
  copy_host_count = 0;
  start_hosts(200);
  clock.advance_time(20s);
  const double previous_read_count = count_cluster_reads();
  clock.advance_time(20s);
  EXPECT_LT(count_cluster_reads() - previous_read_count, 20 * 30);

  change_catalog();
  clock.advance_time(7s);

  for (std::size_t index = 0; index < hosts.size(); ++index) EXPECT_TRUE(is_current(index));
}

TEST_F(CatalogPeersTest, BurstOfBootsCostsAboutOneCatalogReadPerBootAndNoConnection) {
  constexpr std::size_t kBootCount = 2000;
  start_hosts(150);
  for (std::size_t index = 0; index < hosts.size(); ++index) require_value(refresh_host(index));
  const double previous_read_count = count_cluster_reads();
  const std::uint64_t channel_count = network.get_statistics().channel_count;

  std::size_t success_count = 0;
  TaskScope tasks;
  for (std::size_t index = 0; index < kBootCount; ++index) {
    tasks.spawn_task(hosts[index % hosts.size()].catalog->refresh_catalog(),
                     [&](const Status& status) { success_count += status ? 1 : 0; });
    clock.advance_time(100us);
  }
  clock.advance_time(30ms);

  EXPECT_EQ(success_count, kBootCount);
  EXPECT_LT(count_cluster_reads() - previous_read_count, 1.2 * kBootCount);
  EXPECT_EQ(network.get_statistics().channel_count, channel_count);
}

TEST_F(CatalogPeersTest, CheckThatNoPeerHasAnsweredIsNoLease) {
  enable_leases();
  start_hosts(3);
  for (const std::size_t index : {0, 2}) hosts[index].server.reset();
  require_value(refresh_for_boot(1));

  change_catalog();
  require_value(refresh_for_boot(1));

  EXPECT_TRUE(is_current(1));
}

}  // namespace
}  // namespace bootcache
