#include <gmock/gmock.h>

#include "profile/live_profile.h"
#include "support/simulated_event_loop.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

using testing::ElementsAre;

class LiveProfileLogsTest : public testing::Test {
 protected:
  SimulatedClock clock;
  SimulatedProcess process{clock};
  LiveProfileLogs profiles{process.get_runtime()};
};

TEST_F(LiveProfileLogsTest, ReplyHasEachBlockAfterTheCursorOnce) {
  const ProfileCursor cursor = profiles.exchange_profile({.new_blocks = {{7}, {3}}}).cursor;
  profiles.exchange_profile({.new_blocks = {{3}, {9}}});
  EXPECT_THAT(profiles.exchange_profile({.cursor = cursor}).new_blocks, ElementsAre(LiveBlock{9}));
  EXPECT_THAT(profiles.exchange_profile({}).new_blocks,
              ElementsAre(LiveBlock{7}, LiveBlock{3}, LiveBlock{9}));
}

TEST_F(LiveProfileLogsTest, CursorOfAnExpiredLogRestartsAtTheBeginning) {
  const ProfileCursor cursor = profiles.exchange_profile({.new_blocks = {{7}, {3}}}).cursor;
  clock.advance_time(LiveProfileLogs::kLogLifetime + 1s);
  EXPECT_THAT(profiles.exchange_profile({.cursor = cursor, .new_blocks = {{4}}}).new_blocks,
              ElementsAre(LiveBlock{4}));
}

TEST_F(LiveProfileLogsTest, OneOfManySimultaneousBootsBecomesTheLeader) {
  int grant_count = 0;
  for (int boot = 0; boot < 2000; ++boot)
    grant_count += profiles.exchange_profile({.requests_leadership = true}).grants_leadership;
  EXPECT_EQ(grant_count, 1);
  clock.advance_time(LiveProfileLogs::kLeadershipInterval);
  EXPECT_TRUE(profiles.exchange_profile({.requests_leadership = true}).grants_leadership);
}

TEST_F(LiveProfileLogsTest, HostThatHasNotSeenTheLogGetsNoGrant) {
  profiles.exchange_profile({.new_blocks = {{7}}});
  const ProfileReply reply = profiles.exchange_profile({.requests_leadership = true});
  EXPECT_FALSE(reply.grants_leadership);
  EXPECT_TRUE(profiles.exchange_profile({.cursor = reply.cursor, .requests_leadership = true})
                  .grants_leadership);
}

}  // namespace
}  // namespace bootcache
