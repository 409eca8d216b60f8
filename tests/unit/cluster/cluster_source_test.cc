#include <gmock/gmock.h>

#include "cluster/daemon_methods.h"
#include "common/async/async.h"
#include "common/log.h"
#include "support/failover_cluster.h"
#include "support/test_helpers.h"
#include "support/test_seeds.h"

namespace bootcache {
namespace {

constexpr std::size_t kHostCount = 20;
constexpr std::size_t kBlockCount = 400;

// The first two nodes run for 10 ms after each pause.
void starve_nodes(FailoverCluster& cluster, Duration pause_duration, int pause_count) {
  for (int index = 0; index < 2 * pause_count; ++index) {
    const bool is_paused = index % 2 == 0;
    cluster.nodes[0]->loop.set_paused(is_paused);
    cluster.nodes[1]->loop.set_paused(is_paused);
    cluster.clock.advance_time(is_paused ? pause_duration : 10ms);
  }
}

// All durations are simulated time.
class ClusterSourceTest : public testing::Test, public FailoverCluster {
 protected:
  ClusterSourceTest() : FailoverCluster(kHostCount, kBlockCount) {}

  static void SetUpTestSuite() { set_log_level(LogLevel::kError); }

  void start_load() {
    start_readers(/*readers_per_host=*/4, /*think_time=*/20ms);
    clock.advance_time(2s);
    ASSERT_EQ(get_array_read_count(), kBlockCount);
    take_longest_read();
  }

  void read_on_every_host(std::size_t block_index) {
    for (std::size_t index = 0; index < kHostCount; ++index) start_read(index, block_index);
  }

  // Nodes also open channels, to compare their catalogs.
  [[nodiscard]] std::uint64_t count_agent_channels() const {
    std::uint64_t channel_count = 0;
    for (const auto& agent : agents)
      channel_count += network.get_statistics().channel_counts_by_client.at(&agent->loop);
    return channel_count;
  }

  bool wait_for_reads(Duration timeout) {
    return clock.wait_until([&] { return get_pending_read_count() == 0; }, timeout);
  }

  void expect_longest_read(Duration limit) {
    const double seconds = to_seconds(take_longest_read());
    RecordProperty("longest_read_seconds", fmt::format("{:.3f}", seconds));
    EXPECT_LE(seconds, to_seconds(limit));
  }

  void expect_no_failover() {
    EXPECT_EQ(get_failure_count(), 0);
    EXPECT_EQ(get_repeated_array_read_count(), 0);
  }

  void expect_readmission(Duration timeout) {
    clock.advance_time(timeout);
    EXPECT_EQ(sum_agent_metric("bootcache_peer_unhealthy_nodes"), 0);
  }

  void set_array_fault(void (SimulatedArrayClient::*set_fault)(bool), bool is_faulty) {
    for (const auto& node : nodes) (node->array.*set_fault)(is_faulty);
    for (const auto& agent : agents) (agent->array.*set_fault)(is_faulty);
  }

  void start_read_from_hung_node(std::size_t node_index) {
    nodes[node_index]->array.set_hung(true);
    start_read(/*host_index=*/0, list_owned_blocks(node_index).front());
  }

  // Holds back the second host's replies to the first.
  void delay_replies(Duration duration) {
    network.set_path_blocked(get_host_name(1), get_host_name(0), true);
    clock.advance_time(duration);
    network.heal_partitions();
  }

  std::ptrdiff_t count_nodes_with_misses() {
    return std::ranges::count_if(nodes, [](const auto& node) {
      return node->metrics.export_values().at("bootcache_memory_misses_total") > 0;
    });
  }

  double get_failure_count() { return sum_agent_metric("bootcache_peer_failures_total"); }
  double get_fallback_count() { return sum_agent_metric("bootcache_cluster_fallback_reads_total"); }
};

TEST_F(ClusterSourceTest, IdleOnlyFetchFallsBackToTheArrayOnlyAfterAnotherRequestJoins) {
  const auto fetch_block = [&](std::size_t block_index, bool is_joined = false) {
    Demand demand(kIdlePrefetch);
    if (is_joined) agents[0]->loop.post_callback([&] { demand.add_priority({.waiter_count = 1}); });
    return run_until_complete(agents[0]->loop,
                              agents[0]->source->fetch_block(requests[block_index], demand));
  };
  EXPECT_EQ(require_value(fetch_block(0)).origin, BlockOrigin::kArray);
  EXPECT_EQ(require_value(fetch_block(0)).origin, BlockOrigin::kNodeMemory);
  for (auto& node : nodes) node.reset();
  EXPECT_TRUE(has_error(fetch_block(1), ErrorCode::kDeclined));
  EXPECT_EQ(get_array_read_count(), 1);
  clock.advance_time(1s);
  EXPECT_EQ(require_value(fetch_block(1, /*is_joined=*/true)).origin, BlockOrigin::kArrayFallback);
}

TEST_F(ClusterSourceTest, FailoverDeadlineIncludesTheIdleOnlyFetchThatADesktopJoins) {
  for (const auto& node : nodes) node->array.set_hung(true);
  nodes[1]->loop.set_paused(true);
  Demand demand(kIdlePrefetch);
  agents[0]->loop.post_delayed_callback(
      1ms, [&] { demand.add_priority({.waiter_count = 1, .failover_duration = 5500ms}); });
  const FetchedBlock fetched = require_value(run_until_complete(
      agents[0]->loop,
      agents[0]->source->fetch_block(requests[list_owned_blocks(1).front()], demand)));
  EXPECT_EQ(fetched.origin, BlockOrigin::kArrayFallback);
  EXPECT_GE(fetched.failover_duration, 700ms);
  EXPECT_LE(fetched.failover_duration, 2500ms);  // One stall takes 3.6 s before the deadline.
}

TEST_F(ClusterSourceTest, ConnectsToEveryNodeBeforeTheFirstRead) {
  clock.advance_time(1s);
  const std::uint64_t old_channel_count = count_agent_channels();
  start_load();
  EXPECT_EQ(count_agent_channels(), old_channel_count);
}

TEST_F(ClusterSourceTest, ConnectsToANodeThatStartsAfterTheAgents) {
  nodes[0].reset();
  network.reset_channels(get_host_name(0));
  clock.advance_time(500ms);
  network.reset_channels(get_host_name(0));
  start_node(0);
  clock.advance_time(5s);
  const std::uint64_t old_channel_count = count_agent_channels();
  read_on_every_host(list_owned_blocks(/*host_index=*/1).front());
  clock.advance_time(1s);
  EXPECT_EQ(count_agent_channels(), old_channel_count);
}

TEST_F(ClusterSourceTest, FirstReadAfterIdlenessReconnectsToOtherNodes) {
  start_load();
  stop_readers();
  network.reset_channels(get_host_name(0));
  clock.advance_time(2min);
  const std::uint64_t old_channel_count = count_agent_channels();
  start_read(/*host_index=*/1, list_owned_blocks(/*host_index=*/2).front());
  clock.advance_time(1s);
  EXPECT_EQ(count_agent_channels(), old_channel_count + 1);
  expect_no_failover();
}

TEST_F(ClusterSourceTest, HerdAfterAnOwnerIsKilledCausesOneArrayRead) {
  nodes[0].reset();
  const std::size_t block_index = list_owned_blocks(0).front();
  for (int round_index = 0; round_index < 100; ++round_index) {
    read_on_every_host(block_index);
    clock.advance_time(2ms);
  }
  expect_longest_read(100ms);
  EXPECT_EQ(get_array_read_count(), 1);
}

TEST_F(ClusterSourceTest, KilledNodesCostOnlyTheirShare) {
  start_load();
  nodes[0].reset();
  nodes[1].reset();
  clock.advance_time(3s);
  expect_longest_read(100ms);
  EXPECT_EQ(get_repeated_array_read_count(),
            list_owned_blocks(0).size() + list_owned_blocks(1).size());
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(ClusterSourceTest, AgentsFallBackWithoutNodesAndUseNodesAsSoonAsTheyStart) {
  for (auto& node : nodes) node.reset();
  read_on_every_host(0);
  clock.advance_time(1min);
  expect_longest_read(100ms);
  EXPECT_EQ(get_fallback_count(), kHostCount);

  for (std::size_t index = 0; index < kHostCount; ++index) start_node(index);
  clock.advance_time(50ms);
  read_on_every_host(1);
  ASSERT_TRUE(wait_for_reads(100ms));
  EXPECT_EQ(get_array_read_count(), kHostCount + 1);
  expect_readmission(1100ms);
}

TEST_F(ClusterSourceTest, PausedNodeCostsOneTimeoutPerAgentAndIsReadmitted) {
  start_load();
  nodes[0]->loop.set_paused(true);
  clock.advance_time(2s);
  expect_longest_read(1s);
  clock.advance_time(58s);
  EXPECT_LE(take_longest_read(), 100ms);
  EXPECT_EQ(get_failure_count(), kHostCount);
  EXPECT_EQ(get_repeated_array_read_count(), list_owned_blocks(0).size());
  nodes[0]->loop.set_paused(false);
  expect_readmission(10ms);
}

TEST_F(ClusterSourceTest, HostCutOffFromAllNodesWaitsForOneTimeout) {
  start_load();
  nodes[0].reset();
  network.set_host_isolated(get_host_name(0), true);
  clock.advance_time(10s);
  expect_longest_read(1s);
  EXPECT_GT(get_fallback_count(), 0);
}

TEST_F(ClusterSourceTest, FirstReadOfAnIsolatedHostWaitsForOneTimeout) {
  nodes[0]->loop.set_paused(true);
  network.set_host_isolated(get_host_name(0), true);
  start_read(0, 0);
  ASSERT_TRUE(wait_for_reads(1s));
  EXPECT_EQ(get_fallback_count(), 1);
}

TEST_F(ClusterSourceTest, EachHalfOfASplitClusterRereadsOnlyTheOtherHalf) {
  start_load();
  std::vector<std::string> host_names(kHostCount / 2);
  for (std::size_t index = 0; index < host_names.size(); ++index)
    host_names[index] = get_host_name(index);
  network.partition_hosts(host_names);
  clock.advance_time(10s);
  expect_longest_read(1s);
  EXPECT_EQ(get_repeated_array_read_count(), kBlockCount);
  EXPECT_EQ(get_fallback_count(), 0);
  network.heal_partitions();
  expect_readmission(10ms);
}

TEST_F(ClusterSourceTest, OneWayPartitionsAffectOnlyTheirTwoHosts) {
  start_load();
  network.set_path_blocked(get_host_name(0), get_host_name(1), true);
  clock.advance_time(10s);
  expect_longest_read(1s);
  EXPECT_EQ(get_failure_count(), 2);
  network.heal_partitions();
  expect_readmission(10ms);
}

TEST_F(ClusterSourceTest, ConnectionResetsCauseNoFailover) {
  array.set_latency(100ms);
  start_readers(4, 50ms);
  for (int reset_index = 0; reset_index < 20; ++reset_index) {
    clock.advance_time(300ms);
    network.reset_channels(get_host_name(0));
  }
  expect_no_failover();
}

TEST_F(ClusterSourceTest, PauseOfTheWholeMachineCausesNoFailover) {
  array.set_latency(300ms);
  start_readers(4, 50ms);
  clock.advance_time(1s);
  const auto set_paused = [&](const auto& processes, bool is_paused, Duration duration) {
    for (const auto& process : processes) process->loop.set_paused(is_paused);
    clock.advance_time(duration);
  };
  set_paused(nodes, true, 150ms);
  set_paused(agents, true, 30s);
  set_paused(agents, false, 150ms);
  set_paused(nodes, false, 5s);
  expect_no_failover();
}

TEST(NodeStarvationTest, StarvedNodesAndASlowArrayCauseNoFailover) {
  set_log_level(LogLevel::kError);
  for (std::uint64_t seed = 1; seed <= kTestSeedCount; ++seed) {
    FailoverCluster cluster(kHostCount, kBlockCount, seed);
    cluster.array.set_latency(2s);
    cluster.start_readers(4, 1ms);
    starve_nodes(cluster, 400ms, 10);
    starve_nodes(cluster, 700ms, 20);
    EXPECT_EQ(cluster.sum_agent_metric("bootcache_peer_failures_total"), 0) << "seed=" << seed;
    EXPECT_EQ(cluster.get_repeated_array_read_count(), 0) << "seed=" << seed;
  }
}

TEST_F(ClusterSourceTest, StarvedNodesCauseNoFailoverAtAgentsThatSawAShorterPause) {
  array.set_latency(2s);
  start_readers(4, 1ms);
  starve_nodes(*this, 400ms, 8);
  // An agent that has not waited through a whole shorter pause times out after 700 ms, by design.
  read_on_every_host(list_owned_blocks(0).back());
  read_on_every_host(list_owned_blocks(1).back());
  starve_nodes(*this, 400ms, 2);
  starve_nodes(*this, 700ms, 20);
  expect_no_failover();
}

TEST_F(ClusterSourceTest, TimeoutAdaptsToSuddenStarvation) {
  start_load();
  starve_nodes(*this, 900ms, 5);
  const double failure_count = get_failure_count();
  EXPECT_GT(failure_count, 0);
  starve_nodes(*this, 900ms, 30);
  EXPECT_EQ(get_failure_count(), failure_count);

  clock.advance_time(20s);
  take_longest_read();
  nodes[0]->loop.set_paused(true);
  clock.advance_time(3s);
  expect_longest_read(1s);
}

TEST_F(ClusterSourceTest, SaturatedLinksCauseNoFailover) {
  start_load();
  network.set_conditions({.bytes_per_second = 50e6});
  start_readers(600, 1ms);
  clock.advance_time(5s);
  EXPECT_GT(take_longest_read(), 750ms);
  expect_no_failover();
}

TEST_F(ClusterSourceTest, SingleReadOfASlowArrayCausesNoFailover) {
  for (const int latency_seconds : {1, 2, 5, 20}) {
    array.set_latency(latency_seconds * 1s);
    read_on_every_host(latency_seconds);
    ASSERT_TRUE(wait_for_reads(1min));
  }
  expect_no_failover();
}

TEST_F(ClusterSourceTest, ArrayOutageCausesNoFailover) {
  std::size_t block_index = 0;
  for (const auto set_fault :
       {&SimulatedArrayClient::set_hung, &SimulatedArrayClient::set_unavailable}) {
    set_array_fault(set_fault, true);
    for (int count = 0; count < 30; ++count) read_on_every_host(block_index++);
    clock.advance_time(30s);
    set_array_fault(set_fault, false);
    ASSERT_TRUE(wait_for_reads(10s));
  }
  expect_no_failover();
}

TEST_F(ClusterSourceTest, PauseOfDataReadsCausesNoFailover) {
  std::size_t block_index = 0;
  for (const bool includes_maps : {false, true}) {
    SimulatedArray::ExtentFault pause{.is_affected = [&](const ArrayExtent& extent) {
      return extent.object.ends_with(".raw") || (includes_maps && extent.object.ends_with(".map"));
    }};
    array.add_extent_fault(pause);
    for (int count = 0; count < 30; ++count) read_on_every_host(block_index++);
    clock.advance_time(15s);
    pause.unlink();
    ASSERT_TRUE(wait_for_reads(1s));
  }
  expect_no_failover();
}

TEST_F(ClusterSourceTest, HungBlockAffectsNoOtherBlock) {
  // The second block hangs only beyond the part that a probe reads.
  SimulatedArray::ExtentFault fault{.is_affected = [](const ArrayExtent& extent) {
    return extent.offset == 100 * kBlockSize ||
           (extent.offset == 101 * kBlockSize && extent.length == kBlockSize);
  }};
  array.add_extent_fault(fault);
  read_on_every_host(100);
  read_on_every_host(101);
  clock.advance_time(40s);
  for (std::size_t block_index = 0; block_index < 100; ++block_index)
    read_on_every_host(block_index);
  clock.advance_time(500ms);
  EXPECT_EQ(get_pending_read_count(), 2 * kHostCount);
  expect_no_failover();
}

TEST_F(ClusterSourceTest, ReadThatHangsOnlyAtItsOwnerMovesAlone) {
  const std::vector<std::size_t> block_indexes = list_owned_blocks(1);
  nodes[1]->array.set_path_delay(1h);
  read_on_every_host(block_indexes.front());
  clock.advance_time(200ms);
  nodes[1]->array.set_path_delay(0s);
  ASSERT_TRUE(wait_for_reads(4500ms));
  for (const std::size_t index : std::span(block_indexes).subspan(1)) read_on_every_host(index);
  ASSERT_TRUE(wait_for_reads(500ms));
  EXPECT_EQ(get_failure_count(), 0);
  EXPECT_EQ(get_repeated_array_read_count(), 1);
}

TEST_F(ClusterSourceTest, StalledOwnerIsAskedForItsCopyBeforeTheArray) {
  const std::vector<std::size_t> block_indexes = list_owned_blocks(1);
  start_read(0, block_indexes.back());
  ASSERT_TRUE(wait_for_reads(1s));
  start_read_from_hung_node(1);
  ASSERT_TRUE(wait_for_reads(5s));
  for (std::size_t index = 0; index < kHostCount; ++index) {
    if (index != 1) nodes[index].reset();
  }
  start_read(0, block_indexes.back());
  ASSERT_TRUE(wait_for_reads(100ms));
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(ClusterSourceTest, LossOfAnOwnerDuringAnArrayHangCausesNoFallback) {
  set_array_fault(&SimulatedArrayClient::set_hung, true);
  for (const std::size_t block_index : list_owned_blocks(1)) read_on_every_host(block_index);
  clock.advance_time(8s);
  nodes[1]->loop.set_paused(true);
  clock.advance_time(8s);
  set_array_fault(&SimulatedArrayClient::set_hung, false);
  ASSERT_TRUE(wait_for_reads(1s));
  EXPECT_EQ(get_repeated_array_read_count(), 0);
}

TEST_F(ClusterSourceTest, OwnerOnAHostWhoseArrayPathHangsKeepsItsBlocks) {
  nodes[0]->array.set_hung(true);
  agents[0]->array.set_hung(true);
  start_readers(4, 20ms);
  clock.advance_time(20s);
  expect_longest_read(3s);
  expect_no_failover();
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(ClusterSourceTest, ReadFallsBackWhenEveryNodesArrayPathHangs) {
  for (const auto& node : nodes) node->array.set_hung(true);
  start_read(0, 0);
  clock.advance_time(2min);
  expect_longest_read(4s);
  EXPECT_EQ(get_failure_count(), 0);
  EXPECT_EQ(get_fallback_count(), 1);
}

TEST_F(ClusterSourceTest, DemandReadUsesAHealthySuccessorAfterTheFailoverDeadline) {
  nodes[1]->array.set_hung(true);
  array.set_latency(1min);
  start_read(0, list_owned_blocks(1).front());
  clock.advance_time(7s);
  array.set_latency(1ms);
  nodes[1].reset();
  ASSERT_TRUE(wait_for_reads(1s));
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(ClusterSourceTest, DemandReadLeavesTheSuccessorAtTheFailoverDeadline) {
  array.set_latency(1min);
  start_read(0, list_owned_blocks(1).front());
  clock.advance_time(5s);
  for (const auto& node : nodes) node->array.set_hung(true);
  array.set_latency(1ms);
  nodes[1].reset();
  clock.advance_time(10s);
  expect_longest_read(6100ms);
}

TEST_F(ClusterSourceTest, FailoverDeadlineIncludesEarlierFetchesAndAppliesOnceADesktopWaits) {
  nodes[1]->array.set_hung(true);
  Demand demand({.read_class = ReadClass::kPrefetch, .failover_duration = 5s});
  const Timer promotion =
      agents[0]->loop.start_timer(1500ms, [&] { demand.add_priority({.waiter_count = 1}); });
  const TimePoint start_time = clock.get_time();
  const FetchedBlock fetched = require_value(run_until_complete(
      agents[0]->loop,
      agents[0]->source->fetch_block(requests[list_owned_blocks(1).front()], demand)));
  EXPECT_EQ(fetched.origin, BlockOrigin::kArray);
  EXPECT_GE(clock.get_time() - start_time, 1500ms);
  EXPECT_LE(clock.get_time() - start_time, 2s);
}

TEST_F(ClusterSourceTest, FetchPastTheFailoverDeadlineSoonLeavesAHungArrayForANode) {
  agents[0]->array.set_hung(true);
  Demand demand({.waiter_count = 1, .failover_duration = 6s});
  const TimePoint start_time = clock.get_time();
  require_value(run_until_complete(
      agents[0]->loop,
      agents[0]->source->fetch_block(requests[list_owned_blocks(1).front()], demand)));
  EXPECT_LT(clock.get_time() - start_time, 300ms);
}

TEST_F(ClusterSourceTest, ConnectionResetDoesNotRestartStallDetection) {
  start_read_from_hung_node(1);
  clock.advance_time(3s);
  network.reset_channels(get_host_name(1));
  clock.advance_time(10s);
  expect_longest_read(4s);
}

TEST_F(ClusterSourceTest, StallsOfOtherNodesDoNotRestartStallDetection) {
  for (std::size_t node_index = 1; node_index <= 6; ++node_index) {
    start_read_from_hung_node(node_index);
    clock.advance_time(2s);
  }
  clock.advance_time(10s);
  expect_longest_read(4s);
}

TEST_F(ClusterSourceTest, LateHeartbeatDoesNotRestartStallDetection) {
  start_read_from_hung_node(1);
  delay_replies(650ms);  // Raises the heartbeat timeout.
  clock.advance_time(650ms);
  delay_replies(1400ms);
  ASSERT_EQ(get_failure_count(), 0);
  clock.advance_time(10s);
  expect_longest_read(4s);
}

TEST_F(ClusterSourceTest, StallDetectionContinuesWhileTheNodeIsSilent) {
  start_read_from_hung_node(1);
  clock.advance_time(2500ms);
  delay_replies(650ms);  // Raises the heartbeat timeout.
  clock.advance_time(150ms);
  delay_replies(10s);
  expect_longest_read(4s);
}

TEST_F(ClusterSourceTest, NodeInACrashLoopIsQuarantined) {
  start_load();
  constexpr int kCrashCount = 40;
  for (int crash_index = 0; crash_index < kCrashCount; ++crash_index) {
    nodes[0].reset();
    clock.advance_time(500ms);
    start_node(0);
    clock.advance_time(500ms);
  }
  expect_longest_read(100ms);
  EXPECT_LT(get_failure_count(), kHostCount * kCrashCount / 4);
  expect_readmission(17s);
}

TEST_F(ClusterSourceTest, NodeThatFallsSilentAfterEachReadmissionStaysOutLonger) {
  start_load();
  constexpr int kPauseCount = 24;
  for (int pause_index = 0; pause_index < kPauseCount; ++pause_index) {
    nodes[0]->loop.set_paused(true);
    clock.advance_time(4s);
    nodes[0]->loop.set_paused(false);
    clock.advance_time(1s);
  }
  EXPECT_LT(get_failure_count(), kHostCount * kPauseCount / 2);
  expect_readmission(33s);
}

TEST_F(ClusterSourceTest, LastNodeIsAwaitedIfItsRecentRepliesWereLate) {
  for (std::size_t index = 0; index < kHostCount; ++index) {
    if (index != 1) nodes[index].reset();
  }
  clock.advance_time(1s);
  start_read(0, 0);
  delay_replies(300ms);
  clock.advance_time(20s);
  start_read(0, 1);
  delay_replies(2s);
  ASSERT_TRUE(wait_for_reads(200ms));
  EXPECT_EQ(get_fallback_count(), 0);

  start_read(0, 2);
  delay_replies(10s);
  expect_longest_read(6s);
}

TEST_F(ClusterSourceTest, QueuedFallbackReadsEndWhenANodeRecovers) {
  for (auto& node : nodes) node.reset();
  agents[0]->array.set_hung(true);
  Demand demand({.read_class = ReadClass::kPrefetch});
  TaskScope task;
  const auto result =
      start_task(agents[0]->loop, task, agents[0]->source->fetch_block(requests[0], demand));
  clock.advance_time(5s);
  start_node(1);
  clock.advance_time(2s);
  ASSERT_TRUE(result.is_ready());
  EXPECT_EQ(require_value(result.get_value()).origin, BlockOrigin::kArray);
}

TEST_F(ClusterSourceTest, CancelledFallbackIsRepeatedIfTheRecoveredNodeReturnsErrors) {
  for (auto& node : nodes) node.reset();
  agents[0]->array.set_hung(true);
  start_read(/*host_index=*/0, /*block_index=*/0);
  clock.advance_time(5s);
  start_node(1);
  nodes[1]->array.inject_read_fault(ArrayReadFault::kBitFlip, SimulatedArrayClient::kAlways);
  clock.advance_time(2s);
  agents[0]->array.set_hung(false);
  EXPECT_TRUE(wait_for_reads(6s));
}

TEST_F(ClusterSourceTest, ReadFallsBackWhileItsHostIsTooBusyToJudgeTheNode) {
  clock.advance_time(1s);
  network.reset_channels(get_host_name(0));
  clock.advance_time(1s);
  network.set_conditions({.handshake_cpu_time = 30s});
  start_read(/*host_index=*/1, list_owned_blocks(0).front());  // Occupies the first host's CPU.
  clock.advance_time(10ms);
  start_read(/*host_index=*/0, list_owned_blocks(2).front());
  ASSERT_TRUE(wait_for_reads(4500ms));
  EXPECT_EQ(agents[0]->metrics.export_values().at("bootcache_cluster_fallback_reads_total"), 1);
  EXPECT_EQ(agents[0]->metrics.export_values().at("bootcache_peer_failures_total"), 0);
}

TEST_F(ClusterSourceTest, CorruptRepliesAreReplacedFromOtherSources) {
  start_load();
  network.set_conditions({.corruption_probability = 0.01});
  clock.advance_time(2s);
  EXPECT_GT(sum_agent_metric("bootcache_peer_corrupt_blocks_total"), 0);
  EXPECT_EQ(get_failure_count(), 0);
  expect_longest_read(100ms);
}

TEST_F(ClusterSourceTest, NodesThatAlwaysCorruptOrDisconnectGetFewRequests) {
  nodes[0].reset();  // Faults do not apply within a host.
  for (const NetworkConditions& conditions : {NetworkConditions{.corruption_probability = 1},
                                              NetworkConditions{.reset_probability = 1}}) {
    network.set_conditions(conditions);
    for (std::size_t read_index = 0; read_index < 1500; ++read_index) {
      start_read(0, read_index % kBlockCount);
      clock.advance_time(20ms);
    }
    expect_longest_read(100ms);
  }
  EXPECT_EQ(get_fallback_count(), 3000);
  EXPECT_LT(sum_agent_metric("bootcache_peer_corrupt_blocks_total"), 250);
}

TEST_F(ClusterSourceTest, BlockWithoutAnIntactCopyFailsAfterOneRound) {
  const BlockRequest request{.fingerprint = {{1, 2, 3, 4}}, .address = requests[7].address};
  Demand demand({});
  EXPECT_TRUE(has_error(
      run_until_complete(agents[0]->loop, agents[0]->source->fetch_block(request, demand)),
      ErrorCode::kCorruption, "block_index=7"));
  EXPECT_EQ(sum_agent_metric("bootcache_cluster_failovers_total"), 1);
  EXPECT_EQ(get_failure_count(), 0);
}

TEST_F(ClusterSourceTest, PromotionThatCrossesADeclineReturnsToTheSameOwner) {
  nodes[1]->array.inject_read_fault(SimulatedArrayClient::ReadFault::kDisconnect);
  network.set_path_blocked(get_host_name(1), get_host_name(0), true);
  Demand demand({.read_class = ReadClass::kPrefetch, .admission = Admission::kUnlessSaturated});
  std::optional<Result<FetchedBlock>> result;
  TaskScope task;
  task.spawn_task(agents[0]->source->fetch_block(requests[list_owned_blocks(1).front()], demand),
                  [&](auto value) { result = std::move(value); });
  clock.advance_time(40ms);
  demand.add_priority({.waiter_count = 1});
  network.heal_partitions();
  ASSERT_TRUE(clock.wait_until([&] { return result.has_value(); }, 1s));
  EXPECT_TRUE(*result);
  EXPECT_EQ(nodes[1]->metrics.export_values().at("bootcache_array_declined_reads_total"), 1);
  EXPECT_EQ(sum_agent_metric("bootcache_cluster_failovers_total"), 0);
}

// The node declines a readahead. Returns the time until that result, or until the block if a
// desktop joins after `join_delay` and `callback_count` further callbacks of the agent's loop.
Duration fetch_declined_block(FailoverCluster& cluster, Duration join_delay, int callback_count) {
  cluster.clock.advance_time(1s);
  cluster.nodes[1]->array.inject_read_fault(SimulatedArrayClient::ReadFault::kDisconnect);
  FailoverCluster::Agent& agent = *cluster.agents[0];
  Demand demand({.read_class = ReadClass::kPrefetch, .admission = Admission::kUnlessSaturated});
  std::function<void()> join_fetch = [&] {
    if (callback_count-- > 0) return agent.loop.post_callback(join_fetch);
    demand.add_priority({.waiter_count = 1});
  };
  const Timer timer = agent.loop.start_timer(join_delay, join_fetch);
  const TimePoint start_time = cluster.clock.get_time();
  const BlockRequest& request = cluster.requests[cluster.list_owned_blocks(1).front()];
  std::ignore = run_until_complete(agent.loop, agent.source->fetch_block(request, demand));
  const Duration duration = cluster.clock.get_time() - start_time;
  cluster.clock.advance_time(1s);
  return duration;
}

TEST(DeclinedFetchTest, DesktopThatJoinsJustAfterTheReplyCausesNoFailover) {
  FailoverCluster control(/*host_count=*/2, /*block_count=*/16);
  const Duration reply_delay = fetch_declined_block(control, 1h, 0);
  for (int callback_count = 0; callback_count < 16; ++callback_count) {
    FailoverCluster cluster(/*host_count=*/2, /*block_count=*/16);
    fetch_declined_block(cluster, reply_delay, callback_count);
    EXPECT_EQ(cluster.sum_agent_metric("bootcache_cluster_failovers_total"), 0) << callback_count;
  }
}

struct ImmediateSource final : BlockSource {
  Task<Result<FetchedBlock>> fetch_block(BlockRequest /*request*/, Demand& /*demand*/) override {
    on_fetch();
    co_return FetchedBlock{Block(Buffer::copy_bytes(to_bytes("block"))), BlockOrigin::kArray};
  }

  Function<void()> on_fetch;
};

// Calls `method` between the loop's next callbacks.
Task<> expect_pending_fallback(EventLoop& loop, Method& method, std::string argument,
                               const bool& has_block) {
  for (int count = 0; count < 32 && !has_block; ++count) {
    EXPECT_TRUE(has_error(co_await method(argument), ErrorCode::kAlreadyExists));
    co_await sleep_for(loop, 0s);
  }
}

TEST(NeighborLookupTest, FallbackIsReportedUntilItsCallerHasTheBlock) {
  FailoverCluster cluster(/*host_count=*/1, /*block_count=*/1);
  cluster.nodes[0].reset();
  FailoverCluster::Agent& agent = *cluster.agents[0];
  NeighborLookup neighbors(agent.get_runtime(), *agent.network, *agent.catalog, "host-0000");
  MethodTable methods;
  neighbors.add_method(methods, [](const Fingerprint&) { return std::optional<Block>(); });
  ImmediateSource array_source;
  agent.source = make_cluster_source(agent.get_runtime(), *agent.peers, *agent.catalog, agent.array,
                                     array_source, kDefaultReadRetryTimeout, &neighbors);
  const std::string argument(to_text(view_object_bytes(cluster.requests[0].fingerprint)));
  bool has_block = false;
  TaskScope tasks;
  array_source.on_fetch = [&] {
    tasks.spawn_task(expect_pending_fallback(agent.loop, methods.at("find_fallback_block_v1"),
                                             argument, has_block));
  };
  Demand demand({.waiter_count = 1});
  tasks.spawn_task(agent.source->fetch_block(cluster.requests[0], demand),
                   [&](const Result<FetchedBlock>& result) { has_block = result.has_value(); });
  EXPECT_TRUE(cluster.clock.wait_until([&] { return has_block && tasks.is_empty(); }, 1s));
}

TEST_F(ClusterSourceTest, OverloadedNodesDelayAReadPastItsDeadlineOnlyBriefly) {
  clock.advance_time(1s);
  network.reset_channels(get_host_name(0));
  clock.advance_time(1s);
  network.set_conditions({.handshake_cpu_time = 30s});
  start_read(/*host_index=*/1, list_owned_blocks(0).front());  // Occupies the first host's CPU.
  clock.advance_time(10ms);
  const TimePoint start_time = clock.get_time();
  // The manifest, a directory page, a map page and the data block of one read.
  for (std::size_t index = 0; index < 4; ++index) {
    Demand demand({.waiter_count = 1, .failover_duration = clock.get_time() - start_time});
    EXPECT_TRUE(run_until_complete(
        agents[0]->loop,
        agents[0]->source->fetch_block(requests[list_owned_blocks(2)[index]], demand)));
  }
  EXPECT_LE(to_seconds(clock.get_time() - start_time), 6);
}

TEST(HungFileTest, AnyNodeThatCanReadTheFileDeliversItsBlocks) {
  constexpr std::size_t kReadCount = 48;
  for (const std::size_t hung_host_count : {2, 3}) {
    FailoverCluster cluster(/*host_count=*/4, kReadCount);
    const std::string object = cluster.repository.get_catalog().list_versions()[0]->data_object;
    for (std::size_t index = 0; index < hung_host_count; ++index) {
      cluster.nodes[index]->array.set_hung_object(object);
      cluster.agents[index]->array.set_hung_object(object);
    }
    for (std::size_t index = 0; index < kReadCount; ++index) cluster.start_read(0, index);
    EXPECT_TRUE(
        cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 30s))
        << hung_host_count;
    RecordProperty(fmt::format("longest_read_seconds_{}", hung_host_count),
                   fmt::format("{:.3f}", to_seconds(cluster.take_longest_read())));
  }
}

// Returns the number of reads on the first of four hosts that are pending after `timeout`.
std::size_t count_reads_of_hung_blocks(std::size_t hung_host_count, Duration timeout) {
  constexpr std::size_t kReadCount = 48;
  FailoverCluster cluster(/*host_count=*/4, kReadCount);
  const std::string object = cluster.repository.get_catalog().list_versions()[0]->data_object;
  for (std::size_t index = 0; index < hung_host_count; ++index) {
    cluster.nodes[index]->array.set_hung_object(object, /*min_length=*/kBlockSize);
    cluster.agents[index]->array.set_hung_object(object, /*min_length=*/kBlockSize);
  }
  for (std::size_t index = 0; index < kReadCount; ++index) cluster.start_read(0, index);
  cluster.clock.advance_time(timeout);
  testing::Test::RecordProperty("longest_read_seconds",
                                fmt::format("{:.3f}", to_seconds(cluster.take_longest_read())));
  return cluster.get_pending_read_count();
}

TEST(HungFileTest, ReadsArriveIfOnlyWholeBlocksHangOnTwoHosts) {
  EXPECT_EQ(count_reads_of_hung_blocks(/*hung_host_count=*/2, 6s), 0);
}

TEST(HungFileTest, ReadsArriveIfOnlyWholeBlocksHangOnThreeHosts) {
  EXPECT_EQ(count_reads_of_hung_blocks(/*hung_host_count=*/3, 70s), 0);
}

TEST(HungFileTest, ThirdNodeIsAskedAgainAfterItsErrors) {
  constexpr std::size_t kReadCount = 16;
  FailoverCluster cluster(/*host_count=*/3, kReadCount);
  const std::string object = cluster.repository.get_catalog().list_versions()[0]->data_object;
  for (std::size_t index = 0; index < 2; ++index) {
    cluster.nodes[index]->array.set_hung_object(object, /*min_length=*/kBlockSize);
    cluster.agents[index]->array.set_hung_object(object, /*min_length=*/kBlockSize);
  }
  cluster.clock.advance_time(1s);
  SimulatedArrayClient& third_path = cluster.nodes[2]->array;
  third_path.inject_read_fault(ArrayReadFault::kBitFlip, SimulatedArrayClient::kAlways);
  for (std::size_t index = 0; index < kReadCount; ++index) cluster.start_read(0, index);
  cluster.clock.advance_time(20s);
  third_path.inject_read_fault(ArrayReadFault::kBitFlip, /*read_count=*/0);
  cluster.clock.advance_time(10s);
  EXPECT_EQ(cluster.get_pending_read_count(), 0);
}

// Returns the number of reads of intact blocks that are pending 10 s after their start, while the
// first `hung_block_count` blocks of the file hang beyond their probed part on all three hosts.
std::size_t count_reads_beside_hung_region(std::size_t hung_block_count) {
  constexpr std::size_t kReadCount = 32;
  FailoverCluster cluster(/*host_count=*/3, hung_block_count + kReadCount);
  SimulatedArray::ExtentFault fault{.is_affected = [&](const ArrayExtent& extent) {
    return extent.length == kBlockSize && extent.offset < hung_block_count * kBlockSize;
  }};
  cluster.array.add_extent_fault(fault);
  for (std::size_t index = 0; index < hung_block_count; ++index) cluster.start_read(0, index);
  cluster.clock.advance_time(1min);
  for (std::size_t index = 0; index < kReadCount; ++index)
    cluster.start_read(0, hung_block_count + index);
  cluster.clock.advance_time(10s);
  return cluster.get_pending_read_count() - hung_block_count;
}

TEST(HungFileTest, RegionOf32HungBlocksDelaysNoIntactBlock) {
  EXPECT_EQ(count_reads_beside_hung_region(/*hung_block_count=*/32), 0);
}

TEST(HungFileTest, RegionOf64HungBlocksDelaysNoIntactBlock) {
  EXPECT_EQ(count_reads_beside_hung_region(/*hung_block_count=*/64), 0);
}

TEST(HungFileTest, MissesAvoidItsNodeOnlyWhileTheFileHangs) {
  FailoverCluster cluster(/*host_count=*/3, /*block_count=*/240);
  cluster.nodes[2]->array.set_hung_object(
      cluster.repository.get_catalog().list_versions()[0]->data_object);
  const std::vector<std::size_t> block_indexes = cluster.list_owned_blocks(2);
  const auto read_block = [&](std::size_t index) {
    cluster.start_read(/*host_index=*/0, block_indexes.at(index));
    ASSERT_TRUE(
        cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 6s));
  };
  const TimePoint start_time = cluster.clock.get_time();
  for (std::size_t index = 0; index < 50; ++index) read_block(index);
  EXPECT_LE(to_seconds(cluster.clock.get_time() - start_time), 12);
  EXPECT_EQ(cluster.sum_agent_metric("bootcache_cluster_fallback_reads_total"), 0);

  cluster.nodes[2]->array.set_hung_object("");
  cluster.clock.advance_time(2s);
  const std::uint64_t read_count = cluster.nodes[2]->array.get_read_count();
  read_block(50);
  EXPECT_EQ(cluster.nodes[2]->array.get_read_count(), read_count + 1);
}

TEST_F(ClusterSourceTest, PreloadLeavesAHungFileOnlyIfAnotherPathCanReadIt) {
  const std::string object = repository.get_catalog().list_versions()[0]->data_object;
  nodes[1]->array.set_hung_object(object);
  array.set_object_hung(object, true);
  Demand demand(kIdlePreload);
  TaskScope task;
  const auto result =
      start_task(agents[0]->loop, task,
                 agents[0]->source->fetch_block(requests[list_owned_blocks(1)[0]], demand));
  clock.advance_time(20s);
  for (std::size_t index = 0; index < kHostCount; ++index) {
    EXPECT_EQ(nodes[index]->metrics.export_values().at("bootcache_memory_misses_total"),
              index == 1);
  }
  array.set_object_hung(object, false);
  ASSERT_TRUE(clock.wait_until([&] { return result.is_ready(); }, 10s));
  EXPECT_TRUE(result.get_value());
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(ClusterSourceTest, PreloadsProbeTheArrayOnlyForTheFirstErrorsOfANode) {
  nodes[1]->array.set_unmounted(true);
  const std::uint64_t read_count = agents[0]->array.get_read_count();
  for (const std::size_t index : list_owned_blocks(1)) {
    Demand demand(kIdlePreload);
    EXPECT_TRUE(run_until_complete(agents[0]->loop,
                                   agents[0]->source->fetch_block(requests[index], demand)));
  }
  EXPECT_LE(agents[0]->array.get_read_count() - read_count, 2);
}

TEST_F(ClusterSourceTest, BlockThatHangsBeyondItsProbedPartReachesOnlyThreeNodes) {
  SimulatedArray::ExtentFault fault;
  fault.is_affected = [](const ArrayExtent& extent) { return extent.length == kBlockSize; };
  array.add_extent_fault(fault);
  read_on_every_host(/*block_index=*/0);
  clock.advance_time(5min);
  EXPECT_EQ(count_nodes_with_misses(), 3);
  double miss_count = 0;
  for (const auto& node : nodes)
    miss_count += node->metrics.export_values().at("bootcache_memory_misses_total");
  EXPECT_EQ(miss_count, 3);
  EXPECT_EQ(get_pending_read_count(), kHostCount);
}

// Of eight hosts, only the last one reads the data file correctly.
class FailingFileTest : public testing::Test, public FailoverCluster {
 protected:
  static constexpr std::size_t kFaultyHostCount = 7;
  static constexpr std::size_t kReadCount = 32;

  FailingFileTest() : FailoverCluster(kFaultyHostCount + 1, kReadCount) {
    set_log_level(LogLevel::kError);
    clock.advance_time(1s);
    for (std::size_t index = 0; index < kFaultyHostCount; ++index) {
      for (SimulatedArrayClient* path : {&nodes[index]->array, &agents[index]->array})
        path->inject_read_fault(ArrayReadFault::kBitFlip, SimulatedArrayClient::kAlways);
    }
  }

  void expect_every_block(Priority priority) {
    for (const BlockRequest& request : requests) {
      Demand demand(priority);
      const TimePoint start_time = clock.get_time();
      ASSERT_TRUE(
          run_until_complete(agents[0]->loop, agents[0]->source->fetch_block(request, demand)));
      EXPECT_LE(to_seconds(clock.get_time() - start_time), 6);
    }
  }
};

TEST_F(FailingFileTest, ReadReachesTheEighthNode) { expect_every_block({.waiter_count = 1}); }

TEST_F(FailingFileTest, ReadReachesTheEighthNodeWhileItsOwnPathHangs) {
  agents[0]->array.set_hung(true);
  expect_every_block({.waiter_count = 1});
}

TEST_F(FailingFileTest, PreloadReachesTheEighthNode) { expect_every_block(kIdlePreload); }

TEST_F(FailingFileTest, WarmUpReachesTheEighthNode) {
  expect_every_block({.read_class = ReadClass::kPreload});
}

TEST_F(FailingFileTest, ReadPassesAPausedNode) {
  nodes[1]->loop.set_paused(true);
  for (const std::size_t index : list_owned_blocks(2)) start_read(/*host_index=*/0, index);
  EXPECT_TRUE(clock.wait_until([&] { return get_pending_read_count() == 0; }, 6s));
}

TEST_F(FailingFileTest, ReadPassesANodeWhoseFileHangs) {
  nodes[1]->array.set_hung_object(repository.get_catalog().list_versions()[0]->data_object);
  for (std::size_t index = 0; index < kReadCount; ++index) start_read(/*host_index=*/0, index);
  EXPECT_TRUE(clock.wait_until([&] { return get_pending_read_count() == 0; }, 7s));
  RecordProperty("longest_read_seconds", fmt::format("{:.3f}", to_seconds(take_longest_read())));
}

TEST_F(ClusterSourceTest, DamagedBlockCausesFewArrayReads) {
  const BlockRequest request{.fingerprint = {{1, 2, 3, 4}}, .address = requests[7].address};
  for (const Priority& priority : {Priority{.waiter_count = 1}, kIdlePreload}) {
    Demand demand(priority);
    EXPECT_FALSE(
        run_until_complete(agents[0]->loop, agents[0]->source->fetch_block(request, demand)));
  }
  EXPECT_LE(array.get_read_count(), 180);
}

TEST_F(ClusterSourceTest, PreloadOfABlockThatHangsBeyondItsProbedPartReachesOnlyThreeNodes) {
  SimulatedArray::ExtentFault fault;
  fault.is_affected = [](const ArrayExtent& extent) { return extent.length == kBlockSize; };
  array.add_extent_fault(fault);
  Demand demand(kIdlePreload);
  EXPECT_FALSE(
      run_until_complete(agents[0]->loop, agents[0]->source->fetch_block(requests[0], demand)));
  EXPECT_LE(count_nodes_with_misses(), 3);
}

TEST_F(ClusterSourceTest, PreloadReachesANodeBeyondItsThreeCandidates) {
  for (std::size_t index = 1; index < kHostCount; ++index) nodes[index]->array.set_unmounted(true);
  Demand demand(kIdlePreload);
  for (const std::size_t index : list_owned_blocks(1)) {
    EXPECT_TRUE(run_until_complete(agents[0]->loop,
                                   agents[0]->source->fetch_block(requests[index], demand)));
  }
}

TEST_F(ClusterSourceTest, PreloadStaysWithItsOwnerDuringAnArrayOutage) {
  set_array_fault(&SimulatedArrayClient::set_unmounted, true);
  Demand demand(kIdlePreload);
  EXPECT_FALSE(run_until_complete(
      agents[0]->loop, agents[0]->source->fetch_block(requests[list_owned_blocks(1)[0]], demand)));
  for (std::size_t index = 0; index < kHostCount; ++index) {
    EXPECT_EQ(nodes[index]->metrics.export_values().at("bootcache_memory_misses_total"),
              index == 1);
  }
}

TEST_F(ClusterSourceTest, PreloadLeavesAnOwnerWhoseMountIsMissingOnThisHostToo) {
  nodes[0]->array.set_unmounted(true);
  agents[0]->array.set_unmounted(true);
  Demand demand(kIdlePreload);
  EXPECT_TRUE(run_until_complete(
      agents[0]->loop, agents[0]->source->fetch_block(requests[list_owned_blocks(0)[0]], demand)));
}

TEST_F(ClusterSourceTest, ArrayOutageSoonAfterAFailoverCausesNoOtherFailover) {
  start_read_from_hung_node(1);
  ASSERT_TRUE(wait_for_reads(5s));
  set_array_fault(&SimulatedArrayClient::set_unavailable, true);
  start_read(/*host_index=*/0, list_owned_blocks(2).front());
  clock.advance_time(3s);
  agents[0]->array.set_unavailable(false);
  clock.advance_time(1s);  // The longest delay between a node's attempts.
  set_array_fault(&SimulatedArrayClient::set_unavailable, false);
  ASSERT_TRUE(wait_for_reads(2s));
  expect_no_failover();
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(ClusterSourceTest, DrainedNodeCanStopWithoutAFailover) {
  start_load();
  repository.set_host_drained(get_host_name(0), true);
  clock.advance_time(15s);
  nodes[0].reset();
  clock.advance_time(2s);
  EXPECT_EQ(get_failure_count(), 0);
}

TEST_F(ClusterSourceTest, StatusReportsEachDaemonOrItsError) {
  nodes[1].reset();
  nodes[2]->loop.set_paused(true);
  Agent& agent = *agents[0];
  const auto statuses = run_until_complete(
      agent.loop, fetch_statuses(agent.loop, *agent.network,
                                 list_daemons(repository.get_catalog(), DaemonRole::kNode)));
  ASSERT_EQ(statuses.size(), kHostCount);
  const DaemonStatus status = require_value(statuses[0]);
  EXPECT_EQ(status.name, get_host_name(0));
  EXPECT_EQ(status.role, "node");
  EXPECT_EQ(status.catalog_sequence_number, repository.get_catalog().sequence_number);
  EXPECT_TRUE(status.metrics.contains("bootcache_node_sent_bytes_total"));
  EXPECT_TRUE(has_error(statuses[1], ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(statuses[2], ErrorCode::kTimeout));
}

}  // namespace
}  // namespace bootcache
