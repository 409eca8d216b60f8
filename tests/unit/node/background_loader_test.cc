#include "profile/boot_profile.h"
#include "repository/removal.h"
#include "repository/versions.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

class BackgroundLoaderTest : public NodeFixture {
 protected:
  BackgroundLoaderTest() { use_preloading = true; }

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

  void remove_image_version(const ImageVersion& removed) {
    require_value(run_task(remove_version(cluster.repository.get_writer(),
                                          {removed.image_name, removed.version},
                                          [](UsageQuery) -> Task<UsageReport> { co_return {}; })));
  }

  // Returns the number of array reads that reading `content` causes.
  double read_version(const ImageVersion& read, ByteSpan content) {
    const double read_count = get_block_read_count();
    for (const BlockRequest& request : make_block_requests(read, content)) {
      Demand demand({.read_class = ReadClass::kDemand});
      EXPECT_TRUE(run_task(get_cluster_source().fetch_block(request, demand)));
    }
    return get_block_read_count() - read_count;
  }

 private:
  std::uint64_t seed_ = 1;
};

// The manifest, one directory page and one map page.
constexpr std::uint64_t kMapBlockCount = 3;

TEST_F(BackgroundLoaderTest, LoadsEachBlockOfCurrentVersionsOnce) {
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

TEST_F(BackgroundLoaderTest, NodesReceiveOnlyTheirShareOfAMapPage) {
  start_nodes(3);
  expect_settled_state(0);
  EXPECT_EQ(sum_metric("bootcache_node_sent_bytes_total"), 3 * (kMapBlockCount - 1) * kBlockSize);
}

TEST_F(BackgroundLoaderTest, RestartedNodesRefillMemoryFromTheirDisks) {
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

TEST_F(BackgroundLoaderTest, NodeThatWasOffCatchesUp) {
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

TEST_F(BackgroundLoaderTest, StoppedNodesDelayNoVersion) {
  start_nodes(8);
  expect_settled_state(0);
  for (std::size_t index = 1; index < 8; ++index) get_node(index).kill_process();
  for (int index = 0; index < 5; ++index) publish_other_image(fmt::format("image{}", index), 20);
  cluster.clock.advance_time(20s);
  EXPECT_EQ(sum_metric("bootcache_preload_pending_versions"), 0);
  EXPECT_EQ(sum_metric("bootcache_preload_incomplete_versions"), 0);
}

TEST_F(BackgroundLoaderTest, AddedAndDrainedNodesCauseNoArrayRead) {
  start_nodes(3);
  expect_settled_state(0);
  start_nodes(1);
  expect_settled_state(0);
  cluster.repository.set_host_drained(cluster.hosts[0].name, true);
  expect_settled_state(0);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(BackgroundLoaderTest, VersionBeyondTheCachesEvictsNothingAndIsNotRepeated) {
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

TEST_F(BackgroundLoaderTest, PublishKeepsTheUsedBlocksOfTheSupersededVersion) {
  start_nodes(1, {.memory_bytes = 16 * kMiB, .disk_bytes = 64 * kMiB});
  expect_settled_state(0);
  read_blocks(0, 100);
  for (int count = 0; count < 3; ++count) {
    publish_other_image("image", kBlockCount);
    expect_settled_state(0);
  }
  EXPECT_EQ(read_blocks(0, 100), 0);
}

struct PatchingCase {
  std::uint64_t memory_mib;
  std::uint64_t disk_mib;
  std::uint64_t patched_block_stride;
  bool removes_predecessor;
  // The version does not fit beside the recently read blocks of its predecessor.
  bool needs_removal = false;
};

class WeeklyPatchTest : public BackgroundLoaderTest,
                        public testing::WithParamInterface<PatchingCase> {};

TEST_P(WeeklyPatchTest, EveryVersionIsPreloaded) {
  constexpr std::uint64_t kPatchedBlockCount = 200;
  const auto [memory_mib, disk_mib, stride, removes_predecessor, needs_removal] = GetParam();
  start_nodes(1, {.memory_bytes = memory_mib * kMiB, .disk_bytes = disk_mib * kMiB});
  Bytes content = make_random_bytes(kPatchedBlockCount * kBlockSize, /*seed=*/7);
  std::optional<ImageVersion> previous;
  for (std::uint64_t week = 1; week <= 12; ++week) {
    SCOPED_TRACE(week);
    for (std::uint64_t index = 0; index < kPatchedBlockCount; ++index) {
      if ((index + week) % stride == 0) content[index * kBlockSize + week] ^= std::byte{1};
    }
    const ImageVersion current = cluster.repository.publish_image("patched", content);
    expect_settled_state(previous && needs_removal ? 1 : 0);
    if (previous && removes_predecessor) remove_image_version(*previous);
    previous = current;
    expect_settled_state(0);

    const double disk_hit_count = sum_metric("bootcache_disk_hits_total");
    for (int count = 0; count < 2; ++count) ASSERT_EQ(read_version(current, content), 0);
    ASSERT_EQ(read_blocks(), 0);
    if (memory_mib >= 64) ASSERT_EQ(sum_metric("bootcache_disk_hits_total"), disk_hit_count);
    ASSERT_LE(sum_metric("bootcache_disk_used_bytes"), disk_mib * kMiB);
  }
  EXPECT_EQ(count_array_reads(), kBlockCount);  // The image that is never patched.
}

INSTANTIATE_TEST_SUITE_P(
    TierSizes, WeeklyPatchTest,
    testing::Values(PatchingCase{8, 80, 1, true}, PatchingCase{8, 80, 1, false},
                    PatchingCase{8, 80, 4, true}, PatchingCase{8, 80, 4, false},
                    PatchingCase{72, 0, 1, true}, PatchingCase{72, 0, 1, false},
                    PatchingCase{64, 0, 4, false}, PatchingCase{64, 1024, 1, true},
                    PatchingCase{64, 1024, 1, false}, PatchingCase{64, 0, 1, true, true}));

TEST_F(BackgroundLoaderTest, RemovalFreesOnlyTheRemovedVersionEvenWithoutPreloading) {
  use_preloading = false;
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 80 * kMiB});
  const Bytes content = make_random_bytes(400 * kBlockSize, /*seed=*/7);
  const ImageVersion removed = cluster.repository.publish_image("removed", content);
  publish_other_image("image", 1);  // It supersedes the version of read_blocks.
  expect_settled_state(0);
  read_version(removed, content);
  read_blocks();

  remove_image_version(removed);
  expect_settled_state(0);
  EXPECT_LT(sum_metric("bootcache_disk_used_bytes"), (kBlockCount + 100) * kBlockSize);
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(BackgroundLoaderTest, WrongMapBytesAtOtherNodesFreeNoCurrentBlock) {
  use_preloading = false;
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 80 * kMiB});
  start_nodes(2, {.memory_bytes = 256 * kMiB, .disk_bytes = 0});
  const Bytes content = make_random_bytes(1200 * kBlockSize, /*seed=*/7);
  const ImageVersion removed = cluster.repository.publish_image("removed", content);
  read_version(removed, content);
  // A collection with a damaged map would keep blocks that desktops have read.
  read_blocks(0, kBlockCount, {ReadClass::kPreload});
  const auto inject_bit_flips = [&](std::uint64_t read_count) {
    for (const std::size_t index : {1, 2})
      get_node(index).get_process()->array.inject_read_fault(ArrayReadFault::kBitFlip, read_count);
  };
  inject_bit_flips(SimulatedArrayClient::kAlways);

  remove_image_version(removed);
  expect_settled_state(0);
  EXPECT_LT(sum_metric("bootcache_disk_used_bytes"), kBlockCount / 2 * kBlockSize);
  inject_bit_flips(0);
  EXPECT_EQ(read_blocks(), 0);
}

// The parameter is the faulty node, so one case has the owner of each map block.
class FaultyMapPathTest : public BackgroundLoaderTest,
                          public testing::WithParamInterface<std::size_t> {
 protected:
  SimulatedArrayClient& start_nodes_and_get_faulty_path() {
    publish_other_image("other", 1);  // Its manifest shows that the node's mount works.
    for (int count = 0; count < 3; ++count) register_node();
    cluster.start_daemons();
    return get_node(GetParam()).get_process()->array;
  }
};

INSTANTIATE_TEST_SUITE_P(Nodes, FaultyMapPathTest, testing::Range<std::size_t>(0, 3));

TEST_P(FaultyMapPathTest, HungMapStopsNoPreloading) {
  start_nodes_and_get_faulty_path().set_hung_object(version.map_object);
  expect_settled_state(0);
  EXPECT_EQ(read_blocks(), 0);
}

TEST_P(FaultyMapPathTest, WrongBytesStopOnlyThatNodesPreloading) {
  start_nodes_and_get_faulty_path().inject_read_fault(ArrayReadFault::kBitFlip,
                                                      SimulatedArrayClient::kAlways);
  cluster.clock.advance_time(2min);
  for (std::size_t index = 0; index < 3; ++index) {
    if (index == GetParam()) continue;
    const auto values = get_node(index).get_process()->metrics.export_values();
    EXPECT_EQ(values.at("bootcache_preload_pending_versions"), 0);
    EXPECT_EQ(values.at("bootcache_preload_incomplete_versions"), 0);
  }
}

TEST_F(BackgroundLoaderTest, WrongMapBytesAtSevenNodesDoNotStopTheEighth) {
  for (int count = 0; count < 8; ++count) register_node();
  cluster.start_daemons();
  for (std::size_t index = 1; index < 8; ++index) {
    get_node(index).get_process()->array.inject_read_fault(ArrayReadFault::kBitFlip,
                                                           SimulatedArrayClient::kAlways);
  }
  cluster.clock.advance_time(2min);
  const auto values = get_node(0).get_process()->metrics.export_values();
  EXPECT_EQ(values.at("bootcache_preload_pending_versions"), 0);
  EXPECT_EQ(values.at("bootcache_preload_incomplete_versions"), 0);
}

TEST_F(BackgroundLoaderTest, ImagesThatAreRemovedDuringADowntimeAreFreed) {
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 80 * kMiB});
  std::optional<ImageVersion> previous;
  for (std::uint64_t week = 1; week <= 8; ++week) {
    get_node(0).kill_process();
    const Bytes content = make_random_bytes(200 * kBlockSize, /*seed=*/100 + week);
    if (previous) remove_image_version(*previous);
    previous = cluster.repository.publish_image(fmt::format("image{}", week), content);
    get_node(0).start_process();
    expect_settled_state(0);
    ASSERT_EQ(read_version(*previous, content), 0) << week;
  }
}

TEST_F(BackgroundLoaderTest, ProfileBlocksAreLoadedFirst) {
  BlockIndexes indexes;
  for (std::uint32_t index = 500; index < 550; ++index) indexes.push_back(index);
  require_value(store_profile(cluster.repository.get_writer(), {.name = "image"},
                              encode_stored_profile(indexes)));
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 0});
  expect_settled_state(1);
  EXPECT_EQ(read_blocks(500, 550), 0);
}

TEST_F(BackgroundLoaderTest, DemandSlowsPreloadingAndIsNotDelayed) {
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

TEST_F(BackgroundLoaderTest, HungFilesOfOneVersionDoNotStopTheOthers) {
  const ImageVersion second = publish_other_image("second", 20);
  const Bytes content = make_random_bytes(20 * kBlockSize, /*seed=*/7);
  const ImageVersion intact = cluster.repository.publish_image("intact", content);
  cluster.array.set_object_hung(version.map_object, true);
  cluster.array.set_object_hung(second.data_object, true);
  start_nodes(3);
  cluster.clock.advance_time(2min);
  EXPECT_EQ(read_version(intact, content), 0);

  cluster.array.set_object_hung(version.map_object, false);
  cluster.array.set_object_hung(second.data_object, false);
  expect_settled_state(0);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(BackgroundLoaderTest, ResumesAfterAnArrayOutage) {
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

TEST_F(BackgroundLoaderTest, ReloadsWhatAFullFileSystemHasDisplaced) {
  start_nodes(1, {.memory_bytes = 8 * kMiB, .disk_bytes = 64 * kMiB});
  expect_settled_state(0);
  // After the longer time, the node has noticed the loss, and its retries have become rare.
  for (const auto& [duration, incomplete_count] : {std::pair(0h, 0), {2h, 1}}) {
    get_node(0).get_disk().set_capacity_bytes(kMiB);
    cluster.clock.advance_time(duration);
    expect_settled_state(incomplete_count);
    get_node(0).get_disk().set_capacity_bytes(kGiB);
    expect_settled_state(0);
    EXPECT_EQ(read_blocks(), 0);
  }
}

TEST_F(BackgroundLoaderTest, FullNodeFreesTheBlocksOfAddedNodesOnceTheyHaveThem) {
  const NodeOptions options{.memory_bytes = 8 * kMiB, .disk_bytes = 24 * kMiB};
  start_nodes(1, options);
  expect_settled_state(1);
  const double used_bytes = sum_metric("bootcache_disk_used_bytes");
  for (int index = 0; index < 3; ++index) register_node(options);
  cluster.clock.advance_time(5min);
  EXPECT_GE(sum_metric("bootcache_disk_used_bytes"), used_bytes);
  start_nodes(0);
  cluster.clock.advance_time(10min);
  expect_settled_state(0);
  EXPECT_EQ(read_blocks(), 0);
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(BackgroundLoaderTest, SlowerPathLimitsPreloadingOnlyIfIdleNodesMeasureTheSameDelay) {
  start_nodes(3);
  expect_settled_state(0);
  for (const std::size_t slow_node_count : {1, 3}) {
    for (std::size_t index = 0; index < slow_node_count; ++index)
      get_node(index).get_process()->array.set_path_delay(100ms);
    publish_other_image(fmt::format("image{}", slow_node_count), 1500);
    cluster.clock.advance_time(30s);
    EXPECT_EQ(sum_metric("bootcache_preload_pending_versions"), slow_node_count == 1 ? 0 : 3);
  }
}

}  // namespace
}  // namespace bootcache
