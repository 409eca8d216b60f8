#include "repository/background_scheduler.h"

#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

constexpr double kRatedReadsPerSecond = 15'000;

// 32 workers of a command whose requests go to an array of `actual_rate`.
class BackgroundLoad {
 public:
  struct Report {
    double blocks_per_second = 0;
    Duration max_latency{};  // Of another user of the array.
  };

  BackgroundLoad(ClusterActivity activity, double actual_rate)
      : array_(fixture_.clock, nullptr, {.reads_per_second = actual_rate}) {
    scheduler_.set_activity(activity);
    for (int index = 0; index < 32; ++index) workers_.spawn_task(copy_chunks());
  }

  BackgroundScheduler& get_scheduler() { return scheduler_; }

  // The other user reads `other_rate` blocks per second.
  Report run_for_one_second(int other_rate = 750) {
    block_count_ = 0;
    const Duration max_latency = fixture_.run_task(read_as_other_user(other_rate));
    return {static_cast<double>(block_count_), max_latency};
  }

 private:
  static std::unique_ptr<CatalogReader> open_rated_reader(RepositoryFixture& fixture) {
    require_value(fixture.writer.append_record(SetArrayCapacityRecord{kRatedReadsPerSecond}));
    return require_value(fixture.open_command_reader());
  }

  Task<> copy_chunks() {
    while (true) {
      for (const IoDirection direction : {IoDirection::kRead, IoDirection::kWrite}) {
        const auto permit = co_await scheduler_.acquire_permit(direction, kChunkSize);
        const TimePoint issue_time = loop_.get_time();
        Duration latency{};
        for (std::uint64_t offset = 0; offset < kChunkSize; offset += kBlockSize) {
          latency = array_.enqueue_read();
          ++block_count_;
        }
        co_await sleep_for(loop_, latency);
        permit->record_completion(issue_time);
      }
    }
  }

  Task<Duration> read_as_other_user(int read_count) {
    Duration max_latency{};
    for (int index = 0; index < read_count; ++index) {
      max_latency = std::max(max_latency, array_.enqueue_read());
      co_await sleep_for(loop_, Duration(1s) / read_count);
    }
    co_return max_latency;
  }

  RepositoryFixture fixture_;
  EventLoop& loop_ = fixture_.process.loop;
  SimulatedArray array_;
  std::unique_ptr<CatalogReader> reader_ = open_rated_reader(fixture_);
  BackgroundScheduler scheduler_{fixture_.process.get_runtime(), *reader_, kChunkSize};
  std::uint64_t block_count_ = 0;
  TaskScope workers_;
};

TEST(BackgroundSchedulerTest, IdleClusterLeavesTheArrayToTheCommand) {
  for (const ClusterActivity activity : {ClusterActivity::kIdle, ClusterActivity::kUnknown}) {
    const auto report = BackgroundLoad(activity, kRatedReadsPerSecond).run_for_one_second();
    EXPECT_GE(report.blocks_per_second, 0.85 * kRatedReadsPerSecond);
    EXPECT_LE(report.max_latency, 30ms);
  }
}

TEST(BackgroundSchedulerTest, RatingDoesNotLimitAFasterDevice) {
  BackgroundLoad load(ClusterActivity::kIdle, 5 * kRatedReadsPerSecond);
  EXPECT_GE(load.run_for_one_second().blocks_per_second, 4 * kRatedReadsPerSecond);
}

TEST(BackgroundSchedulerTest, ReadingClusterSeesNoQueue) {
  BackgroundLoad load(ClusterActivity::kIdle, kRatedReadsPerSecond);
  load.run_for_one_second();
  load.get_scheduler().set_activity(ClusterActivity::kReading);
  load.run_for_one_second();

  const auto report = load.run_for_one_second();

  EXPECT_NEAR(report.blocks_per_second / kRatedReadsPerSecond, 0.25, 0.01);
  EXPECT_LE(report.max_latency, 2ms);
  load.get_scheduler().set_activity(ClusterActivity::kIdle);
  EXPECT_GE(load.run_for_one_second().blocks_per_second, 0.85 * kRatedReadsPerSecond);
}

TEST(BackgroundSchedulerTest, CommandYieldsToAnotherUserThatNeedsMostOfTheArray) {
  for (const ClusterActivity activity : {ClusterActivity::kIdle, ClusterActivity::kReading}) {
    BackgroundLoad load(activity, kRatedReadsPerSecond);
    load.run_for_one_second();
    load.run_for_one_second(12'000);

    const auto report = load.run_for_one_second(12'000);

    EXPECT_GE(report.blocks_per_second, 0.1 * kRatedReadsPerSecond);
    EXPECT_LE(report.max_latency, 30ms);
  }
}

TEST(BackgroundSchedulerTest, ArrayThatIsSlowerThanItsRatingKeepsAShortQueue) {
  BackgroundLoad load(ClusterActivity::kIdle, kRatedReadsPerSecond / 5);
  load.run_for_one_second(150);
  EXPECT_LE(load.run_for_one_second(150).max_latency, 30ms);
}

}  // namespace
}  // namespace bootcache
