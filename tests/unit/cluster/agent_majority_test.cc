#include "cluster/catalog/agent_majority.h"

#include "cluster/catalog/catalog_peers.h"
#include "common/async/async.h"
#include "common/log.h"
#include "repository/removal.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// Routes the channels for one address to another machine.
struct ReroutedNetwork final : Network {
  ReroutedNetwork(std::unique_ptr<Network> inner_network, std::string from, std::string to)
      : network(std::move(inner_network)), from_host(std::move(from)), to_host(std::move(to)) {}

  std::unique_ptr<Channel> open_channel(const Endpoint& endpoint,
                                        ChannelHandler& handler) override {
    NetworkAddress address = std::get<NetworkAddress>(endpoint);
    if (address.host == from_host) address.host = to_host;
    return network->open_channel(address, handler);
  }
  Result<std::unique_ptr<ChannelListener>> start_listener(const Endpoint& endpoint,
                                                          AcceptFunction on_accept) override {
    return network->start_listener(endpoint, std::move(on_accept));
  }
  std::vector<std::string> get_key_ids() override { return network->get_key_ids(); }

  std::unique_ptr<Network> network;
  std::string from_host;
  std::string to_host;
};

class AgentMajorityTest : public testing::Test {
 protected:
  // A boot identifies its version by the disk's size.
  static constexpr std::uint64_t kBytesPerVersion = 4096;
  // After this time, an agent's next identity check is most of a minute away.
  static constexpr Duration kIdentityCheckDuration = 10s;

  AgentMajorityTest() {
    set_log_level(LogLevel::kOff);
    cluster.repository.publish_image("lab", Bytes(kBytesPerVersion));
    add_hosts(3);
    require_value(writer.append_record(SetOutageBootsRecord{.is_enabled = true}));
    require_value(announce_catalog());
    require_value(run_until_complete(cluster.loop,
                                     cluster.hosts[0].control.create_desktops(
                                         {.ids = {"d1"}, .settings = {.image = {.name = "lab"}}})));
  }

  void add_hosts(std::size_t host_count) {
    while (host_count-- > 0) cluster.add_host({.node = std::nullopt});
    cluster.start_daemons();
  }

  Status announce_catalog(FormerVoters former_voters = FormerVoters::kMayRun) {
    return run_until_complete(
               cluster.loop, announce_change(cluster.runtime, network.get(), writer, former_voters))
        .majority_status;
  }

  Status publish_version_2() {
    cluster.repository.publish_image("lab", Bytes(2 * kBytesPerVersion));
    return announce_catalog();
  }

  // Separates the first `host_count` hosts from the array, the other hosts and the commands.
  void isolate_hosts(std::size_t host_count) {
    std::vector<std::string> names;
    for (std::size_t index = 0; index < host_count; ++index) {
      names.push_back(cluster.hosts[index].name);
      cluster.hosts[index].agent->set_array_hung(true);
    }
    cluster.network.heal_partitions();
    cluster.network.partition_hosts(names);
  }

  // Host 0 gets a lease, while commands reach a long-running second agent at its address.
  void take_over_address_of_lease_holder() {
    cluster.hosts.emplace_back(cluster, "second", SimulatedHostOptions{.node = std::nullopt});
    cluster.start_daemons();
    cluster.clock.advance_time(kIdentityCheckDuration);
    network = std::make_unique<ReroutedNetwork>(std::move(network), "host0", "second");
    ASSERT_EQ(boot_version(), 1);
    reset_desktop();
  }

  void reset_desktop() {
    require_value(
        run_until_complete(cluster.loop, cluster.hosts[0].control.reset_desktops({.ids = {"d1"}})));
  }

  // Returns the version that host 0 boots within 5 s, or 0.
  std::uint64_t boot_version() {
    SimulatedClient client(cluster.hosts[0].hypervisor, "d1");
    const auto size_bytes = run_until_complete(
        cluster.loop, apply_timeout(cluster.loop, client.open_disk(), 5s,
                                    make_error(ErrorCode::kTimeout, "the boot waits")));
    return size_bytes.value_or(0) / kBytesPerVersion;
  }

  SimulatedCluster cluster{1};
  RepositoryWriter& writer = cluster.repository.get_writer();
  std::unique_ptr<Network> network = cluster.network.attach_process(cluster.loop, "command");
};

TEST_F(AgentMajorityTest, HostThatMissedAPublishGetsItFromAVoterAndMarksTheBoot) {
  isolate_hosts(1);
  require_value(publish_version_2());
  isolate_hosts(3);

  EXPECT_EQ(boot_version(), 2);

  const auto boots = run_until_complete(cluster.loop, cluster.hosts[0].control.list_boots({}));
  EXPECT_TRUE(require_value(boots).at(0).began_in_outage);
}

TEST_F(AgentMajorityTest, BootWhileTheArrayAnswersIsNotMarked) {
  EXPECT_EQ(boot_version(), 1);

  const auto boots = run_until_complete(cluster.loop, cluster.hosts[0].control.list_boots({}));
  EXPECT_FALSE(require_value(boots).at(0).began_in_outage);
}

TEST_F(AgentMajorityTest, BootSharesARecentCheckUntilAPublishHasReturned) {
  cluster.clock.advance_time(kIdentityCheckDuration);
  ASSERT_EQ(boot_version(), 1);
  reset_desktop();
  isolate_hosts(1);
  cluster.hosts[0].agent->set_array_unavailable(true);
  EXPECT_EQ(boot_version(), 1);
  reset_desktop();

  // Without the key, the command fails to reach any agent without a delay.
  require_value(writer.append_record(SetOutageBootsRecord{.is_enabled = false}));
  cluster.repository.publish_image("lab", Bytes(2 * kBytesPerVersion));
  run_until_complete(
      cluster.loop,
      announce_change(cluster.runtime, make_error(ErrorCode::kNotFound, "no key"), writer));

  EXPECT_EQ(boot_version(), 0);
}

TEST_F(AgentMajorityTest, PublishThatEveryDaemonConfirmsTakesLessThan700Milliseconds) {
  ASSERT_EQ(boot_version(), 1);
  reset_desktop();
  const TimePoint start_time = cluster.clock.get_time();

  require_value(publish_version_2());

  EXPECT_LT(cluster.clock.get_time() - start_time, 700ms);
  EXPECT_EQ(boot_version(), 2);
}

TEST_F(AgentMajorityTest, PublishWaitsForTheLeaseOfARemovedAgent) {
  require_value(writer.append_record(SetOutageBootsRecord{.is_enabled = false}));
  require_value(announce_catalog());
  cluster.clock.advance_time(kIdentityCheckDuration);
  ASSERT_EQ(boot_version(), 1);
  reset_desktop();

  require_value(force_host_removal(writer, "host0"));
  require_value(publish_version_2());

  EXPECT_NE(boot_version(), 1);
}

TEST_F(AgentMajorityTest, PublishWaitsForTheLeaseOfAnAgentWhoseAddressWasTakenOver) {
  take_over_address_of_lease_holder();

  require_value(publish_version_2());

  EXPECT_EQ(boot_version(), 2);
}

TEST_F(AgentMajorityTest, PublishWaitsForALeaseThatRestartedPeersHaveNoRecordOf) {
  take_over_address_of_lease_holder();
  for (const std::size_t index : {1, 2}) cluster.hosts[index].agent->kill_process();
  cluster.start_daemons();

  require_value(publish_version_2());

  EXPECT_EQ(boot_version(), 2);
}

TEST_F(AgentMajorityTest, PublishWaitsForTheLeaseOfAnAgentThatWasReplacedWithAllItsPeers) {
  cluster.hosts.emplace_back(cluster, "second", SimulatedHostOptions{.node = std::nullopt});
  // No host of the main site asks a remote one, so the replacement knows of no check of host 0.
  require_value(writer.append_record(SetSiteRecord{"second", "branch"}));
  cluster.start_daemons();
  cluster.clock.advance_time(kIdentityCheckDuration);
  for (const char* name : {"host0", "host1", "host2"})
    network = std::make_unique<ReroutedNetwork>(std::move(network), name, "second");
  ASSERT_EQ(boot_version(), 1);
  reset_desktop();

  require_value(publish_version_2());

  EXPECT_EQ(boot_version(), 2);
}

TEST(OnlyHostTest, PublishDoesNotWaitBecauseTheHostHasNoLease) {
  SimulatedCluster cluster{1};
  RepositoryWriter& writer = cluster.repository.get_writer();
  require_value(writer.append_record(SetOutageBootsRecord()));
  cluster.repository.publish_image("lab", Bytes(4096));
  SimulatedHost& host = cluster.add_host({});
  cluster.start_daemons();
  require_value(run_until_complete(
      cluster.loop,
      host.control.create_desktops({.ids = {"d1", "d2"}, .settings = {.image = {.name = "lab"}}})));
  SimulatedClient first_client(host.hypervisor, "d1");
  SimulatedClient second_client(host.hypervisor, "d2");
  const TimePoint start_time = cluster.clock.get_time();
  ASSERT_EQ(require_value(run_until_complete(cluster.loop, first_client.open_disk())), 4096);

  cluster.repository.publish_image("lab", Bytes(8192));
  run_until_complete(
      cluster.loop,
      announce_change(cluster.runtime, make_error(ErrorCode::kNotFound, "no key"), writer));

  EXPECT_EQ(require_value(run_until_complete(cluster.loop, second_client.open_disk())), 8192);
  EXPECT_LT(cluster.clock.get_time() - start_time, kCatalogLeaseDuration);
}

TEST_F(AgentMajorityTest, HalfOfTheAgentsAreNoMajority) {
  add_hosts(1);
  require_value(announce_catalog());
  isolate_hosts(2);
  EXPECT_TRUE(has_error(publish_version_2(), ErrorCode::kUnavailable, "only 2 of 4 agents"));
  EXPECT_EQ(boot_version(), 0);
}

TEST_F(AgentMajorityTest, PublishFailsWhileAMajorityCanBootWithoutIt) {
  isolate_hosts(2);
  EXPECT_TRUE(has_error(publish_version_2(), ErrorCode::kUnavailable, "only 1 of 3 agents"));
  EXPECT_EQ(boot_version(), 1);
}

TEST_F(AgentMajorityTest, MainSiteNeverWaitsForRemoteHosts) {
  add_hosts(4);
  for (int index = 3; index < 7; ++index)
    require_value(writer.append_record(SetSiteRecord{fmt::format("host{}", index), "branch"}));
  require_value(announce_catalog());
  cluster.network.partition_hosts({"host3", "host4", "host5", "host6"});
  require_value(publish_version_2());

  const TimePoint start_time = cluster.clock.get_time();
  EXPECT_EQ(boot_version(), 2);
  EXPECT_LT(cluster.clock.get_time() - start_time, 100ms);

  reset_desktop();
  isolate_hosts(3);
  EXPECT_EQ(boot_version(), 2);
}

TEST_F(AgentMajorityTest, RestartedAgentsDoNotVote) {
  isolate_hosts(3);
  for (const std::size_t index : {1, 2}) cluster.hosts[index].agent->kill_process();
  cluster.start_daemons();
  EXPECT_EQ(boot_version(), 0);
}

TEST_F(AgentMajorityTest, RestartedAgentBootsWithTheVotesOfTheOthers) {
  isolate_hosts(3);
  cluster.hosts[0].agent->kill_process();
  cluster.start_daemons();
  EXPECT_EQ(boot_version(), 1);
}

TEST_F(AgentMajorityTest, AddedAgentsAreNoSubstituteForTheFormerMajority) {
  isolate_hosts(2);
  add_hosts(4);
  EXPECT_TRUE(has_error(publish_version_2(), ErrorCode::kUnavailable, "earlier host list"));
  EXPECT_TRUE(has_error(announce_catalog(), ErrorCode::kUnavailable, "earlier host list"));
}

TEST_F(AgentMajorityTest, VoteThatBringsALongerListNeedsAMajorityOfThatList) {
  // Unlike an agent's, this reader has no peers from which it could learn the list before the vote.
  SimulatedProcess process(cluster.clock, /*seed=*/1);
  SimulatedArrayClient array(cluster.array, process.loop);
  const auto catalog = require_value(run_until_complete(
      process.loop, open_catalog_reader(process.get_runtime(), array, std::nullopt)));
  array.set_hung(true);
  add_hosts(4);
  require_value(announce_catalog());
  isolate_hosts(3);
  require_value(publish_version_2());

  const auto host_network = cluster.network.attach_process(process.loop, "host0");
  const auto agents = make_peer_client(process.get_runtime(), *host_network);
  const auto peers =
      attach_catalog_peers(process.get_runtime(), *host_network, *catalog, "host0", *agents);
  EXPECT_TRUE(
      has_error(run_until_complete(process.loop, collect_votes(process.loop, *agents, *catalog)),
                ErrorCode::kUnavailable, "3 of 7"));
}

TEST_F(AgentMajorityTest, LostFormerMajorityNeedsTheOperatorsDeclarationOnce) {
  for (const std::size_t index : {0, 1}) {
    cluster.hosts[index].agent->kill_process();
    require_value(force_host_removal(writer, cluster.hosts[index].name));
  }
  EXPECT_TRUE(has_error(announce_catalog(), ErrorCode::kUnavailable, "--confirm-agents-stopped"));

  require_value(announce_catalog(FormerVoters::kHaveStopped));

  require_value(publish_version_2());
}

TEST_F(AgentMajorityTest, DisabledOptionNeedsAgentsUntilHalfOfThemKnowIt) {
  isolate_hosts(2);
  require_value(writer.append_record(SetOutageBootsRecord{.is_enabled = false}));
  EXPECT_FALSE(publish_version_2());

  cluster.network.heal_partitions();
  require_value(announce_catalog());

  isolate_hosts(3);
  require_value(announce_catalog());
  EXPECT_EQ(boot_version(), 0);
}

TEST_F(AgentMajorityTest, RepositoryThatAwaitsClusterRestoreStopsOutageBoots) {
  const Bytes backup = require_value(cluster.array_file_system.read_file("/repository/catalog"));
  require_value(publish_version_2());
  require_value(writer.append_record(ResetLabelRecord{.label = "B12"}));
  require_value(announce_catalog());
  require_value(cluster.array_file_system.replace_file("/repository/catalog", backup));
  cluster.clock.advance_time(kMaxPeerReadAge);  // Until then, peers may answer from earlier reads.

  EXPECT_EQ(boot_version(), 0);
}

}  // namespace
}  // namespace bootcache
