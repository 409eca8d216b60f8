#include "node/shared_profiles.h"

#include <gmock/gmock.h>

#include "support/simulated_event_loop.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

using testing::ElementsAre;

class SharedProfilesTest : public testing::Test {
 protected:
  SimulatedClock clock;
  SimulatedProcess process{clock};
  SharedProfiles profiles{process.get_runtime()};
};

TEST_F(SharedProfilesTest, ReplyHasEachBlockAfterTheCursorOnce) {
  const ProfileCursor cursor = profiles.exchange_profile({.new_blocks = {{7}, {3}}}).cursor;
  profiles.exchange_profile({.new_blocks = {{3}, {9}}});
  EXPECT_THAT(profiles.exchange_profile({.cursor = cursor}).new_blocks,
              ElementsAre(SharedBlock{9}));
  EXPECT_THAT(profiles.exchange_profile({}).new_blocks,
              ElementsAre(SharedBlock{7}, SharedBlock{3}, SharedBlock{9}));
}

TEST_F(SharedProfilesTest, CursorOfAnExpiredLogRestartsAtTheBeginning) {
  const ProfileCursor cursor = profiles.exchange_profile({.new_blocks = {{7}, {3}}}).cursor;
  clock.advance_time(SharedProfiles::kLogLifetime + 1s);
  EXPECT_THAT(profiles.exchange_profile({.cursor = cursor, .new_blocks = {{4}}}).new_blocks,
              ElementsAre(SharedBlock{4}));
}

TEST_F(SharedProfilesTest, OneOfManySimultaneousBootsBecomesTheLeader) {
  int grant_count = 0;
  for (int boot = 0; boot < 2000; ++boot)
    grant_count += profiles.exchange_profile({.requests_leadership = true}).grants_leadership;
  EXPECT_EQ(grant_count, 1);
  clock.advance_time(SharedProfiles::kLeadershipInterval);
  EXPECT_TRUE(profiles.exchange_profile({.requests_leadership = true}).grants_leadership);
}

TEST_F(SharedProfilesTest, HostThatHasNotSeenTheLogGetsNoGrant) {
  profiles.exchange_profile({.new_blocks = {{7}}});
  const ProfileReply reply = profiles.exchange_profile({.requests_leadership = true});
  EXPECT_FALSE(reply.grants_leadership);
  EXPECT_EQ(
      profiles.exchange_profile({.cursor = reply.cursor, .requests_leadership = true}).grant_count,
      1);
}

TEST(ProfileReplyTest, ReplyOfTheFirstReleaseHasNoGrantCount) {
  std::string encoded_reply = encode_profile_reply({.new_blocks = {{7}}, .grant_count = 2});
  EXPECT_EQ(require_value(decode_profile_reply(encoded_reply)).grant_count, 2);
  encoded_reply.resize(encoded_reply.size() - sizeof(std::uint32_t));
  const ProfileReply reply = require_value(decode_profile_reply(encoded_reply));
  EXPECT_THAT(reply.new_blocks, ElementsAre(SharedBlock{7}));
  EXPECT_EQ(reply.grant_count, UINT32_MAX);
}

}  // namespace
}  // namespace bootcache
