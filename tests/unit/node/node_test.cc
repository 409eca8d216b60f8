#include "cluster/peer/peer_client.h"
#include "common/metrics.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

using NodeTest = NodeFixture;

TEST_F(NodeTest, UnregisteredNameIsRefusedWithTheCommandThatRegistersIt) {
  SimulatedProcess process(cluster.clock);
  SimulatedArrayClient array(cluster.array, process.loop);
  SimulatedFileSystem disk;
  const DaemonEnvironment environment{
      process.get_runtime(), *network, array, {disk, process.executor, "."}};
  EXPECT_TRUE(has_error(run_task(start_node(environment, {.name = "unknown"})),
                        ErrorCode::kNotFound, "host add unknown --node"));
}

TEST_F(NodeTest, WithTheDiskTierEvictionCausesNoReread) {
  start_nodes(2, {.memory_bytes = 8 * kMiB});
  EXPECT_EQ(read_blocks(), kBlockCount);
  EXPECT_EQ(read_blocks(), 0);
  EXPECT_LE(sum_metric("bootcache_memory_used_bytes"), 16 * kMiB);
}

TEST_F(NodeTest, DiskCapacityIsLimitedByTheMemoryForItsIndex) {
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 1000 * kTiB});
  EXPECT_NEAR(sum_metric("bootcache_disk_capacity_bytes"), 33 * kGiB, kGiB);
}

TEST_F(NodeTest, SlowDiskPausesReadsThatAreAlreadyQueuedForTheArray) {
  start_nodes(1, {.memory_bytes = 8 * kMiB});
  get_node(0).get_process()->executor.set_latency(200ms);
  run_task(run_concurrently(cluster.loop, kBlockCount, kBlockCount,
                            [this](std::size_t index) { return read_block(index); }));
  get_node(0).get_process()->executor.set_latency(100us);
  EXPECT_EQ(read_blocks(), 0);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(NodeTest, HungDiskCausesNoFailover) {
  start_nodes(2, {.memory_bytes = 8 * kMiB});
  get_node(0).set_disk_stalled(true);
  get_node(1).set_disk_stalled(true);
  EXPECT_EQ(read_blocks(), kBlockCount);
  EXPECT_LT(longest_read_time, 4s);
  EXPECT_EQ(cluster.metrics.export_values().at("bootcache_peer_failures_total"), 0);
}

TEST_F(NodeTest, WithoutTheDiskTierBootBlocksOutlastScansAndRereadsAreCounted) {
  constexpr std::uint64_t kBootBlockCount = 80;
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 0});
  for (int host_count = 0; host_count < 2; ++host_count) read_blocks(0, kBootBlockCount);
  for (int scan_count = 0; scan_count < 3; ++scan_count) {
    read_blocks(kBootBlockCount, kBlockCount, {.is_scan = true});
  }
  EXPECT_EQ(read_blocks(0, kBootBlockCount), 0);
  EXPECT_GT(count_array_reads(), kBlockCount);
  EXPECT_EQ(sum_metric("bootcache_array_rereads_total"), count_array_reads() - kBlockCount);
}

TEST_F(NodeTest, PrefetchedAndConcurrentlyAwaitedBlocksOutlastReusedBlocks) {
  constexpr std::uint64_t kBootBlockCount = 80;
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 0});
  read_blocks(kBootBlockCount / 2, kBootBlockCount, {ReadClass::kPrefetch});
  for (std::uint64_t index = 0; index < kBootBlockCount / 2; ++index) {
    run_task(run_concurrently(cluster.loop, 3, 3, [&](std::size_t) { return read_block(index); }));
  }
  for (std::uint64_t index = kBootBlockCount; index < kBlockCount; ++index) {
    for (int host_count = 0; host_count < 8; ++host_count) read_blocks(index, index + 1);
  }
  EXPECT_EQ(read_blocks(0, kBootBlockCount), 0);
}

TEST_F(NodeTest, NodesAreWarmAfterSigkill) {
  start_nodes(3);
  read_blocks();
  cluster.clock.advance_time(10ms);
  for (SimulatedDaemon* daemon : cluster.list_daemons()) daemon->kill_process();
  start_nodes(0);
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(NodeTest, SigtermWritesTheBlocksThatTheDiskLacks) {
  start_nodes(1);
  get_node(0).set_disk_stalled(true);
  read_blocks();
  get_node(0).restart_gracefully();
  get_node(0).set_disk_stalled(false);
  cluster.clock.advance_time(10s);
  EXPECT_EQ(sum_metric("bootcache_memory_used_bytes"), 0);
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(NodeTest, NodesThatEachConsiderTheOtherTheOwnerBothAnswerWithoutATimeout) {
  start_nodes(2);
  cluster.repository.set_host_drained("host0", true);
  cluster.clock.advance_time(3s);
  // Only the node that restarts sees these two records.
  cluster.repository.set_host_drained("host0", false);
  cluster.repository.set_host_drained("host1", true);
  get_node(1).kill_process();
  cluster.start_daemons();

  const auto peers = make_peer_client(cluster.runtime, *network);
  Demand demand({});
  std::vector<Task<Result<FetchedBlock>>> fetches;
  for (const std::size_t node_index : {0, 1}) {
    fetches.push_back(peers->fetch_block(get_node_address(node_index), requests[0], demand));
  }
  const TimePoint start_time = cluster.clock.get_time();
  for (const auto& fetched : run_task(gather_results(cluster.loop, std::move(fetches)))) {
    EXPECT_TRUE(fetched);
  }
  EXPECT_LT(cluster.clock.get_time() - start_time, 20ms);
  EXPECT_EQ(sum_metric("bootcache_previous_owner_lookups_total"), 2);
}

TEST_F(NodeTest, TruncatedMethodArgumentsAreRefused) {
  start_nodes(1);
  for (const char* method : {"offer_blocks_v1", "load_version_v1"}) {
    for (const std::size_t length : {0, 3, 50}) {
      const MethodCall call{.method = method, .argument = std::string(length, '\0')};
      EXPECT_TRUE(
          has_error(run_task(call_method(cluster.loop, *network, get_node_address(0), call)),
                    ErrorCode::kInvalidArgument, method));
    }
  }
}

}  // namespace
}  // namespace bootcache
