#include "array/array_scheduler.h"

#include <gmock/gmock.h>

#include "common/async/async.h"
#include "support/array_load.h"
#include "support/expected_failure.h"
#include "support/test_helpers.h"
#include "support/test_seeds.h"

namespace bootcache {
namespace {

using enum ReadClass;
using testing::ElementsAre;

void expect_busy_array_with_short_queue(ArrayLoad& load) {
  load.run_for(2s);
  const ArrayLoad::Report report = load.run_for(2s);
  EXPECT_GE(report.utilization, 0.9);
  EXPECT_LE(report.background_p99, 30ms);
}

// The misses of the load targets that the README lists as a known issue.
constexpr auto kExpectedLoadFailures = std::to_array<std::string_view>({
    "HerdKeepsArrayBusyAndBackgroundLatencyLow/1000ReadersSeed15",
    "ReadersYieldToBusyBackgroundClient/1000ReadersSeed3",
    "SlowPathsKeepArrayBusy/1ReadersSeed4",
    "SlowPathsKeepArrayBusy/1ReadersSeed14",
    "SlowPathsKeepArrayBusy/1000ReadersSeed9",
});

class ArrayLoadTest : public testing::TestWithParam<std::tuple<int, std::uint64_t>> {
 protected:
  void SetUp() override {
    const std::string_view name = testing::UnitTest::GetInstance()->current_test_info()->name();
    if (std::ranges::count(kExpectedLoadFailures, name) > 0) expected_failure_.emplace();
  }
  void TearDown() override { expected_failure_.reset(); }

  [[nodiscard]] ArrayLoad make_load(ArrayLoadOptions options = {}) const {
    options.reader_count = reader_count;
    options.seed = seed;
    return ArrayLoad(options);
  }

  const std::size_t reader_count = std::get<0>(GetParam());
  const std::uint64_t seed = std::get<1>(GetParam());

 private:
  std::optional<ExpectedFailure> expected_failure_;
};

auto combine_with_seeds(auto... reader_counts) {
  return testing::Combine(testing::Values(reader_counts...), list_test_seeds());
}

std::string format_load_name(const testing::TestParamInfo<ArrayLoadTest::ParamType>& info) {
  return fmt::format("{}ReadersSeed{}", std::get<0>(info.param), std::get<1>(info.param));
}

INSTANTIATE_TEST_SUITE_P(ReaderCounts, ArrayLoadTest, combine_with_seeds(1, 15, 150, 1000),
                         format_load_name);

class ArrayYieldTest : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, ArrayYieldTest, list_test_seeds(),
                         testing::PrintToStringParamName());

TEST_P(ArrayLoadTest, HerdKeepsArrayBusyAndBackgroundLatencyLow) {
  ArrayLoad load = make_load();
  load.saturate_readers(reader_count, 200ms);
  EXPECT_LE(load.run_for(200ms).background_p99, 30ms);
  const ArrayLoad::Report report = load.run_for(2s);
  EXPECT_LE(report.background_p99, 30ms);
  EXPECT_GE(report.utilization, 0.9);
  const double fair_read_count = 2 * 15'000.0 / reader_count;
  EXPECT_GE(std::ranges::min(load.get_read_counts()), 0.2 * fair_read_count);
}

TEST_P(ArrayLoadTest, IsolatedReaderUsesIdleArray) {
  ArrayLoad load = make_load();
  load.saturate_readers(1, 0s);
  EXPECT_GE(load.run_for(1s).utilization, 0.9);
}

TEST_P(ArrayLoadTest, SlowArrayDeliversRatedThroughput) {
  ArrayLoad load = make_load({.array = {.latency = 25ms}});
  load.saturate_readers(reader_count, 200ms);
  load.run_for(3s);
  EXPECT_GE(load.run_for(1s).utilization, 0.9);
}

TEST_P(ArrayLoadTest, ColdBootOnIdleArrayIsNeitherDelayedNorDeclined) {
  ArrayLoad load = make_load({.jitter_probability = 0});
  const ColdBootReport report = run_until_complete(
      load.get_loop(),
      run_cold_boot(load, /*miss_count=*/500, /*readahead_count=*/16, /*think_time=*/10ms));
  EXPECT_EQ(get_quantile(report.demand_queue_times, 1), 0s);
  EXPECT_EQ(report.declined_count, 0);
}

TEST_P(ArrayLoadTest, JitterOnIdleArrayRarelyDeclinesReadahead) {
  ArrayLoad load = make_load({.jitter_probability = 0.5});
  const ColdBootReport report = run_until_complete(
      load.get_loop(),
      run_cold_boot(load, /*miss_count=*/1000, /*readahead_count=*/2, /*think_time=*/10ms));
  EXPECT_LE(report.declined_count, 20);
}

TEST_P(ArrayLoadTest, SlowPathsKeepArrayBusy) {
  for (const auto& [read_class, client_count] : {std::pair(kDemand, 2000), {kPreload, 4000}}) {
    ArrayLoad load = make_load({.has_slow_paths = true});
    load.start_clients(client_count, read_class);
    load.run_for(3s);
    const ArrayLoad::Report report = load.run_for(2s);
    EXPECT_GE(report.utilization, 0.9);
    EXPECT_LE(report.background_p99, 30ms);
  }
}

TEST_P(ArrayLoadTest, IdleReadsTopDemandUpToFourFifthsOfTheRating) {
  for (const double demand_load : {0.01, 0.4}) {
    ArrayLoad load = make_load();
    load.start_idle_reads();
    load.start_random_reads(demand_load);
    load.run_for(1s);
    const ArrayLoad::Report report = load.run_for(2s);
    // With 1,000 readers each has few latency samples, and takes some jitter for a queue.
    EXPECT_GE(report.utilization, reader_count < 1000 ? 0.75 : 0.55);
    EXPECT_LE(report.utilization, 0.82);
    EXPECT_LE(report.background_p99, 10ms);
  }
}

TEST_P(ArrayLoadTest, IdleReadsStopOnASaturatedArray) {
  ArrayLoad load = make_load();
  load.start_idle_reads();
  load.start_random_reads(0.95);
  load.run_for(2s);
  EXPECT_LE(load.run_for(2s).idle_utilization, 0.01);
}

TEST_P(ArrayLoadTest, IdleReadsYieldToBusyBackgroundClient) {
  ArrayLoad load = make_load({.background_load = 0.6});
  load.start_idle_reads();
  load.run_for(2s);
  EXPECT_LE(load.run_for(2s).background_p99, 30ms);
}

TEST_P(ArrayYieldTest, IdleReadsStopWhenLatencyRisesAndResumeIfASmallRiseIsPermanent) {
  for (const auto& [latency, resumes] : {std::pair(7ms, true), {14ms, false}}) {
    ArrayLoad load({.reader_count = 15,
                    .array = {.reads_per_second = 4500},
                    .jitter_probability = std::nullopt,
                    .seed = GetParam()});
    load.start_idle_reads();
    load.run_for(1s);
    load.set_array_latency(latency);
    load.run_for(1s);
    EXPECT_LE(load.run_for(5s).idle_utilization, 0.05);
    load.run_for(1min);
    EXPECT_EQ(load.run_for(2s).idle_utilization > 0.5, resumes);
  }
}

TEST_P(ArrayYieldTest, IdleReadsTakeAQuarterAfterALargePermanentRiseAndYieldToTheNextRise) {
  ArrayLoad load({.reader_count = 15,
                  .array = {.reads_per_second = 4500},
                  .jitter_probability = std::nullopt,
                  .seed = GetParam()});
  load.start_idle_reads();
  load.run_for(1s);
  load.set_array_latency(20ms);
  load.run_for(65s);
  EXPECT_NEAR(load.run_for(2s).idle_utilization, 0.22, 0.06);
  load.set_array_latency(30ms);
  load.run_for(1s);
  EXPECT_LE(load.run_for(5s).idle_utilization, 0.05);
}

TEST_P(ArrayYieldTest, IdleOnlySpeculationPrecedesWaitingIdleReadsUpToALimit) {
  ArrayLoad load({.reader_count = 150, .jitter_probability = std::nullopt, .seed = GetParam()});
  load.start_idle_reads();
  load.run_for(100ms);
  std::vector<Task<Result<Duration>>> reads;
  while (reads.size() < 20) {
    reads.push_back(load.read_block(0, kIdlePrefetch));
  }
  const auto results =
      run_until_complete(load.get_loop(), gather_results(load.get_loop(), std::move(reads)));
  EXPECT_EQ(require_value(results.front()), 0s);
  EXPECT_TRUE(has_error(results[5], ErrorCode::kDeclined));
}

TEST_P(ArrayYieldTest, WarmUpYieldsToColdBoot) {
  ArrayLoad load({.reader_count = 150, .seed = GetParam()});
  load.saturate_readers(150, 0s, kPreload);
  const ColdBootReport report = run_until_complete(
      load.get_loop(),
      run_cold_boot(load, /*miss_count=*/200, /*readahead_count=*/16, /*think_time=*/5ms));
  EXPECT_LE(get_quantile(report.demand_latencies, 0.5), 7ms);
}

TEST_P(ArrayLoadTest, ReadersYieldToBusyBackgroundClient) {
  ArrayLoad load = make_load({.background_load = 0.6});
  load.saturate_readers(reader_count, 200ms);
  expect_busy_array_with_short_queue(load);
}

TEST_P(ArrayLoadTest, OverratedArrayKeepsAShortQueue) {
  ArrayLoad load = make_load({.rating_factor = 5, .compares_delays = true});
  load.saturate_readers(reader_count, 200ms);
  expect_busy_array_with_short_queue(load);
}

class SlowReaderTest : public ArrayLoadTest {};

INSTANTIATE_TEST_SUITE_P(ReaderCounts, SlowReaderTest, combine_with_seeds(15, 150, 1000),
                         format_load_name);

// Agents do not compare their delays.
TEST_P(SlowReaderTest, StarvedTenthKeepsArrayBusyWithoutComparison) {
  ArrayLoad load = make_load({.starved_reader_count = reader_count / 10});
  load.start_clients(2000, kDemand);
  expect_busy_array_with_short_queue(load);
}

TEST_P(SlowReaderTest, DelayedTenthKeepsArrayBusy) {
  ArrayLoad load = make_load({.delayed_reader_count = reader_count / 10, .compares_delays = true});
  load.start_clients(2000, kDemand);
  expect_busy_array_with_short_queue(load);
}

TEST_P(SlowReaderTest, LoopLagOfEveryReaderIsNoQueue) {
  ArrayLoad load = make_load({.starved_reader_count = reader_count,
                              .starvation = bench::kHerdStarvation,
                              .compares_delays = true});
  load.start_clients(2000, kDemand);
  expect_busy_array_with_short_queue(load);
}

TEST_P(ArrayYieldTest, SpeculationIsDeclinedWhileDemandIsQueued) {
  ArrayLoad load({.reader_count = 15, .seed = GetParam()});
  load.saturate_readers(15, 0s);
  load.run_for(100ms);
  EXPECT_TRUE(has_error(
      run_until_complete(
          load.get_loop(),
          load.read_block(0, {.read_class = kPrefetch, .admission = Admission::kUnlessSaturated})),
      ErrorCode::kDeclined));
}

// A scheduler whose window of one read is occupied until release_window.
class QueueOrderTest : public testing::Test {
 protected:
  QueueOrderTest() {
    Demand demand({.waiter_count = 1});
    permit_ = require_value(
        run_until_complete(process_.loop, scheduler_.acquire_permit(demand, VersionFile::kData)));
  }

  Demand& enqueue_read(const std::string& name, const Priority& priority,
                       VersionFile file = VersionFile::kData) {
    Demand& demand = demands_.emplace_back(priority);
    tasks_.spawn_task(scheduler_.acquire_permit(demand, file), [this, name](const auto& permit) {
      if (permit) granted_names_.push_back(name);
    });
    return demand;
  }

  const std::vector<std::string>& release_window() {
    permit_.reset();
    clock_.advance_time(10s);
    return granted_names_;
  }

  SimulatedClock clock_;
  SimulatedProcess process_{clock_};
  FixedArrayLayout layout_{{.reads_per_second = 50}};
  ArrayScheduler scheduler_{process_.get_runtime(), layout_};
  std::unique_ptr<ArrayScheduler::Permit> permit_;
  std::deque<Demand> demands_;
  std::vector<std::string> granted_names_;
  TaskScope tasks_;
};

TEST_F(QueueOrderTest, ReadsAreGrantedInPriorityOrder) {
  enqueue_read("warm_up", {.read_class = kPreload});
  enqueue_read("prefetch", {.read_class = kPrefetch});
  enqueue_read("scan", {.is_scan = true, .waiter_count = 1, .boot_age = 1h});
  enqueue_read("new_boot", {.waiter_count = 1, .boot_age = 1s});
  enqueue_read("old_boot", {.waiter_count = 1, .boot_age = 9s});
  enqueue_read("map", {.waiter_count = 1}, VersionFile::kMap);
  enqueue_read("herd", {.waiter_count = 100});
  EXPECT_THAT(release_window(),
              ElementsAre("herd", "map", "old_boot", "new_boot", "scan", "prefetch", "warm_up"));
}

TEST_F(QueueOrderTest, AgedScanPrecedesNewBootRead) {
  enqueue_read("scan", {.is_scan = true, .waiter_count = 1});
  clock_.advance_time(8s);
  enqueue_read("herd", {.waiter_count = 100, .boot_age = 1min});
  EXPECT_THAT(release_window(), ElementsAre("scan", "herd"));
}

TEST_F(QueueOrderTest, OlderBootOvertakesReadsForThreeSeconds) {
  scheduler_.set_paused(true);
  enqueue_read("overdue", {.waiter_count = 1});
  clock_.advance_time(2s);
  enqueue_read("overtaken", {.waiter_count = 1});
  clock_.advance_time(1100ms);
  enqueue_read("old_boot", {.waiter_count = 1, .boot_age = 15s});
  scheduler_.set_paused(false);
  EXPECT_THAT(release_window(), ElementsAre("overdue", "old_boot", "overtaken"));
}

TEST_F(QueueOrderTest, DemandPromotesQueuedReads) {
  enqueue_read("scan", {.is_scan = true});
  enqueue_read("declined", {.read_class = kPrefetch, .admission = Admission::kUnlessSaturated});
  enqueue_read("speculation", {.read_class = kPrefetch, .admission = Admission::kUnlessSaturated})
      .add_priority({.waiter_count = 1});
  enqueue_read("warm_up", {.read_class = kPreload}).add_priority({.waiter_count = 4});
  clock_.advance_time(1s);
  EXPECT_THAT(release_window(), ElementsAre("warm_up", "speculation", "scan"));
}

TEST_F(QueueOrderTest, IdleReadIsLastUnlessDemandJoinsIt) {
  enqueue_read("warm_up", {.read_class = kPreload});
  enqueue_read("idle", kIdlePreload);
  enqueue_read("joined", kIdlePreload).add_priority({.waiter_count = 1});
  clock_.advance_time(1s);
  EXPECT_THAT(release_window(), ElementsAre("joined", "warm_up", "idle"));
}

TEST_F(QueueOrderTest, CancellationAfterGrantReleasesPermit) {
  enqueue_read("granted", {});
  enqueue_read("queued", {});
  permit_.reset();
  tasks_.cancel_tasks();
  enqueue_read("later", {});
  EXPECT_THAT(release_window(), ElementsAre("later"));
}

}  // namespace
}  // namespace bootcache
