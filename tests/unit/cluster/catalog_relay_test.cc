#include "cluster/catalog_relay.h"

#include <deque>

#include "support/simulated_network.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

class CatalogRelayTest : public testing::Test, protected RepositoryFixture {
 protected:
  // A node that only reads and relays the catalog.
  struct RelayHost : SimulatedProcess {
    RelayHost(CatalogRelayTest& test, std::size_t index)
        : SimulatedProcess(test.clock, index + 1),
          name(fmt::format("host{}", index)),
          network(test.network.attach_process(loop, name)),
          array(index == 0 ? test.first_array : test.array, loop) {}

    std::string name;
    std::unique_ptr<Network> network;
    SimulatedArrayClient array;
    SimulatedFileSystem disk;
    std::unique_ptr<CatalogReader> catalog;
    MethodTable methods;
    std::unique_ptr<RpcServer> server;
  };

  void start_hosts(std::size_t host_count) {
    while (hosts.size() < host_count) {
      const RelayHost& host = hosts.emplace_back(*this, hosts.size());
      repository.add_host({.name = host.name, .node_address = NetworkAddress{host.name, 7000}});
    }
    update_first_mount();
    for (RelayHost& host : hosts) {
      host.catalog = require_value(run_until_complete(
          host.loop,
          open_daemon_catalog(
              {host.get_runtime(), *host.network, host.array, {host.disk, host.executor, "."}},
              host.name)));
      add_catalog_method(host.methods, host.loop, *host.catalog);
      host.server =
          require_value(start_rpc_server(host.get_runtime(), *host.network,
                                         NetworkAddress{host.name, 7000}, host.methods, nullptr));
    }
  }

  // The mount of host0 is a copy of the repository.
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

  std::uint64_t image_seed = 0;
  bool is_first_mount_stale = false;
  SimulatedNetwork network{clock};
  SimulatedFileSystem first_mount;
  SimulatedArray first_array{clock, first_mount, "."};
  std::deque<RelayHost> hosts;
};

TEST_F(CatalogRelayTest, HungMountDelaysOnlyTheFirstRefresh) {
  start_hosts(3);
  hosts[1].array.set_hung(true);

  EXPECT_LT(expect_refresh_to_see_a_change(1), 1300ms);
  EXPECT_LT(expect_refresh_to_see_a_change(1), 10ms);

  clock.advance_time(kRepositoryTimeout);
  EXPECT_TRUE(has_error(hosts[1].catalog->get_repository_status(), ErrorCode::kTimeout));
  change_catalog();
  clock.advance_time(2s);
  EXPECT_TRUE(is_current(1));
}

TEST_F(CatalogRelayTest, PeerRevealsAStaleMountToARefreshAndToPolling) {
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

TEST_F(CatalogRelayTest, StalePeerDoesNotPreemptASlowerCurrentMount) {
  is_first_mount_stale = true;
  start_hosts(2);
  array.set_latency(500ms);

  expect_refresh_to_see_a_change(1);
}

TEST_F(CatalogRelayTest, PeerThatIsBehindTheCallerIsRefused) {
  is_first_mount_stale = true;
  start_hosts(2);
  expect_refresh_to_see_a_change(1);
  hosts[1].array.set_unmounted(true);

  EXPECT_TRUE(has_error(refresh_host(1), ErrorCode::kNotFound));
}

TEST_F(CatalogRelayTest, RefreshWaitsUntilAnyHostCanReadTheRepository) {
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

TEST_F(CatalogRelayTest, SilentPeersDelayOnlyTheFirstRefresh) {
  start_hosts(20);
  network.set_host_isolated("host1", true);

  EXPECT_LE(expect_refresh_to_see_a_change(1), 1s);
  for (int refresh_count = 0; refresh_count < 10; ++refresh_count) {
    EXPECT_LT(expect_refresh_to_see_a_change(1), 10ms);
    clock.advance_time(5s);
  }
}

TEST_F(CatalogRelayTest, PollingFindsTheOnlyPeerThatHasTheMethod) {
  start_hosts(30);
  for (std::size_t index = 0; index + 1 < hosts.size(); ++index) hosts[index].methods.clear();
  EXPECT_LT(expect_refresh_to_see_a_change(2), 20ms);

  hosts[1].array.set_unmounted(true);
  clock.advance_time(60s);

  EXPECT_LT(expect_refresh_to_see_a_change(1), 10ms);
}

TEST_F(CatalogRelayTest, CallsPerRefreshAreBoundedInALargeCluster) {
  start_hosts(200);
  const auto count_calls = [&] {
    const std::uint64_t channel_count = network.get_statistics().channel_count;
    std::ignore = refresh_host(1);
    return network.get_statistics().channel_count - channel_count;
  };
  EXPECT_EQ(count_calls(), 1);

  for (RelayHost& host : hosts) host.array.set_unmounted(true);
  EXPECT_EQ(count_calls(), 8);
}

}  // namespace
}  // namespace bootcache
