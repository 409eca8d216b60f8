#include "common/log.h"
#include "support/failover_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// Every daemon has just started, and desktops read from the first moment. Connecting all hosts
// takes each of them 12 s of CPU time. All durations are simulated time.
class MassRestartTest : public testing::Test, public FailoverCluster {
 protected:
  static constexpr std::size_t kRestartedHostCount = 60;

  MassRestartTest() : FailoverCluster(kRestartedHostCount, /*block_count=*/600) {
    network.set_conditions({.handshake_cpu_time = 100ms});
    start_readers(/*readers_per_host=*/4, /*think_time=*/200ms);
  }

  static void SetUpTestSuite() { set_log_level(LogLevel::kError); }

  void pause_nodes(Duration duration) {
    for (const auto& node : nodes) node->loop.set_paused(true);
    clock.advance_time(duration);
    for (const auto& node : nodes) node->loop.set_paused(false);
  }

  void expect_recovery(Duration timeout) {
    clock.advance_time(timeout);
    EXPECT_LT(to_seconds(take_longest_read()), 10);
    clock.advance_time(5s);
    EXPECT_LT(to_seconds(take_longest_read()), 1);
    EXPECT_EQ(sum_agent_metric("bootcache_peer_unhealthy_nodes"), 0);
    for (const auto& agent : agents) {
      ASSERT_EQ(network.get_statistics().channel_counts_by_client.at(&agent->loop),
                kRestartedHostCount);
    }
  }
};

TEST_F(MassRestartTest, SiteRecoversWithOneHandshakePerConnection) { expect_recovery(30s); }

TEST_F(MassRestartTest, PauseOfAllNodesDiscardsNoHandshake) {
  clock.advance_time(1s);
  pause_nodes(12s);
  expect_recovery(40s);
}

}  // namespace
}  // namespace bootcache
