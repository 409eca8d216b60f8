#include "profile/profile_learner.h"

#include <gmock/gmock.h>

#include "support/boot_blocks.h"

namespace bootcache {
namespace {

class ProfileLearnerTest : public testing::Test {
 protected:
  void add_boot(BlockIndexes blocks) {
    learner.add_recording({.blocks = std::move(blocks)});
    profile = learner.build_profile();
  }

  [[nodiscard]] BlockIndexes make_aborted_boot(std::size_t block_count) const {
    return {boot.begin(), boot.begin() + block_count};
  }

  // Returns `boot` with blocks that no other desktop reads in its middle.
  BlockIndexes make_boot_with_private_blocks() {
    BlockIndexes blocks = boot;
    const BlockIndexes private_blocks = make_scattered_blocks(next_private_index += 1000, 100);
    blocks.insert(blocks.begin() + 500, private_blocks.begin(), private_blocks.end());
    return blocks;
  }

  const BlockIndexes boot = make_scattered_blocks(0, 1000);
  const BlockIndexes browser = make_scattered_blocks(10'000, 500);
  const BlockIndexes editor = make_scattered_blocks(20'000, 400);
  std::uint32_t next_private_index = 100'000;
  ProfileLearner learner;
  LearnedProfile profile;
};

TEST_F(ProfileLearnerTest, ProbesScansAbortedBootsAndAnOddDesktopDoNotChangeAPilotsProfile) {
  add_boot(boot);
  for (const BlockIndexes& blocks :
       {BlockIndexes{0, 1, 655'359}, make_sequential_blocks(0, 20'000),
        make_sequential_blocks(0, 500), make_aborted_boot(100), make_aborted_boot(100),
        make_aborted_boot(800), make_scattered_blocks(50'000, 9000)}) {
    add_boot(blocks);
    EXPECT_EQ(profile.boot_blocks, boot);
    EXPECT_THAT(profile.application_blocks, testing::IsEmpty());
  }
}

TEST_F(ProfileLearnerTest, PilotBootReplacesWhatPrecededIt) {
  for (const BlockIndexes& blocks :
       {make_sequential_blocks(5000, 20'000), make_sequential_blocks(5000, 500),
        make_scattered_blocks(5000, 40), make_aborted_boot(300)}) {
    learner = {};
    add_boot(blocks);
    add_boot(boot);
    EXPECT_EQ(profile.boot_blocks, boot) << "block_count=" << blocks.size();
  }
}

TEST_F(ProfileLearnerTest, SmallSequentialBootCounts) {
  add_boot(make_sequential_blocks(0, 128));
  EXPECT_EQ(profile.boot_blocks, make_sequential_blocks(0, 128));
}

TEST_F(ProfileLearnerTest, PrivateBlocksAreDropped) {
  add_boot(make_boot_with_private_blocks());
  add_boot(make_boot_with_private_blocks());
  EXPECT_EQ(profile.boot_blocks, boot);
  for (int count = 0; count < 100; ++count) add_boot(make_boot_with_private_blocks());
  EXPECT_EQ(profile.boot_blocks, boot);
  EXPECT_THAT(profile.application_blocks, testing::IsEmpty());
}

TEST_F(ProfileLearnerTest, ApplicationsFollowTheCommonBlocksInOrder) {
  for (int count = 0; count < 20; ++count) {
    add_boot(concatenate_blocks(make_boot_with_private_blocks(), browser));
    add_boot(concatenate_blocks(make_boot_with_private_blocks(), editor));
    add_boot(make_boot_with_private_blocks());
    add_boot(make_boot_with_private_blocks());
  }
  EXPECT_EQ(profile.boot_blocks, concatenate_blocks(concatenate_blocks(boot, browser), editor));
}

TEST_F(ProfileLearnerTest, RareApplicationsAndSessionsGiveApplicationBlocksByPopularity) {
  for (int count = 0; count < 100; ++count) {
    add_boot(count % 25 == 0 ? concatenate_blocks(boot, browser) : boot);
    if (count % 5 == 0) learner.add_recording({BlockRecording::Phase::kSession, editor});
  }
  EXPECT_EQ(profile.boot_blocks, boot);
  EXPECT_EQ(profile.application_blocks, concatenate_blocks(editor, browser));
}

TEST_F(ProfileLearnerTest, ApplicationBlocksAreBounded) {
  for (int count = 0; count < 3; ++count)
    learner.add_recording({BlockRecording::Phase::kSession, make_scattered_blocks(5000, 30'000)});
  add_boot(boot);
  EXPECT_EQ(profile.application_blocks.size(), ProfileLearner::kMaxApplicationBlockCount);
}

TEST_F(ProfileLearnerTest, EarlierProfileHoldsUntilLaterBootsOutweighIt) {
  const LearnedProfile earlier_profile{100, concatenate_blocks(boot, browser), editor};
  learner.add_earlier_profile(earlier_profile);
  add_boot(make_boot_with_private_blocks());
  EXPECT_EQ(profile.boot_blocks, earlier_profile.boot_blocks);
  EXPECT_EQ(profile.application_blocks, editor);
  for (int count = 0; count < 20; ++count) add_boot(boot);
  EXPECT_EQ(profile.boot_blocks, boot);
}

TEST_F(ProfileLearnerTest, ShortBootsCountOnceAllAreShort) {
  add_boot(boot);
  for (int count = 0; count < 50; ++count) add_boot(make_aborted_boot(200));
  EXPECT_EQ(profile.boot_blocks, make_aborted_boot(200));
}

}  // namespace
}  // namespace bootcache
