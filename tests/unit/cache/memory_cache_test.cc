#include "cache/memory_cache.h"

#include <atomic>
#include <ranges>
#include <thread>

#include "unit/cache/cache_test_support.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kCapacityBlockCount = 1000;

using BlockIds = std::ranges::iota_view<std::uint64_t, std::uint64_t>;
constexpr BlockIds kBootBlocks(0, 600);
constexpr BlockIds kScanBlocks(10'000, 40'000);

class MemoryCacheTest : public testing::Test {
 protected:
  void read_blocks(BlockIds block_ids, int use_count, Retention use = Retention::kRead) {
    for (const std::uint64_t block_id : block_ids) {
      const Block block = make_numbered_block(block_id);
      cache.insert_block(block);
      for (int count = 0; count < use_count; ++count)
        cache.record_use(block.get_fingerprint(), use);
    }
  }

  [[nodiscard]] std::size_t count_cached_blocks(BlockIds block_ids) const {
    return std::ranges::count_if(block_ids, [this](std::uint64_t block_id) {
      return cache.contains_block(get_numbered_fingerprint(block_id));
    });
  }

  Metrics metrics;
  std::uint64_t eviction_count = 0;
  MemoryCache cache{kCapacityBlockCount * MemoryCache::kBytesPerBlock,
                    metrics,
                    {.min_probation_block_count = 200,
                     .on_eviction = [this](const Block&) { ++eviction_count; }}};
};

TEST_F(MemoryCacheTest, ReservationEvictsUnusedBlocksFirstAndTakesAtMostHalf) {
  read_blocks(kBootBlocks, /*use_count=*/2);
  read_blocks({1000, 2000}, /*use_count=*/0);
  cache.set_reserved_block_count(200);
  read_blocks({2000, 2001}, /*use_count=*/0);
  EXPECT_EQ(cache.get_block_count(), kCapacityBlockCount - 200);
  EXPECT_EQ(count_cached_blocks(kBootBlocks), kBootBlocks.size());

  cache.set_reserved_block_count(kCapacityBlockCount);
  read_blocks({2001, 2002}, /*use_count=*/0);
  EXPECT_EQ(cache.get_block_count(), kCapacityBlockCount / 2);

  cache.set_reserved_block_count(0);
  read_blocks({3000, 4000}, /*use_count=*/0);
  EXPECT_EQ(cache.get_block_count(), kCapacityBlockCount);
}

TEST_F(MemoryCacheTest, FillsItsCapacityAndThenEvictsOneBlockPerInsertion) {
  read_blocks({0, kCapacityBlockCount}, /*use_count=*/1);
  read_blocks({0, kCapacityBlockCount}, /*use_count=*/1);
  EXPECT_EQ(eviction_count, 0);
  read_blocks({kCapacityBlockCount, 3 * kCapacityBlockCount}, /*use_count=*/3);
  EXPECT_EQ(eviction_count, 2 * kCapacityBlockCount);
  EXPECT_EQ(count_cached_blocks({0, 3 * kCapacityBlockCount}), kCapacityBlockCount);
  EXPECT_EQ(cache.list_fingerprints().size(), kCapacityBlockCount);
  EXPECT_EQ(metrics.export_values().at("bootcache_memory_used_bytes"), cache.get_capacity_bytes());
}

TEST_F(MemoryCacheTest, IdleBootBlocksSurviveAScanOfAnyLength) {
  read_blocks(kBootBlocks, /*use_count=*/2);
  read_blocks(kScanBlocks, /*use_count=*/1);
  EXPECT_EQ(count_cached_blocks(kBootBlocks), kBootBlocks.size());
}

TEST_F(MemoryCacheTest, NoReusedBlockIsEvictedWhileOthersWereUsedOnlyOnce) {
  read_blocks({0, 400}, /*use_count=*/2);
  read_blocks({10'000, 10'400}, /*use_count=*/1);
  read_blocks({400, 800}, /*use_count=*/2);
  EXPECT_EQ(count_cached_blocks({0, 800}), 800);
}

TEST_F(MemoryCacheTest, SmallSequentialReadsAreOneUseButARepeatedOffsetIsAReuse) {
  const auto read_in_parts = [this](BlockIds block_ids) {
    for (const std::uint64_t block_id : block_ids) {
      const Block block = make_numbered_block(block_id);
      cache.insert_block(block);
      for (std::uint64_t offset = 0; offset < kBlockSize; offset += 4 * kKiB) {
        ASSERT_TRUE(cache.find_block(block.get_fingerprint(), offset));
      }
    }
  };
  read_in_parts(kBootBlocks);
  read_in_parts(kBootBlocks);
  read_in_parts(kScanBlocks);
  EXPECT_EQ(count_cached_blocks(kBootBlocks), kBootBlocks.size());
}

TEST_F(MemoryCacheTest, BlocksThatEveryHostRequestedOutlastBlocksThatTwoRequested) {
  read_blocks(kBootBlocks, /*use_count=*/15);
  read_blocks({10'000, 11'200}, /*use_count=*/2);
  EXPECT_EQ(count_cached_blocks(kBootBlocks), kBootBlocks.size());
}

TEST_F(MemoryCacheTest, UnreadPrefetchedBlocksStayInACacheFullOfPopularBlocks) {
  read_blocks({0, 2 * kCapacityBlockCount}, /*use_count=*/15);
  const BlockIds prefetched_blocks(10'000, 10'000 + cache.get_probation_block_count());
  read_blocks(prefetched_blocks, /*use_count=*/0);
  EXPECT_EQ(count_cached_blocks(prefetched_blocks), 200);
}

TEST_F(MemoryCacheTest, NewWorkingSetLongerThanProbationReplacesTheOldOne) {
  read_blocks({10'000, 10'000 + kCapacityBlockCount}, /*use_count=*/15);
  for (int boot_count = 0; boot_count < 12; ++boot_count) read_blocks(kBootBlocks, /*use_count=*/1);
  EXPECT_GE(count_cached_blocks(kBootBlocks), kBootBlocks.size() * 95 / 100);
}

TEST_F(MemoryCacheTest, CommonBlocksDisplaceAndOutlastBlocksThatEveryHostRequested) {
  read_blocks({10'000, 10'000 + kCapacityBlockCount}, /*use_count=*/16);
  read_blocks(kBootBlocks, /*use_count=*/1, Retention::kCommon);
  read_blocks(kScanBlocks, /*use_count=*/16);
  EXPECT_EQ(count_cached_blocks(kBootBlocks), kBootBlocks.size());
}

TEST_F(MemoryCacheTest, ReadaheadOutlastsProbation) {
  read_blocks(kBootBlocks, /*use_count=*/1, Retention::kReadahead);
  read_blocks(kScanBlocks, /*use_count=*/1);
  EXPECT_EQ(count_cached_blocks(kBootBlocks), kBootBlocks.size());
}

TEST_F(MemoryCacheTest, BlocksOfAnObsoleteProfileLeaveEventually) {
  read_blocks(kBootBlocks, /*use_count=*/1, Retention::kCommon);
  read_blocks({10'000, 100'000}, /*use_count=*/2);
  EXPECT_EQ(count_cached_blocks(kBootBlocks), 0);
}

TEST_F(MemoryCacheTest, NewProfileReplacesOneThatFillsTheCache) {
  read_blocks({10'000, 10'000 + kCapacityBlockCount}, /*use_count=*/1, Retention::kCommon);
  for (int host_count = 0; host_count < 6; ++host_count)
    read_blocks(kBootBlocks, /*use_count=*/1, Retention::kCommon);
  EXPECT_EQ(count_cached_blocks(kBootBlocks), kBootBlocks.size());
}

TEST_F(MemoryCacheTest, ConcurrentLookupsReturnTheRequestedBlockDuringEviction) {
  std::atomic<std::uint64_t> mismatch_count = 0;
  const auto look_up_blocks = [&](const std::stop_token& stop_token) {
    for (std::uint64_t count = 0; !stop_token.stop_requested(); ++count) {
      const std::uint64_t block_id = count % (2 * kCapacityBlockCount);
      const std::optional<Block> block = cache.find_block(get_numbered_fingerprint(block_id));
      if (block && !std::ranges::equal(block->get_bytes(), view_object_bytes(block_id))) {
        ++mismatch_count;
      }
    }
  };
  {
    const std::array threads{std::jthread(look_up_blocks), std::jthread(look_up_blocks)};
    for (int count = 0; count < 20; ++count) read_blocks({0, 2 * kCapacityBlockCount}, 2);
  }
  EXPECT_EQ(mismatch_count, 0);
  EXPECT_EQ(cache.get_block_count(), kCapacityBlockCount);
}

TEST(MemoryCacheThrashingTest, ProbationYieldsItsSpaceToReusedBlocksUntilThrashingEnds) {
  Metrics metrics;
  MemoryCache cache(10'000 * MemoryCache::kBytesPerBlock, metrics);
  const auto count_misses = [&](BlockIds block_ids) {
    return std::ranges::count_if(block_ids, [&](std::uint64_t block_id) {
      const Block block = make_numbered_block(block_id);
      const bool is_miss = !cache.contains_block(block.get_fingerprint());
      cache.insert_block(block);
      cache.record_use(block.get_fingerprint());
      return is_miss;
    });
  };
  // The common blocks do not fit beside the full probation queue.
  constexpr BlockIds kCommonBlocks(0, 8500);
  constexpr BlockIds kHotBlocks(0, 4000);
  const auto read_applications = [&](std::uint64_t boot_index) {
    const std::uint64_t first_id = 10'000 + boot_index % 4 * 2000;
    count_misses({first_id, first_id + 2000});
  };
  for (std::uint64_t boot_index = 0; boot_index < 20; ++boot_index) {
    count_misses(kCommonBlocks);
    count_misses(kHotBlocks);
    read_applications(boot_index);
  }
  EXPECT_TRUE(cache.is_thrashing());
  EXPECT_EQ(cache.get_probation_block_count(), 2048);
  EXPECT_LT(count_misses(kCommonBlocks), 8500 - (10'000 - 4096));

  count_misses({100'000, 130'000});
  EXPECT_FALSE(cache.is_thrashing());
  EXPECT_EQ(count_misses({130'000 - 4096, 130'000}), 0);
  EXPECT_EQ(count_misses(kHotBlocks), 0);
  EXPECT_EQ(cache.get_block_count(), 10'000);
}

TEST(MemoryCacheCapacityTest, AcceptsCapacitiesFromZeroToOneTebibyte) {
  for (const std::uint64_t capacity_bytes : {std::uint64_t{0}, 100 * kKiB, 8 * kMiB, kTiB}) {
    Metrics metrics;
    MemoryCache cache(capacity_bytes, metrics);
    for (const std::uint64_t block_id : kBootBlocks)
      cache.insert_block(make_numbered_block(block_id));
    EXPECT_EQ(
        cache.get_block_count(),
        std::min<std::uint64_t>(kBootBlocks.size(), capacity_bytes / MemoryCache::kBytesPerBlock));
  }
}

}  // namespace
}  // namespace bootcache
