#include "profile/live_profile.h"

#include "common/async/async.h"
#include "support/failover_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

class LiveProfileTest : public testing::Test, public FailoverCluster {
 protected:
  LiveProfileTest() : FailoverCluster(/*host_count=*/2, /*block_count=*/1) {}

  bool request_leadership() {
    LiveProfile profile(*agents[0]->source, requests[0].address.digest);
    return run_until_complete(agents[0]->loop,
                              profile.exchange_blocks(/*requests_leadership=*/true));
  }
};

TEST_F(LiveProfileTest, FailedExchangeGrantsNoLeadership) {
  for (auto& node : nodes) node.reset();
  EXPECT_FALSE(request_leadership());
}

TEST_F(LiveProfileTest, HostOfAClusterWithoutNodesLeads) {
  for (const std::size_t index : {0, 1}) repository.set_host_drained(get_host_name(index), true);
  clock.advance_time(15s);
  EXPECT_TRUE(request_leadership());
}

}  // namespace
}  // namespace bootcache
