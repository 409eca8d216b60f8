#include "cluster/fetch/agent_group.h"

#include <gtest/gtest.h>

#include <numeric>

#include "common/async/async.h"
#include "common/log.h"
#include "profile/boot_profile.h"
#include "repository/versions.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

Catalog make_catalog(std::size_t agent_count, std::size_t node_count) {
  Catalog catalog;
  for (std::size_t index = 0; index < agent_count; ++index) {
    Host host{.name = fmt::format("host{}", index)};
    host.agent_address = {host.name, 7001};
    if (index < node_count) host.node_address = {host.name, 7000};
    catalog.hosts[host.name] = host;
  }
  return catalog;
}

TEST(GroupMembersTest, GroupsPartitionTheAgentsAndHave8To16Members) {
  for (const std::size_t agent_count : {8, 16, 17, 33, 150, 1000}) {
    const Catalog catalog = make_catalog(agent_count, /*node_count=*/2);
    std::map<std::string, std::vector<ClusterNode>> groups;
    for (const auto& [name, host] : catalog.hosts) groups[name] = list_group_members(catalog, name);
    for (const auto& [name, members] : groups) {
      EXPECT_GE(members.size(), 8);
      EXPECT_LE(members.size(), 16);
      EXPECT_EQ(std::ranges::count(members, name, &ClusterNode::name), 1);
      for (const ClusterNode& member : members) ASSERT_EQ(groups.at(member.name), members);
    }
  }
}

TEST(GroupMembersTest, SiteWithFewAgentsOrManyNodesHasNoGroups) {
  EXPECT_TRUE(list_group_members(make_catalog(150, 150), "host0").empty());
  EXPECT_TRUE(list_group_members(make_catalog(39, 10), "host0").empty());
  EXPECT_TRUE(list_group_members(make_catalog(7, 1), "host0").empty());
  EXPECT_TRUE(list_group_members(make_catalog(20, 0), "host0").empty());
}

TEST(GroupMembersTest, GroupStaysWithinASiteThatHasItsOwnNode) {
  Catalog catalog = make_catalog(/*agent_count=*/20, /*node_count=*/2);
  for (int index = 10; index < 20; ++index)
    catalog.remote_sites[fmt::format("host{}", index)] = "north";
  EXPECT_TRUE(list_group_members(catalog, "host10").empty());
  catalog.remote_sites["host1"] = "north";
  EXPECT_EQ(list_group_members(catalog, "host10").size(), 11);
  EXPECT_EQ(list_group_members(catalog, "host0").size(), 9);
}

// One node and eight agents. The image's stored profile lists all its blocks. All durations are
// simulated time.
class AgentGroupTest : public testing::Test {
 protected:
  static constexpr std::size_t kAgentCount = 8;
  static constexpr std::uint32_t kBlockCount = 200;

  AgentGroupTest() {
    set_log_level(LogLevel::kOff);
    cluster.repository.publish_image("lab", content);
    BlockIndexes blocks(kBlockCount);
    std::iota(blocks.begin(), blocks.end(), 0);
    require_value(store_profile(cluster.repository.get_writer(), {.name = "lab"},
                                encode_stored_profile(blocks)));
  }

  void add_agents(std::size_t count) {
    AgentOptions options{.use_preloading = false};
    options.prefetch.use_readahead = false;
    for (; count > 0; --count) cluster.add_host({.node = std::nullopt, .agent = options});
  }

  // The hosts with indexes 1 to kAgentCount get the agents.
  void start_daemons() {
    cluster.add_host({.agent = std::nullopt});
    add_agents(kAgentCount);
    cluster.start_daemons();
  }

  Task<> read_image(std::size_t host_index) {
    SimulatedHost& host = cluster.hosts[host_index];
    require_value(co_await host.control.create_desktops(request));
    SimulatedClient client(host.hypervisor, "desktop");
    require_value(co_await client.open_disk());
    for (std::uint64_t offset = 0; offset < content.size(); offset += kBlockSize) {
      const TimePoint start_time = cluster.loop.get_time();
      const DiskReply reply =
          require_value(co_await client.run_request({.range = {offset, kBlockSize}}));
      longest_read = std::max(longest_read, cluster.loop.get_time() - start_time);
      EXPECT_TRUE(std::ranges::equal(reply.segments.at(0).bytes,
                                     ByteSpan(content).subspan(offset, kBlockSize)));
      co_await sleep_for(cluster.loop, 5ms);
    }
  }

  // Boots a desktop on each of the first `host_count` agents at the same time.
  void boot_desktops(std::size_t host_count) {
    run_until_complete(cluster.loop, run_concurrently(cluster.loop, host_count, host_count,
                                                      [this](std::size_t index) {
                                                        return read_image(index + 1);
                                                      }));
  }

  double sum_cluster_metric(std::string_view name) {
    double sum = 0;
    for (SimulatedDaemon* daemon : cluster.list_daemons()) {
      if (daemon->is_ready())
        sum += sum_metric(daemon->get_process()->metrics.export_values(), name);
    }
    return sum;
  }
  double get_node_copy_count() {
    return sum_cluster_metric("bootcache_node_sent_bytes_total") / content.size();
  }

  SimulatedCluster cluster{/*seed=*/1};
  const Bytes content = make_random_bytes(kBlockCount * kBlockSize, /*seed=*/1);
  const CreateDesktopsRequest request{.ids = {"desktop"}, .settings = {.image = {.name = "lab"}}};
  Duration longest_read{};
};

TEST_F(AgentGroupTest, NodeSendsUnderTwoCopiesToEightHosts) {
  start_daemons();
  boot_desktops(kAgentCount);
  EXPECT_LT(get_node_copy_count(), 2);
  EXPECT_EQ(sum_cluster_metric("bootcache_cluster_fallback_reads_total"), 0);
}

TEST_F(AgentGroupTest, AgentsWithoutDesktopsDistributeTheirShares) {
  start_daemons();
  boot_desktops(1);
  const double copy_count = get_node_copy_count();
  run_until_complete(cluster.loop, read_image(2));
  EXPECT_LT(get_node_copy_count() - copy_count, 0.75);
}

TEST_F(AgentGroupTest, PausedKilledAndSlowDistributorsDelayNoRead) {
  start_daemons();
  cluster.hosts[6].agent->set_paused(true);
  cluster.hosts[7].agent->kill_process();
  cluster.network.set_send_delay(cluster.hosts[8].name, 300ms);
  boot_desktops(5);
  EXPECT_LT(longest_read, 50ms);
  EXPECT_GT(sum_cluster_metric("bootcache_cluster_group_blocks_total"), kBlockCount);
}

TEST_F(AgentGroupTest, DistributorThatCannotReachTheNodeDoesNotReadTheArray) {
  start_daemons();
  cluster.network.set_path_blocked(cluster.hosts[8].name, cluster.hosts[0].name, true);
  boot_desktops(kAgentCount - 1);
  cluster.clock.advance_time(20s);
  EXPECT_LT(longest_read, 50ms);
  EXPECT_EQ(sum_cluster_metric("bootcache_cluster_fallback_reads_total"), 0);
}

}  // namespace
}  // namespace bootcache
