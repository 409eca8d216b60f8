#include "node/site_uplink.h"
#include "profile/plan_protocol.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

// host0 and host1 are at the main site, and host2 to host4 at "north", behind a link that carries
// 381 blocks per second with a round trip of 20 ms.
class SiteTest : public NodeFixture {
 protected:
  static constexpr std::size_t kMainHostCount = 2;
  static constexpr std::size_t kHostCount = 5;
  static constexpr Duration kRoundTrip = 20ms;

  // Routes requests as the agent of its host does, without a host cache.
  struct Client : SimulatedProcess {
    Client(SimulatedCluster& cluster, const std::string& name)
        : SimulatedProcess(cluster.clock, cluster.random()),
          network(cluster.network.attach_process(loop, name)),
          array(cluster.array, loop),
          catalog(require_value(
              run_until_complete(loop, open_catalog_reader(get_runtime(), array, std::nullopt)))),
          source(make_cluster_source(get_runtime(), *peers, *catalog, array, *fallback,
                                     kDefaultReadRetryTimeout, nullptr, {name})) {}

    std::unique_ptr<Network> network;
    SimulatedArrayClient array;
    std::unique_ptr<CatalogReader> catalog;
    std::unique_ptr<PeerClient> peers = make_peer_client(get_runtime(), *network);
    std::unique_ptr<ArraySource> fallback = make_array_source(get_runtime(), array, *catalog);
    std::unique_ptr<ClusterSource> source;
    Duration longest_read_time{};
    std::size_t declined_count = 0;
    TaskScope reads;
  };

  // The daemons outlive `link`, and send resets when they are destroyed.
  void TearDown() override {
    for (const SimulatedHost& host : cluster.hosts)
      cluster.network.set_site_link(host.name, nullptr);
  }

  void start_cluster(bool registers_sites = true) {
    for (std::size_t index = 0; index < kHostCount; ++index) {
      register_node();
      if (index < kMainHostCount) continue;
      cluster.network.set_site_link(cluster.hosts[index].name, &link);
      if (registers_sites) cluster.repository.set_host_site(cluster.hosts[index].name, "north");
    }
    cluster.start_daemons();
    for (const SimulatedHost& host : cluster.hosts) clients.emplace_back(cluster, host.name);
    cluster.clock.advance_time(1s);
  }

  Task<> fetch_block(Client& client, std::size_t block_index, Priority priority) {
    const TimePoint start_time = cluster.clock.get_time();
    Demand demand(priority);
    const auto fetched = co_await client.source->fetch_block(requests[block_index], demand);
    if (!fetched && priority.is_speculative()) {
      ++client.declined_count;
      co_return;
    }
    EXPECT_TRUE(fetched && verify_block(requests[block_index], fetched->block, "node"));
    if (priority.is_urgent()) {
      client.longest_read_time =
          std::max(client.longest_read_time, cluster.clock.get_time() - start_time);
    }
  }

  void start_reads(std::size_t host_index, std::size_t begin_index, std::size_t end_index,
                   Priority priority = {.waiter_count = 1}, std::size_t concurrency = 1) {
    Client& client = clients[host_index];
    client.reads.spawn_task(run_concurrently(
        client.loop, end_index - begin_index, concurrency, [=, this, &client](std::size_t index) {
          return fetch_block(client, begin_index + index, priority);
        }));
  }

  bool wait_for_reads(std::size_t host_index, Duration timeout = 1min) {
    return cluster.clock.wait_until([&] { return clients[host_index].reads.is_empty(); }, timeout);
  }

  void read_on_hosts(const std::vector<std::size_t>& host_indexes, std::size_t begin_index = 0,
                     std::size_t end_index = kBlockCount) {
    for (const std::size_t index : host_indexes) start_reads(index, begin_index, end_index);
    for (const std::size_t index : host_indexes) EXPECT_TRUE(wait_for_reads(index));
  }

  // The array is behind the link too.
  void set_link_cut(bool is_cut) {
    is_cut ? cluster.network.partition_hosts({"host2", "host3", "host4"})
           : cluster.network.heal_partitions();
    for (std::size_t index = kMainHostCount; index < kHostCount; ++index) {
      get_node(index).set_array_hung(is_cut);
      clients[index].array.set_hung(is_cut);
    }
  }

  Result<PlanSyncReply> sync_plan(std::size_t host_index, const PlanSyncRequest& request) {
    return decode_sync_reply(TRY(
        run_until_complete(clients[host_index].loop,
                           clients[host_index].source->call_owner(
                               version.digest, {kSyncPlanMethod, encode_sync_request(request)}))));
  }

  SiteLink link{.latency = kRoundTrip / 2};
  std::deque<Client> clients;
};

TEST_F(SiteTest, EachBlockCrossesTheLinkOnceAndTheArrayIsReadOnce) {
  start_cluster();
  read_on_hosts({0, 1, 2, 3, 4});
  EXPECT_EQ(count_array_reads(), kBlockCount);
  EXPECT_EQ(link.received_block_count, kBlockCount);
  EXPECT_EQ(link.sent_block_count, 0);
  EXPECT_LT(clients[0].longest_read_time, kRoundTrip);
}

TEST_F(SiteTest, SiteWithoutActiveNodesUsesTheMainSite) {
  start_cluster();
  for (const char* name : {"host2", "host3", "host4"})
    cluster.repository.set_host_drained(name, true);
  cluster.clock.advance_time(5s);
  read_on_hosts({0, 2});
  EXPECT_EQ(count_array_reads(), kBlockCount);
  EXPECT_EQ(clients[2].metrics.export_values().at("bootcache_link_received_bytes_total"),
            kBlockCount * kBlockSize);
}

TEST_F(SiteTest, PlannedBlocksFillTheLinkAndHardlyDelayDemandReads) {
  start_cluster();
  read_on_hosts({0});
  const TimePoint start_time = cluster.clock.get_time();
  start_reads(2, 20, kBlockCount, {.read_class = ReadClass::kPrefetch}, /*concurrency=*/256);
  read_on_hosts({3}, 0, 20);
  ASSERT_TRUE(wait_for_reads(2));
  EXPECT_LT(to_seconds(cluster.clock.get_time() - start_time),
            1.15 * kBlockCount * kBlockSize / link.bytes_per_second);
  // Without the windows, the link would queue 670 ms.
  EXPECT_LT(clients[3].longest_read_time, kRoundTrip + 3 * LinkScheduler::kBootTargetDelay);
}

TEST_F(SiteTest, SaturatedLinkCausesNoFailover) {
  link.bytes_per_second = 2.5e6;
  start_cluster();
  read_on_hosts({0});
  for (std::size_t index = 0; index < 3; ++index)
    start_reads(2 + index, 200 * index, 200 * (index + 1), {.waiter_count = 1},
                /*concurrency=*/200);
  for (std::size_t index = 2; index < kHostCount; ++index) EXPECT_TRUE(wait_for_reads(index));
  EXPECT_EQ(link.received_block_count, kBlockCount);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(SiteTest, PreloadsAndSpeculationYieldToPlannedBlocks) {
  start_cluster();
  read_on_hosts({0});
  start_reads(2, 0, 300, {.read_class = ReadClass::kPrefetch}, /*concurrency=*/256);
  cluster.clock.advance_time(200ms);
  start_reads(3, 300, 550, kIdlePreload, /*concurrency=*/256);
  start_reads(4, 550, kBlockCount, kIdlePrefetch, /*concurrency=*/50);
  ASSERT_TRUE(wait_for_reads(2));
  EXPECT_LT(link.received_block_count, 330);
  EXPECT_EQ(clients[4].declined_count, 50);
  EXPECT_TRUE(wait_for_reads(3));
}

TEST_F(SiteTest, WholeVersionIsPreloadedOnlyWhileTheLinkIsIdle) {
  use_preloading = true;
  start_cluster();
  for (std::size_t index = 0; index < 100; ++index) {
    read_on_hosts({2}, index, index + 1);
    cluster.clock.advance_time(50ms);
  }
  EXPECT_LT(link.received_block_count, 110);  // The map has a few blocks.
  cluster.clock.advance_time(10s);
  const std::uint64_t preloaded_count = link.received_block_count;
  read_on_hosts({2});
  EXPECT_EQ(link.received_block_count, preloaded_count);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(SiteTest, CutLinkLeavesBothSitesTheirBlocks) {
  start_cluster();
  read_on_hosts({2}, 0, 100);
  set_link_cut(true);
  start_reads(3, 100, 200, {.waiter_count = 1}, /*concurrency=*/10);
  start_reads(4, 100, 200, {.waiter_count = 1}, /*concurrency=*/10);
  read_on_hosts({0}, 0, 200);
  EXPECT_LT(clients[0].longest_read_time, kRoundTrip);
  EXPECT_FALSE(wait_for_reads(3, 30s));
  clients[2].longest_read_time = {};
  read_on_hosts({2}, 0, 100);
  EXPECT_LT(clients[2].longest_read_time, 1ms);

  set_link_cut(false);
  EXPECT_TRUE(wait_for_reads(3, 3s) && wait_for_reads(4, 1s));
  EXPECT_LE(count_array_reads(), 200 + 100);  // Remote owners may fall back to the array.
}

TEST_F(SiteTest, RemoteOwnersReadTheArrayOnceIfTheMainSitesNodesFail) {
  start_cluster();
  get_node(0).kill_process();
  get_node(1).set_paused(true);
  read_on_hosts({2, 3, 4});
  EXPECT_EQ(count_array_reads(), kBlockCount);
  EXPECT_LT(clients[2].longest_read_time, 1s);
}

TEST_F(SiteTest, LostRemoteNodeCostsItsShareOfTheLinkAndNoArrayRead) {
  start_cluster();
  read_on_hosts({2});
  get_node(3).kill_process();
  read_on_hosts({2, 3, 4});
  EXPECT_EQ(count_array_reads(), kBlockCount);
  EXPECT_LT(link.received_block_count, 1.45 * kBlockCount);
}

TEST_F(SiteTest, RunningClusterGainsASiteWithoutAHerd) {
  start_cluster(/*registers_sites=*/false);
  read_on_hosts({0});
  for (const char* name : {"host2", "host3", "host4"}) {
    cluster.repository.set_host_site(name, "north");
    cluster.clock.advance_time(100ms);
  }
  cluster.clock.advance_time(5s);
  link.received_block_count = link.sent_block_count = 0;
  clients[0].longest_read_time = {};
  read_on_hosts({0, 1, 2, 3, 4});
  // The main site reads the blocks that it lacks, and the remote site fetches the others.
  EXPECT_EQ(count_array_reads() + link.received_block_count, 2 * kBlockCount);
  EXPECT_EQ(link.sent_block_count, 0);
  EXPECT_LT(clients[0].longest_read_time, kRoundTrip);
}

TEST_F(SiteTest, ReadsCompleteWhileAllHostsSwapTheirSites) {
  start_cluster();
  for (std::size_t index = 0; index < kHostCount; ++index)
    start_reads(index, 0, kBlockCount, {.waiter_count = 1}, /*concurrency=*/2);
  get_node(0).set_array_hung(true);  // Fetches to it are pending during the change.
  for (std::size_t index = 0; index < kHostCount; ++index)
    cluster.repository.set_host_site(cluster.hosts[index].name,
                                     index < kMainHostCount ? "north" : kMainSite);
  for (std::size_t index = 0; index < kHostCount; ++index) EXPECT_TRUE(wait_for_reads(index));
  EXPECT_LE(count_array_reads(), 2 * kBlockCount);
}

TEST_F(SiteTest, SitesShareOnePlanAndKeepTheirOwnWhileTheLinkIsCut) {
  start_cluster();
  const PlanSyncRequest append{
      .digest = version.digest,
      .append = {.writer_id = 1, .branch_id = PlanBranch::kMinBootId, .blocks = {1, 2, 3}}};
  ASSERT_TRUE(require_value(sync_plan(0, append)).is_writer);
  const PlanDelta plan = require_value(sync_plan(0, {.digest = version.digest})).plan;
  EXPECT_EQ(require_value(sync_plan(2, {.digest = version.digest})).plan, plan);

  set_link_cut(true);
  EXPECT_TRUE(require_value(sync_plan(2, append)).is_writer);
  EXPECT_EQ(require_value(sync_plan(3, {.digest = version.digest})).plan, plan);
}

}  // namespace
}  // namespace bootcache
