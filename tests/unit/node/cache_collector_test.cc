#include "node/transfer_status.h"
#include "node/warm_up.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

// The parameter is whether the nodes preload. Each disk holds about 1,700 blocks.
class CacheCollectorTest : public NodeFixture, public testing::WithParamInterface<bool> {
 protected:
  void start_small_nodes(std::size_t node_count) {
    use_preloading = GetParam();
    start_nodes(node_count, {.memory_bytes = 8 * kMiB, .disk_bytes = 112 * kMiB});
  }

  // The versions have their first `unchanged_count` blocks in common.
  ImageVersion publish_patch(std::uint64_t unchanged_count, std::uint64_t changed_count) {
    Bytes content = make_random_bytes(unchanged_count * kBlockSize, /*seed=*/2);
    ByteWriter(content).write_bytes(make_random_bytes(changed_count * kBlockSize, ++seed_));
    return cluster.repository.publish_image(version.image_name, content);
  }

  void expect_cached(const ImageVersion& cached_version, const bool is_check_only) {
    const WarmUpReport report = require_value(
        run_task(warm_version(cluster.runtime, *network, cluster.repository.get_catalog(),
                              cached_version, {.is_check_only = is_check_only})));
    EXPECT_EQ(report.cached_block_count, report.block_count);
  }

  void drain_node(std::size_t node_index) {
    cluster.repository.set_host_drained(cluster.hosts[node_index].name, true);
    cluster.clock.advance_time(1min);
    EXPECT_TRUE(require_value(run_task(fetch_transfer_status(cluster.loop, *network,
                                                             get_node_address(node_index))))
                    .is_finished(cluster.repository.get_catalog().sequence_number));
  }

  double get_reread_count() { return sum_metric("bootcache_array_rereads_total"); }

 private:
  std::uint64_t seed_ = 2;
};

INSTANTIATE_TEST_SUITE_P(Preloading, CacheCollectorTest, testing::Bool());

TEST_P(CacheCollectorTest, WarmUpFreesSupersededBlocksInsteadOfItsOwn) {
  start_small_nodes(1);
  for (int count = 0; count < 4; ++count)
    expect_cached(publish_patch(900, 400), /*is_check_only=*/false);
  EXPECT_EQ(get_reread_count(), 0);
}

TEST_P(CacheCollectorTest, WarmUpKeepsASupersededVersionThatItHasJustLoaded) {
  const ImageVersion unused_version = publish_patch(300, 600);
  start_small_nodes(1);
  expect_cached(unused_version, /*is_check_only=*/false);
  const std::vector versions = {publish_patch(300, 500), publish_patch(300, 500)};
  for (const bool is_check_only : {false, true}) {
    for (const ImageVersion& named_version : versions) expect_cached(named_version, is_check_only);
  }
}

TEST_P(CacheCollectorTest, DrainOfMostlySupersededBlocksMovesAndKeepsTheCurrentOnes) {
  start_small_nodes(2);
  for (int count = 0; count < 4; ++count) {
    version = publish_patch(900, 400);
    expect_cached(version, /*is_check_only=*/false);
  }
  const double read_count = sum_metric("bootcache_array_reads_total");
  drain_node(1);
  expect_cached(version, /*is_check_only=*/true);
  EXPECT_EQ(sum_metric("bootcache_array_reads_total"), read_count);
}

TEST_P(CacheCollectorTest, RollingDrainFreesTheBlocksOfResumedNodes) {
  version = publish_patch(2700, 0);
  start_small_nodes(3);
  expect_cached(version, /*is_check_only=*/false);
  for (std::size_t index = 0; index < 3; ++index) {
    drain_node(index);
    expect_cached(version, /*is_check_only=*/true);
    cluster.repository.set_host_drained(cluster.hosts[index].name, false);
    cluster.clock.advance_time(1min);
  }
  for (std::uint64_t index = 0; index < 2700; ++index)
    ASSERT_EQ(cluster.array.get_read_count(version.data_object, index * kBlockSize), 1) << index;
}

TEST_P(CacheCollectorTest, WarmUpOfAVersionThatFitsSucceedsAlthoughOtherImagesFillTheDisk) {
  start_small_nodes(1);
  expect_cached(publish_patch(600, 0), /*is_check_only=*/false);
  expect_cached(
      cluster.repository.publish_image("other", make_random_bytes(900 * kBlockSize, /*seed=*/99)),
      /*is_check_only=*/false);
  expect_cached(publish_patch(600, 500), /*is_check_only=*/false);
}

}  // namespace
}  // namespace bootcache
