#include "profile/load_plan.h"

#include <gmock/gmock.h>

#include "support/boot_blocks.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

constexpr std::uint32_t kBootId = 100;
constexpr std::uint32_t kOtherId = 101;

class LoadPlanTest : public testing::Test {
 protected:
  void confirm_boots(std::uint32_t count, const BlockIndexes& blocks,
                     const std::vector<std::uint32_t>& written_branch_ids = {}) {
    BootProfile profile;
    profile.append_blocks(blocks);
    while (count-- > 0) plan.confirm_boot(profile, written_branch_ids);
  }

  const BlockIndexes boot = make_scattered_blocks(0, 2000);
  const BlockIndexes scan = make_scattered_blocks(50'000, 9000);
  LoadPlan plan;
};

TEST_F(LoadPlanTest, BlocksThatOnlyTheirWriterReadCountUntilThePlanSettles) {
  plan.append_blocks(kBootId, concatenate_blocks(boot, make_scattered_blocks(1, 500)));
  plan.append_blocks(kOtherId, scan);
  confirm_boots(1, scan, {kOtherId});
  confirm_boots(LoadPlan::kSettledBootCount - 2, boot);
  EXPECT_EQ(plan.list_boot_blocks().size(), 11'500);
  confirm_boots(1, boot);
  EXPECT_EQ(plan.list_boot_blocks(), boot);
  EXPECT_EQ(plan.find_main_branch()->id, kBootId);
}

TEST_F(LoadPlanTest, AbortedBootsDoNotShortenAPilotsPlan) {
  plan.append_blocks(kBootId, boot);
  confirm_boots(1, boot, {kBootId});
  confirm_boots(20, {boot.begin(), boot.begin() + 500});
  EXPECT_EQ(plan.list_boot_blocks(), boot);
}

TEST_F(LoadPlanTest, BootBranchTakesPrecedenceOverTheSharedOne) {
  plan.append_blocks(PlanBranch::kSharedId, BlockIndexes{5, 6});
  plan.append_blocks(kBootId, BlockIndexes{6});
  EXPECT_FALSE(plan.is_boot_block(5));
  EXPECT_EQ(plan.find_block(6).value().branch_index, 1);
}

TEST_F(LoadPlanTest, LimitedDeltasCopyABranchOfSixteenGiBButNoStoredBlock) {
  plan.append_blocks(PlanBranch::kStoredId, BlockIndexes{1});
  const BlockIndexes large_boot = make_scattered_blocks(0, 16 * kGiB / kBlockSize);
  plan.append_blocks(kBootId, large_boot);
  LoadPlan copy;
  for (int count = 0; count < 3; ++count) {
    Bytes bytes;
    ByteWriter writer(bytes);
    write_plan_delta(writer, plan.make_delta(copy.make_delta({}, 0), 100'000));
    ByteReader reader(bytes);
    copy.merge_delta(require_value(read_plan_delta(reader)));
  }
  EXPECT_EQ(copy.list_boot_blocks(), large_boot);
}

TEST_F(LoadPlanTest, DeltaThatLeavesAGapIsIgnored) {
  plan.append_blocks(kBootId, BlockIndexes{1});
  plan.merge_delta({.branches = {{kBootId, 4, 4, {3, 4}}}});
  EXPECT_EQ(plan.make_delta(), (PlanDelta{.branches = {{kBootId, 1, 1, {1}}}}));
}

}  // namespace
}  // namespace bootcache
