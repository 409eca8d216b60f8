#include "array/rate_controller.h"

#include <gtest/gtest.h>

#include "support/simulated_event_loop.h"

namespace bootcache {
namespace {

constexpr auto kForeground = RateController::Class::kForeground;

// Outstanding reads occupy the window, so that only the guaranteed share allows reads.
class GuaranteedShareTest : public testing::Test {
 protected:
  GuaranteedShareTest() {
    controller.set_capacity({.reads_per_second = 15'000, .reader_count = 15});
    begin_reads(100);
  }

  void begin_reads(int read_count) {
    for (int index = 0; index < read_count; ++index) controller.begin_read(kForeground);
  }

  [[nodiscard]] TimePoint get_next_issue_time() const {
    return controller.get_next_issue_time(kForeground, /*is_deferrable=*/false);
  }

  // Returns the number of reads that the share allows in the next second.
  int count_reads(Duration latency) {
    int read_count = 0;
    for (const TimePoint end_time = clock.get_time() + 1s; clock.get_time() < end_time;
         ++read_count) {
      controller.begin_read(kForeground);
      controller.add_latency(latency, /*has_backlog=*/false);
      controller.end_read(kForeground);
      clock.advance_time(std::max<Duration>(get_next_issue_time() - clock.get_time(), 0s));
    }
    return read_count;
  }

  void compare_delays(Duration peer_mean) {
    estimator.compare_delays(estimator.get_local_mean(clock.get_time()).value_or(0s), peer_mean,
                             clock.get_time());
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  RateController controller{process.get_runtime()};
  DelayEstimator& estimator = controller.get_estimator();
};

TEST_F(GuaranteedShareTest, RateFallsOnlyWhileQueueIsLong) {
  EXPECT_NEAR(count_reads(4ms), 920, 40);
  EXPECT_NEAR(count_reads(15ms), 920, 40);
  EXPECT_NEAR(count_reads(21ms), 100, 20);
  EXPECT_NEAR(count_reads(4ms), 920, 40);
}

TEST_F(GuaranteedShareTest, HighInitialLatencyCountsAsQueueDuringStartUp) {
  EXPECT_NEAR(count_reads(25ms), 100, 20);
  EXPECT_NEAR(count_reads(25ms), 920, 40);
}

TEST_F(GuaranteedShareTest, PermanentDelayBecomesBaseLatency) {
  count_reads(1ms);
  for (int second = 0; second < 3; ++second) count_reads(50ms);
  EXPECT_EQ(controller.get_excess_delay(), 0ms);
  EXPECT_NEAR(count_reads(50ms), 920, 40);
}

TEST_F(GuaranteedShareTest, DelayThatPeersLackIsIgnoredUntilTheComparisonExpires) {
  count_reads(1ms);
  EXPECT_NEAR(count_reads(21ms), 100, 20);
  compare_delays(/*peer_mean=*/0s);
  EXPECT_GE(count_reads(21ms), 920);
  count_reads(1ms);
  EXPECT_NEAR(count_reads(21ms), 100, 20);
}

TEST_F(GuaranteedShareTest, DelayThatPeersShareIsAQueue) {
  count_reads(1ms);
  count_reads(21ms);
  compare_delays(/*peer_mean=*/18ms);
  EXPECT_NEAR(count_reads(21ms), 100, 20);
}

TEST_F(GuaranteedShareTest, SlowReaderKeepsItsTokensThroughAPause) {
  count_reads(100ms);
  compare_delays(/*peer_mean=*/0s);
  count_reads(100ms);
  clock.advance_time(1s);
  int read_count = 0;
  for (; get_next_issue_time() <= clock.get_time(); ++read_count) {
    controller.begin_read(kForeground);
    controller.end_read(kForeground);
  }
  EXPECT_NEAR(read_count, 150, 15);  // 10 ms of the array's capacity.
}

TEST_F(GuaranteedShareTest, UnansweredReadsStopFurtherReads) {
  begin_reads(99);
  EXPECT_NE(get_next_issue_time(), TimePoint::max());
  begin_reads(2);
  EXPECT_EQ(get_next_issue_time(), TimePoint::max());
}

TEST_F(GuaranteedShareTest, LoopLagIsNoQueue) {
  count_reads(1ms);
  process.loop.set_paused(true);
  clock.advance_time(100ms);
  for (int index = 0; index < 10; ++index) controller.add_latency(100ms, /*has_backlog=*/false);
  EXPECT_LE(estimator.get_delay(), 5ms);
}

}  // namespace
}  // namespace bootcache
