#include "agent/base_image/bulk_miss_limiter.h"

#include <gtest/gtest.h>

#include "support/simulated_event_loop.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

class BulkMissLimiterTest : public testing::Test {
 protected:
  static constexpr std::size_t kLimit = BulkMissLimiter::kMaxRunningCount;

  void start_misses(std::size_t miss_count) {
    for (std::size_t index = 0; index < miss_count; ++index) {
      scope.spawn_task(limiter.acquire_permit(), [this](BulkMissLimiter::Permit permit) {
        permits.push_back(std::move(permit));
      });
    }
    clock.advance_time(1ms);
  }

  void complete_miss() {
    permits.pop_back();
    clock.advance_time(1ms);
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  BulkMissLimiter limiter{process.loop};
  std::vector<BulkMissLimiter::Permit> permits;
  TaskScope scope;
};

TEST_F(BulkMissLimiterTest, LimitHoldsOnlyWhileOtherDesktopsMiss) {
  limiter.observe_other_miss();
  start_misses(3 * kLimit);
  EXPECT_EQ(permits.size(), kLimit);
  complete_miss();
  EXPECT_EQ(permits.size(), kLimit);
  clock.advance_time(BulkMissLimiter::kLimitDuration);
  complete_miss();
  EXPECT_EQ(permits.size(), 3 * kLimit - 2);
}

TEST_F(BulkMissLimiterTest, HungMissesDelayAnotherOnlyForTheMaximumWait) {
  limiter.observe_other_miss();
  start_misses(kLimit + 1);
  clock.advance_time(BulkMissLimiter::kMaxWaitDuration);
  EXPECT_EQ(permits.size(), kLimit + 1);
}

TEST_F(BulkMissLimiterTest, MissesThatKeepHangingStopCounting) {
  WaitQueue outage_end(process.loop);
  const auto wait_for_end = [](WaitQueue& end) -> Task<> { co_await end.wait_for_notification(); };
  for (std::size_t index = 0; index < kLimit; ++index)
    scope.spawn_task(limiter.run_miss(wait_for_end(outage_end)));
  clock.advance_time(BulkMissLimiter::kMaxHoldDuration / 2);
  limiter.observe_other_miss();
  start_misses(kLimit + 1);
  EXPECT_EQ(permits.size(), 0);
  clock.advance_time(BulkMissLimiter::kMaxHoldDuration / 2);
  EXPECT_EQ(permits.size(), kLimit);
  outage_end.notify_all();
  clock.advance_time(1ms);
  EXPECT_EQ(permits.size(), kLimit);
}

TEST_F(BulkMissLimiterTest, CancelledMissReturnsItsPermit) {
  limiter.observe_other_miss();
  start_misses(kLimit + 2);
  permits.pop_back();
  scope.cancel_tasks();
  start_misses(2);
  EXPECT_EQ(permits.size(), kLimit);
}

}  // namespace
}  // namespace bootcache
