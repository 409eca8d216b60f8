#include "overlay/space_policy.h"

#include <gtest/gtest.h>

#include "support/simulated_file_system.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

class SpacePolicyTest : public testing::Test {
 protected:
  SpacePolicyTest() { file_system.set_capacity_bytes(100 * kMiB); }

  // Grows a new file until the policy refuses, and returns its size.
  std::uint64_t grow_file(const std::string& path) {
    const auto file = require_value(file_system.open_file(path, OpenMode::kCreateExclusive));
    std::uint64_t size_bytes = 0;
    while (const auto reservation = policy.reserve_growth(size_bytes, kBlockSize)) {
      require_value(file->allocate_range(size_bytes, kBlockSize));
      size_bytes += kBlockSize;
    }
    return size_bytes;
  }

  SimulatedFileSystem file_system;
  SpacePolicy policy{file_system, "/"};
};

TEST_F(SpacePolicyTest, EachOverlayLeavesAFifthOfWhatWasFree) {
  EXPECT_EQ(grow_file("/first"), 80 * kMiB);
  EXPECT_EQ(grow_file("/second"), 16 * kMiB);
  ASSERT_TRUE(file_system.remove_file("/first"));
  ASSERT_TRUE(file_system.sync_directory("/"));
  EXPECT_NEAR(grow_file("/third"), 0.8 * 84 * kMiB, kBlockSize);
}

TEST_F(SpacePolicyTest, ReservationCountsOnceBeforeAndAfterItsAllocation) {
  const auto reservation = require_value(policy.reserve_growth(0, 80 * kMiB));
  const auto file = require_value(file_system.open_file("/file", OpenMode::kCreateExclusive));
  for (const std::uint64_t allocated_bytes : {kMiB, 40 * kMiB, 80 * kMiB}) {
    ASSERT_TRUE(file->allocate_range(0, allocated_bytes));
    EXPECT_TRUE(has_error(policy.reserve_growth(0, 17 * kMiB), ErrorCode::kNoSpace));
    EXPECT_EQ(policy.get_free_bytes(), 20 * kMiB);
  }
}

TEST_F(SpacePolicyTest, ConcurrentCompactionsLeaveFreeSpace) {
  const auto first = policy.reserve_scratch_space(kGiB);
  const auto second = policy.reserve_scratch_space(kGiB);
  EXPECT_EQ(first.byte_count, 25 * kMiB);
  EXPECT_EQ(second.byte_count, 75 * kMiB / 4);
}

TEST_F(SpacePolicyTest, CacheShrinksByTheMissingBytesWithoutBlockingOtherOverlays) {
  std::vector<std::uint64_t> requested_byte_counts;
  std::optional<SpacePolicy> shrinking_policy;
  shrinking_policy.emplace(file_system, "/", [&](std::uint64_t byte_count) {
    requested_byte_counts.push_back(byte_count);
    EXPECT_TRUE(shrinking_policy->reserve_growth(0, kBlockSize));
    return false;
  });
  EXPECT_TRUE(has_error(shrinking_policy->reserve_growth(0, 100 * kMiB), ErrorCode::kNoSpace));
  EXPECT_EQ(requested_byte_counts, std::vector{25 * kMiB});
}

TEST_F(SpacePolicyTest, FileSystemWithoutASizeHasNoLimit) {
  file_system.set_capacity_bytes(0);
  EXPECT_TRUE(policy.reserve_growth(kTiB, kTiB));
}

}  // namespace
}  // namespace bootcache
