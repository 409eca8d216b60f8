#include "common/async/hedge.h"

#include <gmock/gmock.h>

#include "common/async/async.h"
#include "support/simulated_event_loop.h"

namespace bootcache {
namespace {

class HedgeTest : public testing::Test {
 protected:
  struct Attempt {
    Duration duration;
    bool is_successful;
  };

  Task<Result<std::size_t>> complete_attempt(Attempt attempt, std::size_t index) {
    co_await sleep_for(loop, attempt.duration);
    if (attempt.is_successful) co_return index;
    co_return make_error(ErrorCode::kIoError, "attempt {}", index);
  }

  // Returns the index of the successful attempt.
  Result<std::size_t> run_attempts(HedgePolicy policy, std::vector<Attempt> attempts) {
    const TimePoint start_time = loop.get_time();
    const auto run_attempt = [&](std::size_t index) {
      start_delays.push_back(loop.get_time() - start_time);
      return complete_attempt(attempts[index], index);
    };
    policy.attempt_count = attempts.size();
    TaskScope scope;
    const auto result = start_task(loop, scope, run_hedged(loop, policy, run_attempt));
    clock.advance_time(1min);
    BOOTCACHE_ASSERT(result.is_ready());
    return result.get_value();
  }

  SimulatedClock clock;
  SimulatedEventLoop loop{clock};
  std::vector<Duration> start_delays;
};

TEST_F(HedgeTest, NextAttemptStartsAfterTheDelayOrAFailureUntilOneSucceeds) {
  const auto result =
      run_attempts({.delay = 5s}, {{1h, true}, {1s, false}, {1s, true}, {1s, true}});
  EXPECT_EQ(result.value(), 2);
  EXPECT_THAT(start_delays, testing::ElementsAre(0s, 5s, 6s));
}

TEST_F(HedgeTest, ReturnsTheLastErrorIfAllAttemptsFail) {
  EXPECT_EQ(run_attempts({}, {{2s, false}, {1s, false}}).error().message, "attempt 0");
}

TEST_F(HedgeTest, FinalErrorCancelsTheOtherAttempts) {
  EXPECT_FALSE(run_attempts({.is_first_error_final = true}, {{1s, false}, {2s, true}}));
  EXPECT_TRUE(run_attempts({.is_first_error_final = true}, {{2s, true}, {1s, false}}));
}

TEST_F(HedgeTest, TimeoutEndsTheWait) {
  EXPECT_EQ(run_attempts({.timeout = 1s}, {{2s, true}}).error().code, ErrorCode::kTimeout);
}

}  // namespace
}  // namespace bootcache
