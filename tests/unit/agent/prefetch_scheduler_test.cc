#include "agent/prefetch/prefetch_scheduler.h"

#include <gmock/gmock.h>

#include "common/async/async.h"
#include "support/simulated_event_loop.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// Emits `count` consecutive indexes of one rank.
struct RangePredictor final : Predictor {
  RangePredictor(Candidate first, std::uint32_t count) : next(first), end(first.index + count) {}

  [[nodiscard]] std::optional<Candidate> peek_candidate() const override {
    return next.index < end ? std::optional(next) : std::nullopt;
  }
  void pop_candidate() override { ++next.index; }

  Candidate next;
  std::uint32_t end;
};

class PrefetchSchedulerTest : public testing::Test {
 protected:
  struct TestSource {
    TestSource(PrefetchSchedulerTest& test, Candidate first, std::uint32_t count, Duration latency)
        : predictor(first, count),
          source{{}, predictor, [&test, latency](const Candidate& candidate) {
                   test.started_indexes.push_back(candidate.index);
                   test.scope.spawn_task(test.fetch_block(latency),
                                         [&test] { test.scheduler.start_fetches(); });
                   return true;
                 }} {
      test.scheduler.activate_source(source);
      test.scheduler.start_fetches();
    }

    RangePredictor predictor;
    PrefetchScheduler::Source source;
  };

  Task<> fetch_block(Duration latency) {
    const PrefetchScheduler::Slot slot(scheduler);
    co_await sleep_for(process.loop, latency);
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  PrefetchScheduler scheduler{process.loop};
  std::vector<std::uint32_t> started_indexes;
  TaskScope scope;
};

TEST_F(PrefetchSchedulerTest, UrgentCandidateStartsAtOnceBesideDistantOnes) {
  const TestSource distant(*this, {.index = 0, .rank = 1000}, 1000, 4ms);
  EXPECT_LT(started_indexes.size(), 64);
  const TestSource urgent(*this, {.index = 5000, .rank = 1}, 1, 4ms);
  EXPECT_EQ(started_indexes.back(), 5000);
  clock.advance_time(1s);
  EXPECT_EQ(started_indexes.size(), 1001);
}

TEST_F(PrefetchSchedulerTest, DestroyedSourceStartsNoFurtherFetch) {
  std::optional<TestSource> source(std::in_place, *this, Candidate{}, 1000, 4ms);
  const std::size_t started_count = started_indexes.size();
  source.reset();
  clock.advance_time(1s);
  EXPECT_EQ(started_indexes.size(), started_count);
}

TEST_F(PrefetchSchedulerTest, OnlyALastingRiseInLatencyIsCongestion) {
  const auto record_latencies = [this](int count, Duration latency) {
    for (int index = 0; index < count; ++index) scheduler.record_hit_latency(latency);
  };
  record_latencies(200, 8ms);
  record_latencies(1, 100ms);
  EXPECT_FALSE(scheduler.is_congested());
  record_latencies(200, 20ms);
  EXPECT_TRUE(scheduler.is_congested());
  record_latencies(200, 8ms);
  EXPECT_FALSE(scheduler.is_congested());
}

TEST_F(PrefetchSchedulerTest, HungFetchesAreBoundedAndDelayOtherSourcesOnlyBriefly) {
  const TestSource hung(*this, {.index = 0, .rank = 1}, 100, 1h);
  const TestSource healthy(*this, {.index = 5000, .rank = 2}, 100, 4ms);
  clock.advance_time(2s);
  EXPECT_EQ(started_indexes.size(), 200);
  const TestSource endless(*this, {.index = 10'000, .rank = 1}, 100'000, 1h);
  clock.advance_time(1min);
  EXPECT_LT(started_indexes.size(), 500);
}

}  // namespace
}  // namespace bootcache
