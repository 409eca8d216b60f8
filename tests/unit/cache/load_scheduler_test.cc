#include "cache/loader/load_scheduler.h"

#include "common/async/async.h"
#include "unit/cache/cache_test_support.h"

namespace bootcache {
namespace {

class LoadSchedulerTest : public testing::Test {
 protected:
  // Runs a job of `block_count` blocks, each of which takes `block_duration` and has the result
  // `block_status`.
  LoadScheduler::JobResult run_job(const std::string& name, std::size_t block_count,
                                   Duration block_duration, const Status& block_status = {}) {
    LoadScheduler::Job job{
        .name = name,
        .pass = {.loop = process.loop,
                 .load_block = std::bind_front(&LoadSchedulerTest::load_block, this, block_duration,
                                               block_status),
                 .max_error_count = 2},
        .walk = [requests = std::vector<BlockRequest>(block_count)](
                    LoadPass& pass) { return pass.load_blocks(requests); },
        .on_late_result = [this](const Status& status) { late_statuses.push_back(status); }};
    return run_until_complete(process.loop, scheduler.run_job(std::move(job)));
  }

  Task<Status> load_block(Duration duration, Status status, BlockRequest /*request*/) {
    ++started_count;
    co_await sleep_for(process.loop, duration + std::exchange(next_block_delay, 0s));
    co_return status;
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  LoadScheduler scheduler{process.get_runtime()};
  Duration next_block_delay{};
  std::size_t started_count = 0;
  std::vector<Status> late_statuses;
};

TEST_F(LoadSchedulerTest, SlowJobThatMakesProgressDoesNotStall) {
  EXPECT_TRUE(run_job("slow", 10, 20s).has_succeeded());
  EXPECT_EQ(started_count, 10);
  EXPECT_TRUE(late_statuses.empty());
}

TEST_F(LoadSchedulerTest, StalledJobDelaysOthersOnceAndIsNotRepeated) {
  const TimePoint start_time = process.loop.get_time();
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(run_job("hung", 1, 1h).status);
  EXPECT_TRUE(run_job("intact", 1, 1s).has_succeeded());
  EXPECT_EQ(process.loop.get_time() - start_time, LoadScheduler::kStallTimeout + 1s);
  EXPECT_EQ(started_count, 2);
  clock.advance_time(1h);
  ASSERT_EQ(late_statuses.size(), 1);
  EXPECT_TRUE(late_statuses[0]);
}

TEST_F(LoadSchedulerTest, JobThatJoinsASuccessfulOneAlsoLoadsItsOwnBlocks) {
  next_block_delay = 30s;
  EXPECT_FALSE(run_job("version", 2, 10s).status);
  clock.advance_time(15s);
  EXPECT_TRUE(run_job("version", 5, 1s).has_succeeded());
  EXPECT_EQ(started_count, 7);
}

TEST_F(LoadSchedulerTest, RepeatedErrorsOrAFullCacheEndAJob) {
  const Status damage = make_error(ErrorCode::kCorruption, "damaged block");
  EXPECT_FALSE(run_job("damaged", 10, 1s, damage).status.value());
  EXPECT_EQ(started_count, 3);
  const Status lack_of_space = make_error(ErrorCode::kNoSpace, "full cache");
  EXPECT_FALSE(run_job("large", 10, 1s, lack_of_space).status.value());
  EXPECT_EQ(started_count, 4);
}

}  // namespace
}  // namespace bootcache
