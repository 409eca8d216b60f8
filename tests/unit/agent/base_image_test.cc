#include "agent/base_image/base_image.h"

#include <gmock/gmock.h>

#include <numeric>

#include "array/array_source.h"
#include "cache/read_through_cache.h"
#include "common/async/async.h"
#include "profile/plan_service.h"
#include "repository/versions.h"
#include "support/simulated_array.h"
#include "support/simulated_file_system.h"
#include "support/test_helpers.h"
#include "support/test_repository.h"

// Times in these tests are simulated, so they do not depend on the machine.

namespace bootcache {
namespace {

constexpr std::uint32_t kImageBlockCount = 2100;  // Two map pages.
constexpr Duration kRoundTripTime = 2ms;
constexpr Duration kThinkTime = 2ms;

// One node without an RPC layer, a round trip away.
class SingleNodeCluster final : public ClusterSource {
 public:
  SingleNodeCluster(Runtime runtime, Array& array, CatalogReader& catalog)
      : loop_(runtime.loop),
        array_source_(make_array_source(runtime, array, catalog)),
        memory_(kGiB, runtime.metrics),
        tier_(make_read_through_cache(runtime, memory_, BlockOrigin::kNodeMemory, *array_source_)),
        plans_(runtime) {}

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    ++(request.is_bulk ? bulk_fetch_count : single_fetch_count);
    co_await sleep_for(loop_, kRoundTripTime);
    if (demand.get_priority().is_idle_only() && !memory_.contains_block(request.fingerprint))
      co_return make_error(ErrorCode::kDeclined, "not cached");
    max_inherited_duration =
        std::max(max_inherited_duration, demand.get_priority().failover_duration);
    FetchedBlock fetched = CO_TRY(co_await tier_->fetch_block(request, demand));
    fetched.failover_duration = failover_duration;
    co_return fetched;
  }

  void hint_blocks(const VersionDigest& /*digest*/, std::span<const BlockHint> hints) override {
    for (const BlockHint& hint : hints) hinted_indexes.push_back(hint.block_index);
  }

  Task<Result<std::string>> call_owner(Fingerprint /*key*/, MethodCall call) override {
    co_await sleep_for(loop_, kRoundTripTime);
    if (!shares_profiles) co_return make_error(ErrorCode::kUnsupported, "unknown method");
    co_return encode_sync_reply(
        plans_.sync_plan(require_value(decode_sync_request(call.argument))));
  }

  BlockIndexes hinted_indexes;
  std::size_t bulk_fetch_count = 0;
  std::size_t single_fetch_count = 0;
  bool shares_profiles = true;
  Duration failover_duration{};  // Reported by each fetch.
  Duration max_inherited_duration{};

 private:
  EventLoop& loop_;
  std::unique_ptr<ArraySource> array_source_;
  MemoryCache memory_;
  std::unique_ptr<BlockSource> tier_;
  PlanService plans_;
};

// Returns `count` distinct blocks in a random order, in sequential runs of `run_length`.
BlockIndexes make_boot(std::uint64_t seed, std::size_t count, std::uint32_t run_length = 1) {
  BlockIndexes runs(kImageBlockCount / run_length);
  std::iota(runs.begin(), runs.end(), 0);
  std::ranges::shuffle(runs, Random(seed));
  BlockIndexes blocks(count);
  for (std::size_t index = 0; index < count; ++index)
    blocks[index] = runs[index / run_length] * run_length + index % run_length;
  return blocks;
}

class BaseImageTest : public testing::Test {
 protected:
  struct TestHost {
    TestHost(BaseImageTest& test, const std::string& directory, std::uint64_t memory_bytes = kGiB,
             PrefetchOptions options = {})
        : process(test.clock),
          memory(memory_bytes, process.metrics),
          tier(make_read_through_cache(process.get_runtime(), memory, BlockOrigin::kHostCache,
                                       test.cluster)) {
      process.random.seed(compute_checksum(to_bytes(directory)));
      require_value(test.file_system.create_directories(directory));
      plans = make_plan_store({process.get_runtime(), *tier, test.cluster, *test.catalog},
                              {test.file_system, process.executor, directory});
      factory = make_base_image_factory(
          {process.get_runtime(), memory, *tier, test.cluster, *test.catalog, *plans}, options);
    }

    SimulatedProcess process;
    MemoryCache memory;
    std::unique_ptr<BlockSource> tier;
    std::unique_ptr<PlanStore> plans;
    std::unique_ptr<BaseImageFactory> factory;
    ReadStatistics statistics;
    std::deque<BootState> boots;
  };

  BaseImageTest() {
    for (std::uint32_t index = 0; index <= kImageBlockCount; ++index) {
      std::ranges::copy(make_random_bytes(64, index), content.begin() + index * kBlockSize);
    }
    publish_content();
  }

  void publish_content() {
    version = repository.publish_image("image", content);
    require_value(run_until_complete(process.loop, catalog->refresh_catalog()));
  }

  void store_boot_profile(const BlockIndexes& blocks) {
    require_value(
        store_profile(repository.get_writer(), {.name = "image"}, encode_stored_profile(blocks)));
    require_value(run_until_complete(process.loop, catalog->refresh_catalog()));
  }

  std::unique_ptr<BaseImage> open_image(TestHost& host, EventLoop* desktop_loop = nullptr) {
    BootState& boot = host.boots.emplace_back();
    boot.start_boot(host.process.loop.get_time());
    return host.factory->open_base_image(
        desktop_loop != nullptr ? *desktop_loop : host.process.loop,
        {"image", version.digest, version.size_bytes}, boot, host.statistics);
  }

  Task<> read_and_check(BaseImage& image, ByteRange range) {
    Bytes bytes;
    for (const ReadSegment& segment : require_value(co_await image.read_range(range)))
      ByteWriter(bytes).write_bytes(segment.bytes);
    EXPECT_TRUE(to_text(bytes) == to_text(ByteSpan(content).subspan(range.offset, range.length)))
        << "offset=" << range.offset;
  }

  // Returns the boot's I/O wait as a multiple of one round trip per block.
  Task<double> replay_boot(TestHost& host, BlockIndexes blocks, Duration start_delay = 0s,
                           Duration think_time = kThinkTime) {
    EventLoop& loop = host.process.loop;
    co_await sleep_for(loop, start_delay);
    const TimePoint start_time = loop.get_time();
    const std::unique_ptr<BaseImage> image = open_image(host);
    for (const std::uint32_t block_index : blocks) {
      co_await sleep_for(loop, think_time);
      co_await read_and_check(*image, {block_index * kBlockSize, kBlockSize});
    }
    co_return to_seconds((loop.get_time() - start_time) / blocks.size() - think_time) /
        to_seconds(kRoundTripTime);
  }

  double measure_wait(TestHost& host, const BlockIndexes& blocks) {
    const double wait = run_until_complete(process.loop, replay_boot(host, blocks));
    clock.advance_time(5s);
    return wait;
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  SimulatedFileSystem file_system;
  TestRepository repository{file_system};
  SimulatedArray array{clock, file_system, repository.get_directory()};
  SimulatedArrayClient array_client{array, process.loop};
  std::unique_ptr<CatalogReader> catalog = require_value(run_until_complete(
      process.loop, open_catalog_reader(process.get_runtime(), array_client, std::nullopt)));
  SingleNodeCluster cluster{process.get_runtime(), array_client, *catalog};
  Bytes content = Bytes(kImageBlockCount * kBlockSize + 1000);
  ImageVersion version;
};

TEST_F(BaseImageTest, UnalignedReadsCrossZeroBlocksAndReachTheShortLastBlock) {
  std::fill_n(content.begin() + kBlockSize, 2 * kBlockSize, std::byte{0});
  publish_content();
  TestHost host(*this, "/host");
  const auto image = open_image(host);
  for (int pass = 0; pass < 2; ++pass) {
    run_until_complete(process.loop, read_and_check(*image, {7, 3 * kBlockSize + 13}));
    run_until_complete(process.loop, read_and_check(*image, {content.size() - 1500, 1500}));
  }
  EXPECT_EQ(host.statistics[ReadSource::kZero].byte_count, 4 * kBlockSize);
  EXPECT_EQ(host.statistics[ReadSource::kArray].byte_count, kBlockSize + 1513);
  EXPECT_EQ(host.statistics[ReadSource::kHostCache].byte_count, kBlockSize + 1513);
  EXPECT_THAT(
      require_value(run_until_complete(process.loop, image->get_allocation({7, 4 * kBlockSize}))),
      testing::ElementsAre(AllocationExtent{kBlockSize - 7, false},
                           AllocationExtent{2 * kBlockSize, true},
                           AllocationExtent{kBlockSize + 7, false}));
}

TEST_F(BaseImageTest, DataFetchInheritsTheFailoverDurationOfItsThreeMapFetches) {
  cluster.failover_duration = 1s;
  TestHost host(*this, "/host");
  const auto image = open_image(host);
  run_until_complete(process.loop, read_and_check(*image, {content.size() - 1, 1}));
  EXPECT_EQ(cluster.max_inherited_duration, 3s);
}

TEST_F(BaseImageTest, ReadaheadHidesMostMissesOfSequentialRuns) {
  TestHost host(*this, "/host");
  EXPECT_LT(measure_wait(host, make_boot(1, 1000, /*run_length=*/20)), 0.3);
}

TEST_F(BaseImageTest, ReadaheadReadsUnderFourTimesTheBlocksOfABoot) {
  TestHost host(*this, "/host");
  const BlockIndexes boot = make_boot(1, 400, /*run_length=*/20);
  EXPECT_LT(measure_wait(host, boot), 0.3);
  EXPECT_LT(array.get_read_count(), 4 * boot.size());
}

TEST_F(BaseImageTest, ReadaheadStopsOnRandomReads) {
  TestHost host(*this, "/host");
  BlockIndexes boot = make_boot(1, kImageBlockCount);
  std::erase_if(boot, [](std::uint32_t block_index) { return block_index % 5 != 0; });
  measure_wait(host, boot);
  EXPECT_LT(array.get_read_count(), 1.1 * boot.size());
}

TEST_F(BaseImageTest, SecondHostFollowsTheFirstBootWhileItIsStillRunning) {
  TestHost leader(*this, "/leader");
  TestHost follower(*this, "/follower");
  std::vector<Task<double>> boots;
  boots.push_back(replay_boot(leader, make_boot(1, 1000, 20)));
  boots.push_back(replay_boot(follower, make_boot(1, 1000, 20), 800ms));
  EXPECT_LT(run_until_complete(process.loop, gather_results(process.loop, std::move(boots))).at(1),
            0.02);
}

TEST_F(BaseImageTest, HerdFollowsItsFirstBootInBulk) {
  constexpr std::size_t kHostCount = 110;
  const BlockIndexes boot = make_boot(1, 900, /*run_length=*/5);
  std::deque<TestHost> hosts;
  std::vector<Task<double>> boots;
  for (std::size_t index = 0; index < kHostCount; ++index) {
    hosts.emplace_back(*this, fmt::format("/host{}", index));
    boots.push_back(replay_boot(hosts.back(), boot, 1ms * index));
  }
  const std::vector<double> waits =
      run_until_complete(process.loop, gather_results(process.loop, std::move(boots)));
  EXPECT_GT(cluster.bulk_fetch_count, 0.7 * kHostCount * boot.size());
  EXPECT_LT(cluster.bulk_fetch_count + cluster.single_fetch_count, 1.3 * kHostCount * boot.size());
  EXPECT_LT(std::ranges::max(waits), 1);
}

TEST_F(BaseImageTest, TrailingBootOfAHerdHintsNothingAroundItsPrivateFile) {
  BlockIndexes common_boot(600);
  std::iota(common_boot.begin(), common_boot.end(), 0);
  BlockIndexes private_boot = common_boot;
  std::iota(private_boot.begin() + 50, private_boot.begin() + 200, 1000);
  std::deque<TestHost> hosts;
  std::vector<Task<double>> boots;
  for (int index = 0; index < 110; ++index) {
    hosts.emplace_back(*this, fmt::format("/host{}", index));
    boots.push_back(index < 109 ? replay_boot(hosts.back(), common_boot, 1ms * index, 10ms)
                                : replay_boot(hosts.back(), private_boot, 3s, 10ms));
  }
  run_until_complete(process.loop, gather_results(process.loop, std::move(boots)));
  EXPECT_THAT(cluster.hinted_indexes, testing::Contains(400));
  EXPECT_THAT(cluster.hinted_indexes, testing::Each(testing::Lt(1000)));
}

TEST_F(BaseImageTest, FasterBootReplacesASlowWriter) {
  const BlockIndexes boot = make_boot(1, 1000);
  TestHost slow_host(*this, "/slow");
  TestHost fast_host(*this, "/fast");
  TestHost late_host(*this, "/late");
  std::vector<Task<double>> boots;
  boots.push_back(replay_boot(slow_host, boot, 0s, /*think_time=*/30ms));
  boots.push_back(replay_boot(fast_host, boot, 1s));
  boots.push_back(replay_boot(late_host, boot, 5s));
  EXPECT_LT(run_until_complete(process.loop, gather_results(process.loop, std::move(boots))).at(2),
            0.02);
}

TEST_F(BaseImageTest, FastestOfManyFollowersOvertakesTheWriter) {
  const BlockIndexes boot = make_boot(1, 1500, /*run_length=*/10);
  std::deque<TestHost> hosts;
  std::vector<Task<double>> boots;
  for (int index = 0; index < 20; ++index) {
    hosts.emplace_back(*this, fmt::format("/host{}", index));
    boots.push_back(replay_boot(hosts.back(), boot, 10ms * index, index == 19 ? 3ms : 6ms));
  }
  EXPECT_LT(run_until_complete(process.loop, gather_results(process.loop, std::move(boots))).back(),
            0.3);
}

TEST_F(BaseImageTest, PlannedBlocksAreLoadedAgainUnlessABootHasSkippedThem) {
  const BlockIndexes blocks = make_boot(1, kImageBlockCount);
  BlockIndexes boot(blocks.begin(), blocks.begin() + 110);
  store_boot_profile(boot);
  boot.erase(boot.begin() + 20, boot.begin() + 30);
  TestHost host(*this, "/host", 16 * kMiB, {.use_readahead = false});
  measure_wait(host, {boot.begin(), boot.begin() + 50});
  for (std::uint64_t seed = 0; seed < 1000; ++seed)
    host.memory.insert_block(make_padded_block(make_random_bytes(64, 10000 + seed)));
  cluster.bulk_fetch_count = 0;
  EXPECT_LT(measure_wait(host, boot), 0.05);
  EXPECT_THAT(cluster.bulk_fetch_count, testing::AllOf(testing::Gt(95), testing::Le(100)));
}

TEST_F(BaseImageTest, SkippedPlannedBlocksAreLoadedAgainOnlyAfterThreeReads) {
  const BlockIndexes planned_blocks = make_boot(1, 110);
  store_boot_profile(planned_blocks);
  BlockIndexes common_blocks = planned_blocks;
  common_blocks.erase(common_blocks.begin() + 20, common_blocks.begin() + 30);
  TestHost host(*this, "/host", 16 * kMiB, {.use_readahead = false});
  // It keeps the version open between the boots.
  const std::unique_ptr<BaseImage> idle_image = open_image(host);
  const auto count_planned_fetches = [&](const BlockIndexes& boot) {
    host.memory.clear_marks();
    run_until_complete(process.loop, host.memory.erase_unmarked_blocks(process.loop));
    cluster.bulk_fetch_count = 0;
    measure_wait(host, boot);
    return cluster.bulk_fetch_count;
  };
  for (int index = 0; index < 4; ++index) count_planned_fetches(common_blocks);
  count_planned_fetches(planned_blocks);
  EXPECT_THAT(count_planned_fetches(common_blocks),
              testing::AllOf(testing::Gt(90), testing::Le(100)));
  for (int index = 0; index < 2; ++index) count_planned_fetches(planned_blocks);
  EXPECT_GT(count_planned_fetches(planned_blocks), 105);
}

TEST_F(BaseImageTest, ThrashingHostReadsLessAheadButStillHidesMostMisses) {
  TestHost first_host(*this, "/first");
  measure_wait(first_host, make_boot(1, kImageBlockCount));
  cluster.shares_profiles = false;
  const BlockIndexes boot = make_boot(2, 400, /*run_length=*/20);
  std::vector<std::size_t> fetch_counts;
  for (const int pass_count : {0, 8}) {
    TestHost host(*this, fmt::format("/host-{}", pass_count), 64 * kMiB, {.use_profiles = false});
    for (int index = 0; index < pass_count * 1500; ++index) {
      const Block block(Buffer::copy_bytes(make_random_bytes(64, 10000 + index % 1500)));
      host.memory.insert_block(block);
      host.memory.record_use(block.get_fingerprint());
    }
    ASSERT_EQ(host.memory.is_thrashing(), pass_count > 0);
    cluster.single_fetch_count = 0;
    EXPECT_LT(measure_wait(host, boot), 0.3);
    fetch_counts.push_back(cluster.single_fetch_count);
  }
  EXPECT_LT(fetch_counts[1], 0.8 * fetch_counts[0]);
}

TEST_F(BaseImageTest, CachedBootFetchesNothingAroundItsPrivateFiles) {
  const BlockIndexes boot = make_boot(1, 800, /*run_length=*/20);
  store_boot_profile({boot.begin(), boot.begin() + 600});
  TestHost host(*this, "/host");
  measure_wait(host, boot);
  cluster.bulk_fetch_count = cluster.single_fetch_count = 0;
  EXPECT_EQ(measure_wait(host, boot), 0);
  EXPECT_EQ(cluster.bulk_fetch_count + cluster.single_fetch_count, 0);
}

TEST_F(BaseImageTest, IsolatedHostPrefetchesItsOwnLeadersEvictedBlocks) {
  cluster.shares_profiles = false;
  TestHost host(*this, "/host", 8 * kMiB);
  measure_wait(host, make_boot(1, 1000));
  EXPECT_LT(measure_wait(host, make_boot(1, 1000)), 0.05);
}

TEST_F(BaseImageTest, BootThatKeepsUpWithTheLeaderReadsAheadToo) {
  TestHost leader(*this, "/leader");
  TestHost follower(*this, "/follower");
  const BlockIndexes boot = make_boot(1, 2000, /*run_length=*/5);
  std::vector<Task<double>> boots;
  boots.push_back(replay_boot(leader, boot, 0s, /*think_time=*/4ms));
  boots.push_back(replay_boot(follower, boot, 50ms, /*think_time=*/3ms));
  const std::vector<double> waits =
      run_until_complete(process.loop, gather_results(process.loop, std::move(boots)));
  EXPECT_LT(waits.at(1), 0.3);
}

TEST_F(BaseImageTest, CoLeaderDoesNotShareItsPrivateBlocks) {
  const BlockIndexes common_blocks = make_boot(1, 600);
  TestHost leader(*this, "/leader");
  measure_wait(leader, common_blocks);
  TestHost co_leader(*this, "/co_leader");
  measure_wait(co_leader, make_boot(1, 1200));
  TestHost follower(*this, "/follower");
  measure_wait(follower, make_boot(1, 620));
  EXPECT_LT(follower.memory.get_block_count(), 700);
}

TEST_F(BaseImageTest, LeaderReadsFurtherAheadFromWarmNodes) {
  cluster.shares_profiles = false;
  TestHost first_host(*this, "/first");
  measure_wait(first_host, make_boot(1, kImageBlockCount));
  TestHost host(*this, "/host");
  EXPECT_LT(measure_wait(host, make_boot(2, 1000, /*run_length=*/5)), 0.25);
}

TEST_F(BaseImageTest, BootThatStartsAnotherApplicationExtendsTheSharedProfile) {
  BlockIndexes boot = make_boot(1, 2000);
  TestHost first_host(*this, "/first");
  measure_wait(first_host, {boot.begin(), boot.begin() + 600});
  boot.erase(boot.begin() + 300, boot.begin() + 600);
  measure_wait(first_host, boot);
  TestHost second_host(*this, "/second");
  EXPECT_LT(measure_wait(second_host, boot), 0.02);

  TestHost host_without_application(*this, "/third");
  measure_wait(host_without_application, make_boot(1, 600));
  EXPECT_LT(host_without_application.memory.get_block_count(), 610);
}

TEST_F(BaseImageTest, LearnedProfileSurvivesACrashAndAppliesToTheNextVersion) {
  cluster.shares_profiles = false;
  std::optional<TestHost> host(std::in_place, *this, "/host");
  EXPECT_GT(measure_wait(*host, make_boot(1, 600)), 1);
  host.emplace(*this, "/host");
  content[100] = std::byte{1};
  publish_content();
  EXPECT_LT(measure_wait(*host, make_boot(1, 600)), 0.05);
}

TEST_F(BaseImageTest, AnotherVersionsLearnedProfileAppliesOnlyWithoutASharedProfile) {
  const BlockIndexes old_boot = make_boot(1, 600);
  TestHost first_host(*this, "/first");
  TestHost second_host(*this, "/second");
  measure_wait(first_host, make_boot(1, 500));
  measure_wait(second_host, old_boot);
  for (const std::uint32_t block_index : old_boot)
    content[block_index * kBlockSize] ^= std::byte{1};
  publish_content();

  const BlockIndexes new_boot = make_boot(1, 500);
  EXPECT_LT(measure_wait(first_host, new_boot), 0.05);
  const std::uint64_t read_count = array.get_read_count();
  EXPECT_LT(measure_wait(second_host, new_boot), 0.05);
  // Catalog reads are counted too. The 100 blocks that only old_boot has are not prefetched.
  EXPECT_LT(array.get_read_count() - read_count, 10);
}

TEST_F(BaseImageTest, SameVersionsLearnedProfileCompletesAPartialSharedProfile) {
  cluster.shares_profiles = false;
  std::optional<TestHost> host(std::in_place, *this, "/host");
  measure_wait(*host, make_boot(1, 1000));
  host.emplace(*this, "/host");
  cluster.shares_profiles = true;
  TestHost leader_host(*this, "/leader");
  measure_wait(leader_host, make_boot(1, 600));
  EXPECT_LT(measure_wait(*host, make_boot(1, 1000)), 0.05);
}

TEST_F(BaseImageTest, DamagedLearnedProfileIsIgnored) {
  cluster.shares_profiles = false;
  std::optional<TestHost> host(std::in_place, *this, "/host");
  measure_wait(*host, make_boot(1, 100));
  file_system.corrupt_byte("/host/profiles", 100);
  host.emplace(*this, "/host");
  EXPECT_GT(measure_wait(*host, make_boot(1, 100)), 0.9);
}

TEST_F(BaseImageTest, StoredProfileServesAColdClusterWithTheSmallestHostCache) {
  store_boot_profile(make_boot(1, 1000));
  TestHost host(*this, "/host", 8 * kMiB);
  EXPECT_LT(measure_wait(host, make_boot(1, 1000)), 0.05);
  EXPECT_LT(array.get_read_count(), 1010);
}

TEST_F(BaseImageTest, WrongProfileCostsOnlyTheInitialWindow) {
  BlockIndexes wrong_blocks = make_boot(1, kImageBlockCount);
  BlockIndexes boot = wrong_blocks;
  std::erase_if(boot, [](std::uint32_t block_index) { return block_index % 5 != 0; });
  std::erase_if(wrong_blocks, [](std::uint32_t block_index) { return block_index % 5 == 0; });
  wrong_blocks[3] = 4'000'000'000;  // Outside the image.
  store_boot_profile(wrong_blocks);
  TestHost host(*this, "/host");
  measure_wait(host, boot);
  EXPECT_LT(array.get_read_count(), boot.size() + 110);
}

TEST_F(BaseImageTest, NewStoredProfileAppliesWhileAnotherDesktopStaysConnected) {
  TestHost host(*this, "/host");
  const auto connected_image = open_image(host);
  run_until_complete(process.loop, read_and_check(*connected_image, {0, 4096}));
  clock.advance_time(15min);
  store_boot_profile(make_boot(1, 1000));
  EXPECT_LT(measure_wait(host, make_boot(1, 1000)), 0.05);
}

TEST_F(BaseImageTest, ReadOfACachedAndAMissingBlockIsNoReuse) {
  TestHost host(*this, "/host", 16 * kMiB, {.use_readahead = false, .use_profiles = false});
  const auto image = open_image(host);
  const auto read_range = [&](std::uint64_t offset, std::uint64_t length) {
    ReadSegments segments;
    if (!image->try_read_cached({offset, length}, segments))
      run_until_complete(process.loop, read_and_check(*image, {offset, length}));
  };
  const auto read_hot_blocks = [&] {
    for (std::uint64_t index = 0; index < 100; ++index) read_range(index * kBlockSize, kBlockSize);
  };
  for (int pass = 0; pass < 5; ++pass) read_hot_blocks();
  for (std::uint64_t index = 200; index + 2 < kImageBlockCount; index += 3) {
    read_range(index * kBlockSize, 16 * kKiB);
    read_range(index * kBlockSize + 16 * kKiB, 2 * kBlockSize - 16 * kKiB);
  }
  const std::uint64_t fetched_bytes = host.statistics[ReadSource::kNodeMemory].byte_count;
  read_hot_blocks();
  EXPECT_EQ(host.statistics[ReadSource::kNodeMemory].byte_count, fetched_bytes);
}

TEST_F(BaseImageTest, FollowerReadsLittleAroundItsPrivateFiles) {
  TestHost warming_host(*this, "/warming", kGiB, {.use_profiles = false});
  measure_wait(warming_host, make_boot(1, kImageBlockCount));
  const BlockIndexes blocks = make_boot(1, 800, /*run_length=*/20);
  store_boot_profile({blocks.begin(), blocks.begin() + 600});
  // One private file of 20 blocks follows each 60 common blocks.
  BlockIndexes boot;
  for (std::ptrdiff_t index = 0; index < 10; ++index) {
    std::copy_n(blocks.begin() + 60 * index, 60, std::back_inserter(boot));
    std::copy_n(blocks.begin() + 600 + 20 * index, 20, std::back_inserter(boot));
  }
  TestHost host(*this, "/host");
  EXPECT_LT(measure_wait(host, boot), 0.1);
  EXPECT_LT(host.memory.get_block_count(), boot.size() + 150);
}

TEST_F(BaseImageTest, OnlyAColdBootHintsTheBlocksAroundItsReads) {
  const BlockIndexes boot = make_boot(1, 200, /*run_length=*/20);
  TestHost first_host(*this, "/first");
  measure_wait(first_host, boot);
  EXPECT_THAT(cluster.hinted_indexes, testing::Contains(boot[180] + 30));
  EXPECT_LT(cluster.hinted_indexes.size(), 3 * boot.size() + 600);

  measure_wait(first_host, make_boot(1, kImageBlockCount));
  cluster.hinted_indexes.clear();
  TestHost second_host(*this, "/second", kGiB, {.use_profiles = false});
  measure_wait(second_host, boot);
  EXPECT_THAT(cluster.hinted_indexes, testing::IsEmpty());
}

// AddressSanitizer detects a read report that runs after the desktop's removal.
TEST_F(BaseImageTest, ImageCanCloseBeforeTheMainLoopStartsItsMiss) {
  TestHost host(*this, "/host");
  SimulatedEventLoop desktop_loop(clock);
  {
    const std::unique_ptr<BaseImage> image = open_image(host, &desktop_loop);
    TaskScope reads;
    reads.spawn_task(read_and_check(*image, {0, kBlockSize}));
    ASSERT_FALSE(reads.is_empty());
  }
  clock.advance_time(1s);
  ReadSegments segments;
  EXPECT_TRUE(open_image(host)->try_read_cached({0, kBlockSize}, segments));
}

}  // namespace
}  // namespace bootcache
