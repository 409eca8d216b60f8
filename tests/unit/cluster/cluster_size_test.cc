#include "cluster/membership/ownership.h"
#include "cluster/peer/peer_client.h"
#include "common/async/async.h"
#include "common/log.h"
#include "support/failover_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

constexpr std::size_t kLargeHostCount = 120;

// Checks that an agent's traffic does not grow with the cluster. All durations are simulated time.
class ClusterSizeTest : public testing::Test, public FailoverCluster {
 protected:
  ClusterSizeTest() : FailoverCluster(kLargeHostCount, /*block_count=*/1000) { agents.resize(1); }

  static void SetUpTestSuite() { set_log_level(LogLevel::kError); }

  [[nodiscard]] std::uint64_t count_agent_channels() const {
    return network.get_statistics().channel_counts_by_client.at(&agents[0]->loop);
  }
  [[nodiscard]] std::uint64_t count_heartbeats() const {
    return network.get_statistics().heartbeat_count;
  }
};

TEST_F(ClusterSizeTest, SlowHandshakesDelayFurtherOnes) {
  network.set_conditions({.latency = 400ms});
  clock.advance_time(700ms);
  EXPECT_LT(count_agent_channels(), 20);
  clock.advance_time(10s);
  EXPECT_GE(count_agent_channels(), kLargeHostCount);
}

TEST_F(ClusterSizeTest, ProbesObeyTheLimitOnHandshakes) {
  for (const auto& node : nodes) node->loop.set_paused(true);
  agents[0]->peers->probe_members();
  clock.advance_time(900ms);
  EXPECT_LT(count_agent_channels(), 20);
}

TEST_F(ClusterSizeTest, FirstReadOfAnIsolatedHostWaitsForAtMostTwoTimeouts) {
  nodes[0]->loop.set_paused(true);
  network.set_host_isolated(get_host_name(0), true);
  start_read(/*host_index=*/0, /*block_index=*/0);
  clock.advance_time(1500ms);
  EXPECT_EQ(get_pending_read_count(), 0);
}

TEST_F(ClusterSizeTest, PreloadingWaitsForTheConnectionsUnlessADesktopJoins) {
  const auto fetch_block = [&](Demand& demand) {
    require_value(
        run_until_complete(agents[0]->loop, agents[0]->source->fetch_block(requests[0], demand)));
  };
  Demand joined_demand({.read_class = ReadClass::kPreload});
  agents[0]->loop.post_delayed_callback(1ms,
                                        [&] { joined_demand.add_priority({.waiter_count = 1}); });
  fetch_block(joined_demand);
  EXPECT_LT(count_agent_channels(), 20);
  Demand demand({.read_class = ReadClass::kPreload});
  fetch_block(demand);
  EXPECT_EQ(count_agent_channels(), kLargeHostCount);
}

TEST_F(ClusterSizeTest, HandshakeThatFailsLateIsRepeated) {
  network.set_path_blocked(get_host_name(1), get_host_name(0), true);
  clock.advance_time(10s);
  network.reset_channels(get_host_name(1));
  network.heal_partitions();
  clock.advance_time(10s);
  EXPECT_EQ(count_agent_channels(), kLargeHostCount + 1);
}

TEST_F(ClusterSizeTest, LateMethodReplyProbesNoOtherNode) {
  clock.advance_time(2s);
  const std::uint64_t old_heartbeat_count = count_heartbeats();
  nodes[1]->loop.set_paused(true);
  const Fingerprint key = requests[list_owned_blocks(1).front()].fingerprint;
  EXPECT_TRUE(run_until_complete(agents[0]->loop,
                                 agents[0]->source->call_owner(key, {.method = "status"})));
  EXPECT_LT(count_heartbeats() - old_heartbeat_count, 5);
}

TEST_F(ClusterSizeTest, ProbesOfAllMembersAreRateLimitedAfterABurst) {
  clock.advance_time(2s);
  const auto client = make_peer_client(agents[0]->get_runtime(), *agents[0]->network);
  std::vector<NetworkAddress> addresses;
  for (const ClusterNode& node : list_owning_nodes(repository.get_catalog()))
    addresses.push_back(node.address);
  client->set_members(addresses);
  client->connect_members();
  clock.advance_time(1s);
  const auto count_probes = [&](int call_count) {
    const std::uint64_t old_heartbeat_count = count_heartbeats();
    for (int index = 0; index < call_count; ++index) {
      client->probe_members();
      clock.advance_time(50ms);
    }
    return count_heartbeats() - old_heartbeat_count;
  };
  EXPECT_EQ(count_probes(3), 3 * kLargeHostCount);
  EXPECT_NEAR(count_probes(200), 10 * 500, kLargeHostCount);
}

TEST_F(ClusterSizeTest, ManyDeadNodesGetFewConnectionsAndAreUsedOnceTheyStart) {
  clock.advance_time(2s);
  for (auto& node : nodes) node.reset();
  start_read(/*host_index=*/0, list_owned_blocks(1).front());
  clock.advance_time(30s);
  ASSERT_EQ(sum_agent_metric("bootcache_peer_unhealthy_nodes"), kLargeHostCount);
  const std::uint64_t old_channel_count = count_agent_channels();
  clock.advance_time(30s);
  EXPECT_LT(count_agent_channels() - old_channel_count, 30 * 30);

  start_node(2);
  clock.advance_time(100ms);
  start_read(/*host_index=*/0, list_owned_blocks(2).front());
  clock.advance_time(100ms);
  EXPECT_EQ(get_pending_read_count(), 0);
  EXPECT_EQ(sum_agent_metric("bootcache_cluster_fallback_reads_total"), 1);
}

}  // namespace
}  // namespace bootcache
