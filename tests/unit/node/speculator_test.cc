#include "node/hint_queue.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

VersionBlockHint make_hint(std::uint32_t block_index, std::uint32_t distance) {
  return {.block = {Fingerprint{{block_index, 1, block_index, 1}}, block_index, distance}};
}

TEST(HintQueueTest, PopsNearestThenNewestOnceEach) {
  HintQueue queue;
  for (const auto& [block_index, distance] :
       {std::pair(1, 100), {2, 2}, {3, 3}, {4, 1}, {4, 100}, {5, 70}}) {
    queue.push_hint(make_hint(block_index, distance), {});
  }
  for (const std::uint64_t expected_index : {4, 3, 2, 5, 1}) {
    EXPECT_EQ(queue.pop_hint({}).value().address.index, expected_index);
  }
  EXPECT_FALSE(queue.pop_hint({}));
}

TEST(HintQueueTest, DropsTheFarthestAndExpiredHints) {
  HintQueue queue;
  queue.push_hint(make_hint(0, 9), TimePoint(1s));
  for (std::uint32_t index = 1; index <= HintQueue::kCapacity; ++index)
    queue.push_hint(make_hint(index, 1), {});
  EXPECT_TRUE(queue.pop_hint({}));
  EXPECT_FALSE(queue.pop_hint(TimePoint(HintQueue::kHintLifetime)));
}

class SpeculatorTest : public NodeFixture {
 protected:
  // The distance of a block is its index.
  void hint_blocks(std::uint32_t begin_index = 0, std::uint32_t end_index = kBlockCount) {
    std::vector<BlockHint> hints;
    for (std::uint32_t index = begin_index; index < end_index; ++index) {
      hints.push_back({requests[index].fingerprint, index, index});
    }
    get_cluster_source().hint_blocks(version.digest, hints);
  }
};

TEST_F(SpeculatorTest, OwnersReadEachHintedBlockOnceAndNearestFirst) {
  start_nodes(3);
  hint_blocks();
  cluster.clock.advance_time(200ms);
  for (std::uint64_t index = 0; index < kBlockCount; ++index) {
    if (index >= 64 && index < 256) continue;
    EXPECT_EQ(cluster.array.get_read_count(version.data_object, index * kBlockSize),
              index < 64 ? 1 : 0);
  }
  hint_blocks();
  cluster.clock.advance_time(1s);
  EXPECT_EQ(count_array_reads(), kBlockCount);
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(SpeculatorTest, DemandDoesNotWaitBehindHints) {
  start_nodes(3);
  hint_blocks();
  cluster.clock.advance_time(20ms);
  read_blocks();
  EXPECT_LE(longest_read_time, 10ms);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(SpeculatorTest, CacheThatCannotHoldABootSpeculatesNothing) {
  start_nodes(3, {.memory_bytes = 8 * kMiB, .disk_bytes = 0});
  hint_blocks();
  Demand demand(kIdlePrefetch);
  EXPECT_TRUE(has_error(run_task(get_cluster_source().fetch_block(requests[0], demand)),
                        ErrorCode::kDeclined));
  cluster.clock.advance_time(10s);
  EXPECT_EQ(count_array_reads(), 0);
}

TEST_F(SpeculatorTest, FullMemoryKeepsItsUsedBlocksAndTheDiskTakesTheHintedOnes) {
  start_nodes(1, {.memory_bytes = 8 * kMiB});
  read_blocks(0, 100);
  hint_blocks(100, kBlockCount);
  cluster.clock.advance_time(5s);
  EXPECT_EQ(count_array_reads(), kBlockCount);
  read_blocks(0, 100);
  EXPECT_EQ(sum_metric("bootcache_disk_hits_total"), 0);
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(SpeculatorTest, HintsForADeadNodeOrAWrongAddressCostNoDemandRead) {
  start_nodes(3);
  get_node(0).kill_process();
  const BlockHint wrong_hint{requests[1].fingerprint, /*block_index=*/1'000'000, /*distance=*/0};
  get_cluster_source().hint_blocks(version.digest, {&wrong_hint, 1});
  hint_blocks(2, kBlockCount);
  cluster.clock.advance_time(2s);
  read_blocks();
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

}  // namespace
}  // namespace bootcache
