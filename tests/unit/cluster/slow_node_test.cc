#include <gmock/gmock.h>

#include "cluster/fetch/slow_node_detector.h"
#include "cluster/membership/ownership.h"
#include "common/async/async.h"
#include "common/log.h"
#include "support/failover_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// All durations are simulated time. The first host is the slow one.
class SlowNodeTest : public testing::Test, public FailoverCluster {
 protected:
  static constexpr std::size_t kClusterHostCount = 10;

  SlowNodeTest() : FailoverCluster(kClusterHostCount, /*block_count=*/400) {}

  static void SetUpTestSuite() { set_log_level(LogLevel::kError); }

  // Reads only the first half of the blocks, until the other agents have found the slow node.
  void detect_slow_node() {
    network.set_send_delay(get_host_name(0), 20ms);
    for (std::size_t count = 0; count < 600; ++count) {
      for (std::size_t index = 1; index < kClusterHostCount; ++index)
        start_read(index, count % (requests.size() / 2));
      clock.advance_time(5ms);
    }
    clock.advance_time(1s);
    ASSERT_GT(get_relay_count(), 0);
    take_longest_read();
  }

  // Every other host reads a block of the slow node. Returns the longest duration.
  Duration read_slow_block() {
    for (std::size_t index = 1; index < kClusterHostCount; ++index)
      start_read(index, slow_block_index);
    EXPECT_TRUE(clock.wait_until([&] { return get_pending_read_count() == 0; }, 20s));
    return take_longest_read();
  }

  [[nodiscard]] std::size_t find_relay_index() const {
    const Ownership ownership(list_owning_nodes(repository.get_catalog()));
    return ownership
        .find_owner_index(requests[slow_block_index].fingerprint,
                          [](std::size_t index) { return index != 0; })
        .value();
  }

  double get_relay_count() { return sum_agent_metric("bootcache_cluster_relayed_fetches_total"); }

  std::size_t slow_block_index = list_owned_blocks(0).back();  // In the second half.
};

TEST_F(SlowNodeTest, SuccessorKeepsACopyWithoutReadingTheArray) {
  detect_slow_node();
  nodes[find_relay_index()]->array.set_hung(true);
  EXPECT_GE(read_slow_block(), 20ms);
  EXPECT_LT(read_slow_block(), 2ms);
  EXPECT_EQ(get_array_read_count(), requests.size() / 2 + 1);
  EXPECT_EQ(sum_agent_metric("bootcache_cluster_failovers_total"), 0);
}

TEST_F(SlowNodeTest, RequestsReturnToARecoveredNode) {
  detect_slow_node();
  network.set_send_delay(get_host_name(0), 0s);
  clock.advance_time(SlowNodeDetector::kSlowStateDuration);
  const double relay_count = get_relay_count();
  start_readers(/*readers_per_host=*/4, /*think_time=*/5ms);
  clock.advance_time(2s);
  EXPECT_EQ(get_relay_count(), relay_count);
  EXPECT_EQ(get_repeated_array_read_count(), 0);
}

TEST_F(SlowNodeTest, UniformLatencyAndShortPausesMarkNoNode) {
  network.set_conditions({.latency = 15ms, .jitter = 10ms});
  start_readers(/*readers_per_host=*/32, /*think_time=*/5ms);
  for (int count = 0; count < 10; ++count) {
    nodes[0]->loop.set_paused(count % 2 == 1);
    clock.advance_time(count % 2 == 1 ? 150ms : 700ms);
  }
  EXPECT_EQ(get_relay_count(), 0);
}

TEST_F(SlowNodeTest, KilledOwnerDelaysARelayedReadByUnder100Milliseconds) {
  detect_slow_node();
  nodes[0].reset();
  EXPECT_LT(read_slow_block(), 100ms);
  EXPECT_EQ(get_repeated_array_read_count(), 0);
}

TEST_F(SlowNodeTest, PausedOwnerDelaysARelayedReadByUnderASecond) {
  detect_slow_node();
  nodes[0]->loop.set_paused(true);
  EXPECT_LT(read_slow_block(), 1s);
  EXPECT_EQ(get_repeated_array_read_count(), 0);
}

TEST_F(SlowNodeTest, PausedRelayDelaysAReadByUnderASecond) {
  detect_slow_node();
  nodes[find_relay_index()]->loop.set_paused(true);
  EXPECT_LT(read_slow_block(), 1s);
  EXPECT_EQ(get_repeated_array_read_count(), 0);
}

TEST_F(SlowNodeTest, HungArrayPathOfTheOwnerDelaysARelayedReadByUnderFiveSeconds) {
  detect_slow_node();
  nodes[0]->array.set_hung(true);
  EXPECT_LT(read_slow_block(), 5s);
}

TEST_F(SlowNodeTest, SlowArrayCausesNoSecondReadOfARelayedBlock) {
  detect_slow_node();
  array.set_latency(15s);
  EXPECT_GE(read_slow_block(), 15s);
  clock.advance_time(20s);
  EXPECT_EQ(get_repeated_array_read_count(), 0);
}

TEST_F(SlowNodeTest, NodeRefusesToRelayItsOwnBlock) {
  BlockRequest request = requests[slow_block_index];
  request.is_relayed = true;
  const auto peers = make_peer_client(agents[1]->get_runtime(), *agents[1]->network);
  const NetworkAddress address = list_owning_nodes(repository.get_catalog()).front().address;
  Demand demand({.waiter_count = 1});
  EXPECT_TRUE(
      has_error(run_until_complete(agents[1]->loop, peers->fetch_block(address, request, demand)),
                ErrorCode::kNotFound));
  EXPECT_EQ(get_array_read_count(), 0);
}

TEST_F(SlowNodeTest, RelayThatCannotReachTheOwnerDoesNotReadTheArray) {
  detect_slow_node();
  const std::size_t relay_index = find_relay_index();
  nodes[relay_index]->array.set_hung(true);
  network.set_path_blocked(get_host_name(relay_index), get_host_name(0), true);
  start_read(relay_index == 1 ? 2 : 1, slow_block_index);
  clock.advance_time(2s);
  EXPECT_LT(take_longest_read(), 1s);
  EXPECT_EQ(sum_agent_metric("bootcache_cluster_failovers_total"), 0);
}

TEST(SlowNodeDetectorTest, MarksANodeWithEveryOtherReplyLate) {
  SlowNodeDetector detector(/*node_count=*/10);
  TimePoint now;
  for (int round = 0; round < 40; ++round) {
    for (std::size_t index = 0; index < 10; ++index)
      detector.add_sample(index, index == 0 && round % 2 == 0 ? 40ms : 4ms, now += 10ms);
  }
  for (std::size_t index = 0; index < 10; ++index)
    EXPECT_EQ(detector.is_slow(index, now), index == 0) << index;
}

TEST(SlowNodeDetectorTest, PauseAfterARiseOnAllNodesMarksNoNode) {
  SlowNodeDetector detector(/*node_count=*/10);
  TimePoint now;
  for (int round = 0; round < 10; ++round) {
    now += 50ms;
    for (std::size_t index = 0; index < 20; ++index) detector.add_sample(index % 10, 45ms, now);
  }
  EXPECT_FALSE(detector.is_slow(0, now));
  EXPECT_FALSE(detector.add_sample(0, 200ms, now + 200ms));
}

TEST(SlowNodeDetectorTest, MarkBeyondAQuarterOfTheNodesReplacesTheOldest) {
  SlowNodeDetector detector(/*node_count=*/8);
  TimePoint now;
  for (std::size_t slow_index = 0; slow_index < 3; ++slow_index) {
    for (int count = 0; count < 200; ++count) detector.add_sample(7, 1ms, now += 1ms);
    for (int count = 0; count < 5; ++count) detector.add_sample(slow_index, 50ms, now += 50ms);
  }
  EXPECT_FALSE(detector.is_slow(0, now));
  EXPECT_TRUE(detector.is_slow(1, now));
  EXPECT_TRUE(detector.is_slow(2, now));
}

}  // namespace
}  // namespace bootcache
