#include <gmock/gmock.h>

#include "cluster/rpc/failover_timing.h"
#include "common/async/async.h"
#include "common/log.h"
#include "support/failover_cluster.h"

namespace bootcache {
namespace {

// One agent with open channels to all nodes. All durations are simulated time.
class PeerHealthTest : public testing::Test, public FailoverCluster {
 protected:
  PeerHealthTest() : FailoverCluster(/*host_count=*/10, /*block_count=*/200) {
    set_log_level(LogLevel::kError);
    agents.resize(1);
    clock.advance_time(10s);
    old_heartbeat_count_ = network.get_statistics().heartbeat_count;
  }

  void read_from_node(std::size_t node_index) {
    start_read(/*host_index=*/0, list_owned_blocks(node_index).front());
  }

  void pause_process(Process& process, Duration duration) {
    process.loop.set_paused(true);
    resumptions_.push_back(
        timer_loop_.start_timer(duration, [&] { process.loop.set_paused(false); }));
  }

  [[nodiscard]] std::uint64_t count_heartbeats() const {
    return network.get_statistics().heartbeat_count - old_heartbeat_count_;
  }
  double get_failure_count() { return sum_agent_metric("bootcache_peer_failures_total"); }

 private:
  std::uint64_t old_heartbeat_count_;
  SimulatedEventLoop timer_loop_{clock};
  std::vector<Timer> resumptions_;
};

TEST_F(PeerHealthTest, RepliesReplaceHeartbeatsWhileAMissWaits) {
  read_from_node(1);
  clock.advance_time(10ms);
  array.set_latency(350ms);
  start_read(/*host_index=*/0, list_owned_blocks(1).back());
  for (int hit_index = 0; hit_index < 10; ++hit_index) {
    clock.advance_time(40ms);
    read_from_node(1);
  }
  clock.advance_time(10ms);
  EXPECT_EQ(get_pending_read_count(), 0);
  EXPECT_EQ(count_heartbeats(), 0);
}

TEST_F(PeerHealthTest, BrieflyQueuedPrefetchNeedsNoHeartbeat) {
  array.set_latency(300ms);
  Demand demand({.read_class = ReadClass::kPrefetch});
  EXPECT_TRUE(
      run_until_complete(agents[0]->loop, agents[0]->source->fetch_block(requests[0], demand)));
  EXPECT_EQ(count_heartbeats(), 0);
}

TEST_F(PeerHealthTest, BriefPauseOfOneNodeProbesNoOther) {
  pause_process(*nodes[1], 330ms);
  read_from_node(1);
  clock.advance_time(1s);
  EXPECT_EQ(count_heartbeats(), 1);
}

TEST_F(PeerHealthTest, ProbedNodeHasTheFullTimeoutIfTheSuspectAnswers) {
  pause_process(*nodes[1], 500ms);
  read_from_node(1);
  ASSERT_TRUE(clock.wait_until([&] { return count_heartbeats() > 1; }, 500ms));
  pause_process(*nodes[2], 680ms);
  clock.advance_time(2s);
  EXPECT_EQ(get_failure_count(), 0);
}

// A packet that is lost during a stall of 650 ms arrives with TCP's third retransmission.
TEST_F(PeerHealthTest, RetransmissionAfterAStallOfTheAgentCausesNoFailover) {
  network.set_host_isolated(get_host_name(0), true);
  read_from_node(1);
  clock.advance_time(60ms);
  pause_process(*agents[0], 650ms);
  clock.advance_time(1400ms);
  network.heal_partitions();
  clock.advance_time(10ms);
  EXPECT_EQ(get_pending_read_count(), 0);
  EXPECT_EQ(get_failure_count(), 0);
}

// The agent handles the timeout and the late reply in one iteration of its loop, so the owner is
// healthy again when the failed fetch resumes.
TEST(LateReplyTest, ReplyThatCrossesTheTimeoutCausesNoFallback) {
  set_log_level(LogLevel::kError);
  double failure_count = 0;
  for (Duration pause_duration = 700ms; pause_duration < 900ms; pause_duration += 25ms) {
    FailoverCluster cluster(/*host_count=*/3, /*block_count=*/30);
    cluster.clock.advance_time(1s);
    cluster.nodes[1]->loop.set_paused(true);
    cluster.start_read(/*host_index=*/0, cluster.list_owned_blocks(1).front());
    cluster.clock.advance_time(pause_duration);
    cluster.agents[0]->loop.set_paused(true);
    cluster.clock.advance_time(kHealthCheckInterval);
    cluster.nodes[1]->array.set_path_delay(100ms);
    cluster.nodes[1]->loop.set_paused(false);
    cluster.clock.advance_time(10ms);
    cluster.agents[0]->loop.set_paused(false);
    cluster.clock.advance_time(1s);

    SCOPED_TRACE(fmt::format("pause_duration={} ms", pause_duration / 1ms));
    EXPECT_EQ(cluster.get_pending_read_count(), 0);
    EXPECT_EQ(cluster.sum_agent_metric("bootcache_cluster_fallback_reads_total"), 0);
    failure_count += cluster.sum_agent_metric("bootcache_peer_failures_total");
  }
  EXPECT_GT(failure_count, 0);
}

TEST(QuarantineTest, CacheIsReachableSoonAfterACrashLoop) {
  FailoverCluster cluster(/*host_count=*/4, /*block_count=*/64);
  cluster.start_readers(/*readers_per_host=*/1, /*think_time=*/20ms);
  for (int crash_index = 0; crash_index < 40; ++crash_index) {
    cluster.clock.advance_time(500ms);
    cluster.nodes[0].reset();
    cluster.clock.advance_time(500ms);
    cluster.start_node(0);
  }
  cluster.clock.advance_time(2100ms);

  ASSERT_GT(cluster.sum_agent_metric("bootcache_peer_unhealthy_nodes"), 0);
  const NetworkAddress address =
      *cluster.repository.get_catalog().hosts.at(FailoverCluster::get_host_name(0)).node_address;
  const Fingerprint& fingerprint = cluster.requests[0].fingerprint;
  for (const auto& agent : cluster.agents) {
    EXPECT_LE(agent->peers->get_health(address), PeerHealth::kStalled);
    const auto reply =
        run_until_complete(agent->loop, agent->peers->fetch_cached_block(address, fingerprint));
    EXPECT_TRUE(reply || reply.error().code == ErrorCode::kNotFound) << reply.error().message;
  }
}

}  // namespace
}  // namespace bootcache
