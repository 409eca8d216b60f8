#include "common/metrics.h"
#include "node/transfer_status.h"
#include "node/warm_up.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

constexpr const char* kLookupsMetric = "bootcache_previous_owner_lookups_total";

class TransferTest : public NodeFixture {
 protected:
  // Some of each node's blocks are then only on its disk.
  void start_warm_cluster() {
    start_nodes(3, {.memory_bytes = 8 * kMiB});
    read_blocks();
    cluster.clock.advance_time(5min);
  }

  // Reads throughout the time in which the processes have different host lists.
  void run_storm(Duration duration = 3s) {
    const TimePoint end_time = cluster.clock.get_time() + duration;
    while (cluster.clock.get_time() < end_time) {
      run_task(read_block(cluster.random() % kBlockCount));
      cluster.clock.advance_time(3ms);
    }
  }

  TransferStatus fetch_status(std::size_t node_index) {
    return require_value(
        run_task(fetch_transfer_status(cluster.loop, *network, get_node_address(node_index))));
  }

  void kill_after_transfer(std::size_t node_index) {
    const TimePoint deadline = cluster.clock.get_time() + 30s;
    while (
        !fetch_status(node_index).is_finished(cluster.repository.get_catalog().sequence_number)) {
      ASSERT_LT(cluster.clock.get_time(), deadline);
      cluster.clock.advance_time(5ms);
    }
    get_node(node_index).kill_process();
  }

  // Every block has reached its owner, and none has been read from the array again.
  void expect_complete_transfer() {
    cluster.clock.advance_time(5min);
    const double lookup_count = sum_metric(kLookupsMetric);
    read_blocks();
    EXPECT_EQ(sum_metric(kLookupsMetric), lookup_count);
    EXPECT_EQ(count_array_reads(), kBlockCount);
    EXPECT_EQ(sum_metric("bootcache_transfer_pending_nodes"), 0);
  }
};

TEST_F(TransferTest, MissesOfAColdNewClusterGoStraightToTheArray) {
  for (int count = 0; count < 4; ++count) start_nodes(1);
  EXPECT_EQ(read_blocks(), kBlockCount);
  EXPECT_EQ(sum_metric(kLookupsMetric), 0);
  EXPECT_EQ(sum_metric("bootcache_transfer_offered_blocks_total"), 0);
}

TEST_F(TransferTest, LookupsEndAfterAChange) {
  start_nodes(3);
  read_blocks(0, 100);
  cluster.repository.set_host_drained("host0", true);
  start_nodes(1);
  cluster.clock.advance_time(5min);
  EXPECT_EQ(read_blocks(), kBlockCount - 100);
  EXPECT_EQ(sum_metric(kLookupsMetric), 0);
}

TEST_F(TransferTest, DoublingTheClusterDuringAStormRereadsNothing) {
  start_warm_cluster();
  for (int count = 0; count < 3; ++count) register_node().start_process();
  run_storm();
  expect_complete_transfer();
}

TEST_F(TransferTest, NodeThatStartsLongAfterItsHostAddRereadsNothing) {
  start_warm_cluster();
  SimulatedDaemon& node = register_node();
  cluster.clock.advance_time(10min);
  run_storm(1s);
  EXPECT_EQ(fetch_status(0).unreachable_node_names, std::vector<std::string>{"host3"});
  node.start_process();
  run_storm();
  expect_complete_transfer();
}

TEST_F(TransferTest, NodesDrainedDuringAStormCanStopOnceTheyReportCompletion) {
  start_warm_cluster();
  cluster.repository.set_host_drained("host0", true);
  cluster.repository.set_host_drained("host1", true);
  run_storm();
  kill_after_transfer(0);
  kill_after_transfer(1);
  expect_complete_transfer();
}

TEST_F(TransferTest, RemovedNodeTransfersItsBlocksBeforeItReportsCompletion) {
  start_warm_cluster();
  cluster.repository.remove_host("host2");
  kill_after_transfer(2);
  expect_complete_transfer();
}

TEST_F(TransferTest, ResumedNodeGetsTheBlocksThatWereReadWhileItWasDrained) {
  start_nodes(3);
  cluster.repository.set_host_drained("host0", true);
  cluster.clock.advance_time(5min);
  read_blocks();
  cluster.repository.set_host_drained("host0", false);
  run_storm();
  expect_complete_transfer();
}

TEST_F(TransferTest, RestartedNodeGetsTheBlocksThatItsSuccessorsReadMeanwhile) {
  start_nodes(3);
  get_node(0).kill_process();
  read_blocks();
  get_node(0).start_process();
  run_storm();
  expect_complete_transfer();
}

TEST_F(TransferTest, DrainContinuesAfterTheSenderAndAReceiverCrash) {
  start_warm_cluster();
  cluster.network.set_conditions({.bytes_per_second = 1e7});
  cluster.repository.set_host_drained("host0", true);
  while (sum_metric("bootcache_transfer_received_blocks_total") == 0)
    cluster.clock.advance_time(50ms);
  for (const std::size_t node_index : {1, 0}) {
    get_node(node_index).kill_process();
    cluster.clock.advance_time(100ms);
    cluster.start_daemons();
  }
  kill_after_transfer(0);
  expect_complete_transfer();
}

TEST_F(TransferTest, PausedPreviousOwnerDelaysNoReadForASecond) {
  start_warm_cluster();
  cluster.repository.set_host_drained("host0", true);
  get_node(0).set_paused(true);
  run_storm();
  read_blocks();
  EXPECT_LT(longest_read_time, 1s);
}

// The parameter is the index of the node whose disk pauses: the sender or a receiver.
class TransferDiskPauseTest : public TransferTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Nodes, TransferDiskPauseTest, testing::Values(0, 1));

TEST_P(TransferDiskPauseTest, DrainMovesEveryBlock) {
  const Bytes content = make_random_bytes(2000 * kBlockSize, /*seed=*/2);
  const ImageVersion large_version = cluster.repository.publish_image("large", content);
  const auto count_cached_blocks = [&](bool is_check_only) {
    return require_value(
               run_task(warm_version(cluster.runtime, *network, cluster.repository.get_catalog(),
                                     large_version, {.is_check_only = is_check_only})))
        .cached_block_count;
  };
  start_nodes(2, {.memory_bytes = 8 * kMiB});
  ASSERT_EQ(count_cached_blocks(/*is_check_only=*/false), 2000);
  cluster.repository.set_host_drained("host0", true);
  while (sum_metric("bootcache_transfer_received_blocks_total") < 200)
    cluster.clock.advance_time(1ms);
  get_node(GetParam()).set_disk_stalled(true);
  cluster.clock.advance_time(15s);
  get_node(GetParam()).set_disk_stalled(false);
  kill_after_transfer(0);
  EXPECT_EQ(count_cached_blocks(/*is_check_only=*/true), 2000);
}

TEST_F(TransferTest, DrainWaitsForTheIndexOfARestartedNode) {
  start_warm_cluster();
  get_node(0).kill_process();
  get_node(0).get_disk().set_fault_injector([](FileOperation, const std::string& path) -> Status {
    if (path.find("/blocks") == std::string::npos) return {};
    return make_error(ErrorCode::kIoError, "injected");
  });
  cluster.repository.set_host_drained("host0", true);
  cluster.start_daemons();
  cluster.clock.advance_time(8s);
  get_node(0).get_disk().set_fault_injector(nullptr);
  kill_after_transfer(0);
  expect_complete_transfer();
}

TEST_F(TransferTest, DrainRepeatsAFailedReadOfASegmentTable) {
  start_warm_cluster();
  get_node(0).get_disk().fail_operation(FileOperation::kRead);
  cluster.repository.set_host_drained("host0", true);
  cluster.clock.advance_time(8s);
  get_node(0).get_disk().set_fault_injector(nullptr);
  kill_after_transfer(0);
  expect_complete_transfer();
}

TEST_F(TransferTest, DrainEndsAlthoughEveryDiskKeepsFailing) {
  start_warm_cluster();
  get_node(0).get_disk().fail_operation(FileOperation::kRead);
  for (const std::size_t node_index : {1, 2})
    get_node(node_index).get_disk().fail_operation(FileOperation::kWrite);
  cluster.repository.set_host_drained("host0", true);
  cluster.clock.advance_time(90s);
  kill_after_transfer(0);
}

}  // namespace
}  // namespace bootcache
