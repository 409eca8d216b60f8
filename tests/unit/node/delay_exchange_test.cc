#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

// Each of the nodes owns about 100 blocks, and has a share of 50 reads/s.
class DelayExchangeTest : public NodeFixture {
 protected:
  static constexpr std::size_t kNodeCount = 6;
  static constexpr std::uint64_t kInitialBlockCount = 60;

  DelayExchangeTest() {
    require_value(cluster.repository.get_writer().append_record(SetArrayCapacityRecord{300}));
    start_nodes(kNodeCount);
    read_blocks(0, kInitialBlockCount);
    cluster.clock.advance_time(2s);
  }

  // Delays the array paths of the first `slow_node_count` nodes, and reads the remaining blocks.
  Duration measure_storm_duration(std::size_t slow_node_count) {
    for (std::size_t index = 0; index < slow_node_count; ++index)
      get_node(index).get_process()->array.set_path_delay(40ms);
    const TimePoint start_time = cluster.clock.get_time();
    run_task(run_concurrently(
        cluster.loop, kBlockCount - kInitialBlockCount, kBlockCount,
        [this](std::size_t index) { return read_block(kInitialBlockCount + index); }));
    EXPECT_EQ(count_array_reads(), kBlockCount);
    return cluster.clock.get_time() - start_time;
  }
};

TEST_F(DelayExchangeTest, NodeWithADelayedArrayPathKeepsItsShare) {
  EXPECT_LE(measure_storm_duration(/*slow_node_count=*/1), 2500ms);
}

TEST_F(DelayExchangeTest, DelayOfEveryNodeCountsAsAQueueInTheArray) {
  EXPECT_GE(measure_storm_duration(kNodeCount), 3s);
}

}  // namespace
}  // namespace bootcache
