#include "profile/profile_aggregator.h"

#include <gtest/gtest.h>

#include "common/async/async.h"
#include "support/boot_blocks.h"
#include "support/simulated_event_loop.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

class ProfileAggregatorTest : public testing::Test {
 protected:
  // Returns whether the owner has sampled the boot.
  bool offer_boot(const BlockIndexes& blocks, VersionDigest digest = {}) {
    const ProfileSyncReply reply =
        aggregator.sync_profile({.digest = digest, .offered_recording_count = 1});
    if (reply.requested_recording_count == 0) return false;
    aggregator.sync_profile({.digest = digest, .recordings = {{.blocks = blocks}}});
    return true;
  }

  SimulatedClock clock;
  SimulatedEventLoop loop{clock};
  ProfileAggregator aggregator{loop};
  const BlockIndexes boot = make_scattered_blocks(0, 1000);
};

TEST_F(ProfileAggregatorTest, StormIsSampledAndAnUnchangedProfileIsNotResent) {
  int sample_count = 0;
  int download_count = 0;
  std::uint64_t revision = 0;
  for (std::uint32_t boot_number = 1; boot_number <= 6000; ++boot_number) {
    clock.advance_time(40ms);
    const BlockIndexes private_blocks = make_scattered_blocks(10'000 * boot_number, 100);
    sample_count += offer_boot(concatenate_blocks(boot, private_blocks)) ? 1 : 0;
    const ProfileSyncReply reply = aggregator.sync_profile({.revision = revision});
    download_count += reply.profile ? 1 : 0;
    revision = reply.revision;
  }
  EXPECT_NEAR(sample_count, 495, 1);
  EXPECT_EQ(download_count, ProfileLearner::kSettledBootCount);
  EXPECT_EQ(aggregator.sync_profile({}).profile.value_or(LearnedProfile()).boot_blocks, boot);
}

TEST_F(ProfileAggregatorTest, RestoredProfileOutranksAnAbortedBootThatArrivedFirst) {
  offer_boot({boot.begin(), boot.begin() + 100});
  ASSERT_LT(aggregator.sync_profile({}).revision, 1001);
  aggregator.sync_profile({.revision = 1001, .profile = LearnedProfile{1, boot, {}}});
  const ProfileSyncReply reply = aggregator.sync_profile({.requires_rebuild = true});
  EXPECT_EQ(reply.profile.value_or(LearnedProfile()).boot_blocks, boot);
}

TEST_F(ProfileAggregatorTest, VersionKeepsItsProfileWhenItsRecordingsAreDiscarded) {
  for (std::uint64_t number = 0; number < 30; ++number) {
    clock.advance_time(1s);
    offer_boot(boot, {{number}});
  }
  offer_boot(make_scattered_blocks(5000, 1000));
  EXPECT_EQ(aggregator.sync_profile({}).profile.value_or(LearnedProfile()).boot_blocks, boot);
}

TEST_F(ProfileAggregatorTest, MethodLearnsOnTheExecutor) {
  SimulatedProcess process(clock);
  MethodTable methods;
  add_profile_methods(methods, process.get_runtime(), process.executor);
  process.executor.set_stalled(true);
  const std::string request = encode_sync_request({.recordings = {{.blocks = boot}}});
  TaskScope scope;
  const auto result = start_task(process.loop, scope, methods.at(kSyncProfileMethod)(request));
  EXPECT_FALSE(clock.wait_until([&] { return result.is_ready(); }, 1s));
  process.executor.set_stalled(false);
  ASSERT_TRUE(clock.wait_until([&] { return result.is_ready(); }, 1s));
  const ProfileSyncReply reply = require_value(decode_sync_reply(*result.get_value()));
  EXPECT_EQ(reply.profile.value_or(LearnedProfile()).boot_blocks, boot);
}

}  // namespace
}  // namespace bootcache
