#include <gtest/gtest.h>

#include "common/async/async.h"
#include "support/failover_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(OwnerChangeTest, NewOwnerWaitsForTheArrayReadOfADrainedNode) {
  FailoverCluster cluster(/*host_count=*/3, /*block_count=*/30);
  const std::size_t block_index = cluster.list_owned_blocks(1).front();
  cluster.nodes[1]->array.set_path_delay(400ms);
  cluster.start_read(0, block_index);
  cluster.clock.advance_time(50ms);
  cluster.repository.set_host_drained(FailoverCluster::get_host_name(1), true);
  FailoverCluster::Agent& agent = *cluster.agents[2];
  require_value(run_until_complete(agent.loop, agent.catalog->refresh_catalog()));
  cluster.start_read(2, block_index);
  cluster.clock.advance_time(500ms);
  EXPECT_EQ(cluster.get_pending_read_count(), 0);
  EXPECT_EQ(cluster.get_array_read_count(), 1);
}

}  // namespace
}  // namespace bootcache
