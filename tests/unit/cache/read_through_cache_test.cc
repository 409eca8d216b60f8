#include "cache/read_through_cache.h"

#include "unit/cache/cache_test_support.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kBlockId = 42;

class ReadThroughCacheTest : public testing::Test {
 protected:
  SimulatedClock clock;
  SimulatedProcess process{clock};
  NumberedBlockSource source{process.loop};
  MemoryCache memory{8 * kMiB, process.metrics};
  std::unique_ptr<BlockSource> cache =
      make_read_through_cache(process.get_runtime(), memory, BlockOrigin::kNodeMemory, source);
  BlockRequest request = make_numbered_request(kBlockId);
};

TEST_F(ReadThroughCacheTest, CancellingTheFirstOfManyWaitersAffectsNoOther) {
  source.latency = 5s;
  std::deque<BackgroundFetch> fetches;
  for (int count = 0; count < 2000; ++count) fetches.emplace_back(*cache, request);
  clock.advance_time(1s);
  fetches.pop_front();
  clock.advance_time(5s);
  for (const BackgroundFetch& fetch : fetches) ASSERT_TRUE(fetch.has_block(kBlockId));
  EXPECT_EQ(source.fetch_count, 1);
}

TEST_F(ReadThroughCacheTest, FetchWithoutWaitersStillFillsTheCache) {
  {
    const BackgroundFetch cancelled_fetch(*cache, request);
  }
  clock.advance_time(1s);
  const BackgroundFetch fetch(*cache, request);
  ASSERT_TRUE(fetch.has_block(kBlockId));
  EXPECT_EQ((*fetch.result)->origin, BlockOrigin::kNodeMemory);
  EXPECT_EQ(source.fetch_count, 1);
}

TEST_F(ReadThroughCacheTest, SharedFetchHasTheCombinedPriorityOfItsWaiters) {
  BackgroundFetch first(*cache, request, {.read_class = ReadClass::kPreload});
  const BackgroundFetch second(*cache, request,
                               {.is_scan = true, .waiter_count = 2, .boot_age = 9s});
  first.demand.add_priority({.read_class = ReadClass::kDemand, .waiter_count = 1, .boot_age = 3s});
  clock.advance_time(1s);
  EXPECT_EQ(source.last_priority,
            (Priority{.read_class = ReadClass::kDemand, .waiter_count = 3, .boot_age = 9s}));
}

TEST_F(ReadThroughCacheTest, WaiterWithAnotherAddressGetsItsOwnAttemptAfterAFailure) {
  source.check_request = [](const BlockRequest& attempt, const Priority&) -> Status {
    if (attempt.address.digest.is_zero()) return make_error(ErrorCode::kCorruption, "damaged");
    return {};
  };
  BlockRequest intact_request = request;
  intact_request.address.digest = get_numbered_fingerprint(1);
  const BackgroundFetch first(*cache, request);
  const BackgroundFetch same_address(*cache, request);
  const BackgroundFetch other_address(*cache, intact_request);
  clock.advance_time(1s);
  EXPECT_TRUE(has_error(*first.result, ErrorCode::kCorruption));
  EXPECT_TRUE(has_error(*same_address.result, ErrorCode::kCorruption));
  EXPECT_TRUE(other_address.has_block(kBlockId));
  EXPECT_EQ(source.fetch_count, 2);
}

TEST_F(ReadThroughCacheTest, OnlySpeculativeWaitersSeeADeclinedFetch) {
  source.check_request = [](const BlockRequest&, const Priority& priority) -> Status {
    if (!priority.is_speculative()) return {};
    return make_error(ErrorCode::kDeclined, "busy");
  };
  const BackgroundFetch speculation(
      *cache, request,
      {.read_class = ReadClass::kPrefetch, .admission = Admission::kUnlessSaturated});
  const BackgroundFetch warm_up(*cache, request, {ReadClass::kPreload});
  const BackgroundFetch boot(*cache, request, {ReadClass::kDemand});
  clock.advance_time(1s);
  EXPECT_TRUE(has_error(*speculation.result, ErrorCode::kDeclined));
  EXPECT_TRUE(warm_up.has_block(kBlockId));
  EXPECT_TRUE(boot.has_block(kBlockId));
  EXPECT_EQ(source.fetch_count, 2);
}

TEST_F(ReadThroughCacheTest, CoalescedBootReadsOutlastAScanByManyHosts) {
  const auto read_from_three_hosts = [this](std::uint64_t block_id, bool is_scan) {
    std::deque<BackgroundFetch> fetches;
    for (int count = 0; count < 3; ++count) {
      fetches.emplace_back(*cache, make_numbered_request(block_id), Priority{.is_scan = is_scan});
    }
    clock.advance_time(1s);
  };
  read_from_three_hosts(kBlockId, /*is_scan=*/false);
  for (std::uint64_t block_id = 1000; block_id < 5000; ++block_id) {
    read_from_three_hosts(block_id, /*is_scan=*/true);
  }
  EXPECT_TRUE(memory.contains_block(request.fingerprint));
}

}  // namespace
}  // namespace bootcache
