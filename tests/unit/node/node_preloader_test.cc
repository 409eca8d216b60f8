#include "image/boot_profile.h"
#include "repository/versions.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

class NodePreloaderTest : public NodeFixture {
 protected:
  NodePreloaderTest() { use_preloading = true; }

  ImageVersion publish_other_image(const std::string& name, std::uint64_t block_count) {
    return cluster.repository.publish_image(name,
                                            make_random_bytes(block_count * kBlockSize, ++seed_));
  }

  // Waits for a few retries as well.
  void expect_settled_state(double incomplete_count) {
    cluster.clock.advance_time(2min);
    EXPECT_EQ(sum_metric("bootcache_preload_pending_versions"), 0);
    EXPECT_EQ(sum_metric("bootcache_preload_incomplete_versions"), incomplete_count);
  }

  double get_block_read_count() { return sum_metric("bootcache_array_reads_total"); }

 private:
  std::uint64_t seed_ = 1;
};

// The manifest, one directory page and one map page.
constexpr std::uint64_t kMapBlockCount = 3;

TEST_F(NodePreloaderTest, LoadsEachBlockOfCurrentVersionsOnce) {
  publish_other_image("patched", 50);
  publish_other_image("patched", 20);
  start_nodes(3);
  expect_settled_state(0);
  EXPECT_EQ(get_block_read_count(), kBlockCount + 20 + 2 * kMapBlockCount);
  EXPECT_EQ(read_blocks(), 0);

  publish_other_image("patched", 10);
  expect_settled_state(0);
  EXPECT_EQ(get_block_read_count(), kBlockCount + 30 + 3 * kMapBlockCount);
}

TEST_F(NodePreloaderTest, NodesReceiveOnlyTheirShareOfAMapPage) {
  start_nodes(3);
  expect_settled_state(0);
  EXPECT_EQ(sum_metric("bootcache_node_sent_bytes_total"), 3 * (kMapBlockCount - 1) * kBlockSize);
}

TEST_F(NodePreloaderTest, RestartedNodesRefillMemoryFromTheirDisks) {
  start_nodes(3);
  expect_settled_state(0);
  for (SimulatedDaemon* daemon : cluster.list_daemons()) daemon->kill_process();
  cluster.start_daemons();
  expect_settled_state(0);
  EXPECT_EQ(get_block_read_count(), 0);
  const double disk_hit_count = sum_metric("bootcache_disk_hits_total");
  EXPECT_EQ(read_blocks(), 0);
  EXPECT_EQ(sum_metric("bootcache_disk_hits_total"), disk_hit_count);
}

TEST_F(NodePreloaderTest, NodeThatWasOffCatchesUp) {
  for (int count = 0; count < 3; ++count) register_node();
  cluster.start_daemons();
  get_node(1).kill_process();
  expect_settled_state(0);
  EXPECT_LT(count_array_reads(), kBlockCount);
  cluster.start_daemons();
  expect_settled_state(0);
  EXPECT_EQ(count_array_reads(), kBlockCount);
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(NodePreloaderTest, AddedAndDrainedNodesCauseNoArrayRead) {
  start_nodes(3);
  expect_settled_state(0);
  start_nodes(1);
  expect_settled_state(0);
  cluster.repository.set_host_drained(cluster.hosts[0].name, true);
  expect_settled_state(0);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(NodePreloaderTest, VersionBeyondTheCachesEvictsNothingAndIsNotRepeated) {
  start_nodes(1, {.memory_bytes = 16 * kMiB, .disk_bytes = 64 * kMiB});
  expect_settled_state(0);
  read_blocks(0, 100);
  publish_other_image("large", 1200);
  expect_settled_state(1);
  const double read_count = get_block_read_count();
  expect_settled_state(1);
  EXPECT_EQ(get_block_read_count(), read_count);
  const double miss_count = sum_metric("bootcache_memory_misses_total");
  read_blocks(0, 100);
  EXPECT_EQ(sum_metric("bootcache_memory_misses_total"), miss_count);
  EXPECT_EQ(read_blocks(), 0);

  get_node(0).restart_gracefully();
  expect_settled_state(1);
  EXPECT_EQ(get_block_read_count(), 0);
}

TEST_F(NodePreloaderTest, ProfileBlocksAreLoadedFirst) {
  BlockIndexes indexes;
  for (std::uint32_t index = 500; index < 550; ++index) indexes.push_back(index);
  require_value(store_profile(cluster.repository.get_writer(), {.name = "image"},
                              encode_stored_profile(indexes)));
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 0});
  expect_settled_state(1);
  EXPECT_EQ(read_blocks(500, 550), 0);
}

TEST_F(NodePreloaderTest, DemandSlowsPreloadingAndIsNotDelayed) {
  for (int count = 0; count < 3; ++count) register_node();
  cluster.start_daemons();
  cluster.clock.advance_time(1500ms);
  for (std::uint64_t index = kBlockCount - 100; index < kBlockCount; ++index) {
    read_blocks(index, index + 1);
    cluster.clock.advance_time(20ms);
  }
  EXPECT_LE(longest_read_time, 20ms);
  EXPECT_GT(sum_metric("bootcache_node_preloaded_blocks_total"), 0);
  EXPECT_LT(sum_metric("bootcache_node_preloaded_blocks_total"), 150);
  expect_settled_state(0);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(NodePreloaderTest, ResumesAfterAnArrayOutage) {
  for (int count = 0; count < 3; ++count) register_node();
  cluster.start_daemons();
  while (count_array_reads() == 0) cluster.clock.advance_time(10ms);
  for (SimulatedDaemon* daemon : cluster.list_daemons()) daemon->set_array_unavailable(true);
  expect_settled_state(3);
  for (SimulatedDaemon* daemon : cluster.list_daemons()) daemon->set_array_unavailable(false);
  cluster.clock.advance_time(5min);
  expect_settled_state(0);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

}  // namespace
}  // namespace bootcache
