#include "profile/plan_service.h"

#include <gmock/gmock.h>

#include "support/boot_blocks.h"
#include "support/simulated_event_loop.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

using testing::IsEmpty;

constexpr std::uint32_t kFirstBranchId = 100;
constexpr std::uint32_t kSecondBranchId = 101;

class PlanServiceTest : public testing::Test {
 protected:
  // Sends `request` through its encoding, and merges the reply into `plan`.
  bool sync_plan(LoadPlan& plan, PlanSyncRequest request = {}) {
    if (!request.plan.has_blocks()) request.plan = plan.make_delta({}, /*max_block_count=*/0);
    const PlanSyncReply reply = require_value(decode_sync_reply(encode_sync_reply(
        service.sync_plan(require_value(decode_sync_request(encode_sync_request(request)))))));
    plan.merge_delta(reply.plan);
    return reply.is_writer;
  }

  bool append_blocks(LoadPlan& plan, std::uint32_t writer_id, BlockIndexes blocks,
                     std::uint32_t branch_id = kFirstBranchId) {
    return sync_plan(plan, {.append = {writer_id, branch_id, std::move(blocks)}});
  }

  BlockIndexes get_branch_blocks(std::uint32_t branch_id) {
    LoadPlan plan;
    sync_plan(plan);
    const PlanBranch* branch = plan.find_branch(branch_id);
    return branch == nullptr ? BlockIndexes() : branch->blocks;
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  PlanService service{process.get_runtime()};
  LoadPlan first_host;
  LoadPlan second_host;
};

TEST_F(PlanServiceTest, RanksAFollowerAmongTheRecentOnesOfItsBranch) {
  append_blocks(first_host, 1, {1, 2});
  const auto report = [&](std::uint32_t host_id, std::uint32_t branch_id, std::uint32_t time_us) {
    const std::string request = encode_sync_request({.follower = {host_id, branch_id, time_us}});
    const PlanSyncReply reply = service.sync_plan(require_value(decode_sync_request(request)));
    return require_value(decode_sync_reply(encode_sync_reply(reply))).rank;
  };
  EXPECT_EQ(report(1, kFirstBranchId, 900), (FollowerRank{1, 0}));
  EXPECT_EQ(report(2, kSecondBranchId, 100), (FollowerRank{2, 0}));
  EXPECT_EQ(report(3, kFirstBranchId, 500), (FollowerRank{3, 0}));
  EXPECT_EQ(report(4, kFirstBranchId, 500), (FollowerRank{4, 1}));
  EXPECT_EQ(report(1, kFirstBranchId, 800), (FollowerRank{4, 2}));
  clock.advance_time(2s);
  EXPECT_EQ(report(1, kFirstBranchId, 800), (FollowerRank{1, 0}));
}

TEST_F(PlanServiceTest, OnlyOneOfSeveralFirstBootsStartsThePlan) {
  EXPECT_TRUE(append_blocks(first_host, 1, {1, 2}));
  clock.advance_time(1s);
  EXPECT_FALSE(append_blocks(second_host, 2, {7, 8}, kSecondBranchId));
  EXPECT_TRUE(append_blocks(first_host, 1, {2, 3}));
  sync_plan(second_host);
  EXPECT_EQ(second_host.list_boot_blocks(), (BlockIndexes{1, 2, 3}));
}

TEST_F(PlanServiceTest, BootThatIsAheadReplacesTheWriterAfterItsLease) {
  ASSERT_TRUE(append_blocks(first_host, 1, {1, 2}));
  sync_plan(second_host);
  const BlockIndexes lead = make_sequential_blocks(3, kMinLeadBlockCount);
  EXPECT_FALSE(append_blocks(second_host, 2, lead));
  clock.advance_time(PlanService::kWriterLease);
  ASSERT_TRUE(append_blocks(first_host, 1, {3}));
  EXPECT_FALSE(append_blocks(second_host, 2, {4, 5, 6, 7}));
  EXPECT_TRUE(append_blocks(second_host, 2, lead));
  EXPECT_FALSE(append_blocks(first_host, 1, {90}));
  EXPECT_EQ(get_branch_blocks(kFirstBranchId), concatenate_blocks({1, 2}, lead));
}

TEST_F(PlanServiceTest, BootThatHasFallenBehindDoesNotAddItsPrivateBlocks) {
  ASSERT_TRUE(append_blocks(first_host, 1, {1, 2}));
  sync_plan(second_host);
  clock.advance_time(1s);
  ASSERT_TRUE(append_blocks(first_host, 1, make_sequential_blocks(3, 60)));
  EXPECT_FALSE(append_blocks(second_host, 2, make_sequential_blocks(1000, 100)));
}

TEST_F(PlanServiceTest, BlocksThatTwoDesktopsReadAreSharedInOrder) {
  const BlockIndexes browser = make_scattered_blocks(1000, 100);
  sync_plan(first_host, {.unlisted_reads = {.blocks = concatenate_blocks({1, 2}, browser)}});
  EXPECT_THAT(get_branch_blocks(PlanBranch::kSharedId), IsEmpty());
  sync_plan(second_host, {.unlisted_reads = {.blocks = concatenate_blocks({3, 4}, browser)}});
  EXPECT_EQ(get_branch_blocks(PlanBranch::kSharedId), browser);
  EXPECT_THAT(second_host.list_boot_blocks(), IsEmpty());
}

TEST_F(PlanServiceTest, AmongManyDesktopsOnlyPopularBlocksAreShared) {
  for (std::uint32_t index = 0; index < 400; ++index) {
    BlockIndexes blocks =
        make_scattered_blocks(10'000 * (index < 100 ? index : index / 2 + 100), 900);
    if (index >= 100 && index % 10 == 0) blocks.push_back(7);
    sync_plan(first_host, {.unlisted_reads = {.blocks = blocks}});
  }
  EXPECT_EQ(get_branch_blocks(PlanBranch::kSharedId), BlockIndexes{7});
}

TEST_F(PlanServiceTest, SharedBlocksAreBounded) {
  for (int count = 0; count < 3; ++count)
    sync_plan(first_host, {.unlisted_reads = {.blocks = make_scattered_blocks(0, 30'000)}});
  EXPECT_EQ(get_branch_blocks(PlanBranch::kSharedId).size(), PlanService::kMaxSharedBlockCount);
}

TEST_F(PlanServiceTest, BootsOfAnOutageGiveOneBranch) {
  const BlockIndexes boot = make_scattered_blocks(0, 500);
  sync_plan(first_host, {.unlisted_reads = {true, boot}});
  sync_plan(second_host, {.unlisted_reads = {true, concatenate_blocks(boot, {5000, 5001})}});
  EXPECT_EQ(second_host.list_boot_blocks(), boot);
}

TEST_F(PlanServiceTest, HostsRestoreALostPlanInAnyOrder) {
  ASSERT_TRUE(append_blocks(first_host, 1, {1, 2}));
  sync_plan(second_host);
  ASSERT_TRUE(append_blocks(first_host, 1, {3, 4}));
  for (const bool is_reversed : {false, true}) {
    PlanService successor(process.get_runtime());
    successor.sync_plan({.plan = (is_reversed ? first_host : second_host).make_delta()});
    successor.sync_plan({.plan = (is_reversed ? second_host : first_host).make_delta()});
    EXPECT_EQ(successor.sync_plan({}).plan, first_host.make_delta());
  }
}

}  // namespace
}  // namespace bootcache
