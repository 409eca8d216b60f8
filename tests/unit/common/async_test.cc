#include "common/async/async.h"

#include <gmock/gmock.h>

#include <latch>

#include "common/async/asio_event_loop.h"
#include "common/async/thread_pool.h"
#include "support/simulated_event_loop.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

Task<Result<int>> return_after(EventLoop& loop, Duration delay, Result<int> value) {
  co_await sleep_for(loop, delay);
  co_return value;
}

Task<> append_value(Future<int> future, std::vector<int>& values) {
  values.push_back(co_await future);
}

class AsyncTest : public testing::Test {
 protected:
  SimulatedClock clock;
  SimulatedEventLoop loop{clock};
  std::vector<int> values;
  TaskScope scope;
};

TEST_F(AsyncTest, CoTryReturnsTheFirstError) {
  const auto add_values = [](Task<Result<int>> first,
                             Task<Result<int>> second) -> Task<Result<int>> {
    const int first_value = CO_TRY(co_await first);
    const int second_value = CO_TRY(co_await second);
    co_return first_value + second_value;
  };
  EXPECT_EQ(require_value(run_until_complete(
                loop, add_values(return_after(loop, 1s, 1), return_after(loop, 1s, 2)))),
            3);
  EXPECT_TRUE(has_error(
      run_until_complete(loop,
                         add_values(return_after(loop, 1s, make_error(ErrorCode::kNoSpace, "full")),
                                    return_after(loop, 1s, 2))),
      ErrorCode::kNoSpace, "full"));
}

TEST_F(AsyncTest, CancellingANotifiedWaiterDoesNotAffectTheOthers) {
  const Future<int> future(loop);
  TaskScope cancelled_scope;
  cancelled_scope.spawn_task(append_value(future, values));
  scope.spawn_task(append_value(future, values));
  future.set_value(7);
  EXPECT_TRUE(values.empty());
  cancelled_scope.cancel_tasks();
  clock.advance_time(0s);
  EXPECT_THAT(values, testing::ElementsAre(7));
  EXPECT_TRUE(scope.is_empty());
}

TEST_F(AsyncTest, ResumedWaiterMayDestroyTheQueueAndCancelAnotherWaiter) {
  auto queue = std::make_unique<WaitQueue>(loop);
  const auto wait_on_queue = [](WaitQueue& awaited_queue) -> Task<bool> {
    co_return co_await awaited_queue.wait_for_notification();
  };
  TaskScope cancelled_scope;
  scope.spawn_task(wait_on_queue(*queue), [&](bool) {
    queue.reset();
    cancelled_scope.cancel_tasks();
  });
  cancelled_scope.spawn_task(wait_on_queue(*queue), [&](bool) { values.push_back(1); });
  scope.spawn_task(wait_on_queue(*queue), [&](bool) { values.push_back(2); });
  queue->resume_all();
  EXPECT_THAT(values, testing::ElementsAre(2));
}

TEST_F(AsyncTest, WaitUntilReadyReturnsFalseAtTheTimeout) {
  const auto wait_one_second = [](Future<> future) -> Task<bool> {
    co_return co_await future.wait_until_ready(1s);
  };
  const Future<> future(loop);
  const TimePoint start_time = loop.get_time();
  EXPECT_FALSE(run_until_complete(loop, wait_one_second(future)));
  EXPECT_EQ(loop.get_time() - start_time, 1s);
  future.set_value();
  EXPECT_TRUE(run_until_complete(loop, wait_one_second(future)));
}

TEST_F(AsyncTest, FirstErrorIsReturnedAfterRunningTasksEndAndNoFurtherTaskStarts) {
  const auto fail_after = [](EventLoop& loop, std::size_t index) -> Task<Status> {
    co_await sleep_for(loop, index == 0 ? 2s : 1s);
    co_return make_error(ErrorCode::kIoError, "task {}", index);
  };
  std::size_t started_count = 0;
  const auto make_task = [&](std::size_t index) {
    ++started_count;
    return fail_after(loop, index);
  };
  const TimePoint start_time = loop.get_time();
  const Status status = run_until_complete(loop, run_until_first_error(loop, 10, 2, make_task));
  EXPECT_TRUE(has_error(status, ErrorCode::kIoError, "task 1"));
  EXPECT_EQ(started_count, 2);
  EXPECT_EQ(loop.get_time() - start_time, 2s);
}

TEST_F(AsyncTest, GatherResultsRunsConcurrentlyAndKeepsTheOrder) {
  std::vector<Task<Result<int>>> tasks;
  tasks.push_back(return_after(loop, 3s, 1));
  tasks.push_back(return_after(loop, 2s, 2));
  const TimePoint start_time = loop.get_time();
  const auto results = run_until_complete(loop, gather_results(loop, std::move(tasks)));
  EXPECT_EQ(*results.at(0), 1);
  EXPECT_EQ(*results.at(1), 2);
  EXPECT_EQ(loop.get_time() - start_time, 3s);
}

TEST_F(AsyncTest, RunConcurrentlyObeysTheLimit) {
  const TimePoint start_time = loop.get_time();
  run_until_complete(
      loop, run_concurrently(loop, 10, 4, [&](std::size_t) { return sleep_for(loop, 1s); }));
  EXPECT_EQ(loop.get_time() - start_time, 3s);
}

TEST_F(AsyncTest, ManySynchronousCompletionsDoNotOverflowTheStack) {
  std::size_t call_count = 0;
  run_until_complete(loop, run_concurrently(loop, 1'000'000, 1, [&](std::size_t) {
                       ++call_count;
                       return []() -> Task<> { co_return; }();
                     }));
  EXPECT_EQ(call_count, 1'000'000);
}

TEST_F(AsyncTest, TaskRunsOnItsTargetLoopAndTheCallerResumesOnItsOwn) {
  SimulatedEventLoop target_loop(clock);
  TaskScope target_scope;
  const auto record_start = [](std::vector<int>& steps) -> Task<int> {
    steps.push_back(1);
    co_return 2;
  };
  target_loop.set_paused(true);
  scope.spawn_task(run_on_loop(loop, target_loop, target_scope, record_start(values)),
                   [&](int step) { values.push_back(step); });
  clock.advance_time(1s);
  EXPECT_THAT(values, testing::IsEmpty());
  loop.set_paused(true);
  target_loop.set_paused(false);
  clock.advance_time(1s);
  EXPECT_THAT(values, testing::ElementsAre(1));
  loop.set_paused(false);
  clock.advance_time(1s);
  EXPECT_THAT(values, testing::ElementsAre(1, 2));
}

TEST(AsioEventLoopTest, TaskRunsAfterEarlierCallbacksOfItsTargetLoop) {
  AsioEventLoop loop;
  TaskScope worker_scope;
  std::thread::id callback_thread_id = std::this_thread::get_id();
  std::latch task_submitted(1);
  EventLoopPool workers("worker", 1);
  workers.select_loop().post_callback([&] {
    task_submitted.wait();
    callback_thread_id = std::this_thread::get_id();
  });
  const auto read_thread_id = [](const std::thread::id& id) -> Task<std::thread::id> {
    co_return id;
  };
  TaskScope scope;
  std::thread::id observed_thread_id;
  Timer timer;
  loop.post_callback([&] {
    scope.spawn_task(
        run_on_loop(loop, workers.select_loop(), worker_scope, read_thread_id(callback_thread_id)),
        [&](std::thread::id thread_id) {
          observed_thread_id = thread_id;
          loop.request_stop();
        });
    // A timer runs after this thread has had its chance to run the task itself.
    timer = loop.start_timer(0s, [&] { task_submitted.count_down(); });
  });
  loop.run_until_stopped();
  EXPECT_NE(observed_thread_id, std::this_thread::get_id());
}

TEST(AsioEventLoopTest, BlockingWorkRunsOnAnotherThread) {
  AsioEventLoop loop;
  ThreadPool pool("blocking", 1);
  EXPECT_NE(
      run_until_complete(loop, run_blocking(loop, pool, [] { return std::this_thread::get_id(); })),
      std::this_thread::get_id());
}

TEST(AsioEventLoopTest, YieldingTaskDoesNotStarveTimers) {
  AsioEventLoop loop;
  bool has_timer_expired = false;
  const Timer timer = loop.start_timer(1ms, [&] { has_timer_expired = true; });
  const auto yield_until_expiry = [](EventLoop& task_loop, const bool& has_expired) -> Task<> {
    const TimePoint deadline = task_loop.get_time() + 120s;
    while (!has_expired && task_loop.get_time() < deadline) co_await sleep_for(task_loop, 0s);
  };
  run_until_complete(loop, yield_until_expiry(loop, has_timer_expired));
  EXPECT_TRUE(has_timer_expired);
}

TEST(AsioEventLoopTest, TimersRunInTheOrderOfTheirDeadlinesWhateverIsCancelled) {
  AsioEventLoop loop;
  std::vector<int> order;
  const Timer distant_timer = loop.start_timer(1h, [&] { order.push_back(0); });
  Timer cancelled_timer = loop.start_timer(1ns, [&] { order.push_back(0); });
  Timer first_timer;
  Timer last_timer;
  first_timer = loop.start_timer(1ms, [&] {
    first_timer.reset();
    order.push_back(1);
    last_timer = loop.start_timer(1ms, [&] {
      order.push_back(2);
      loop.request_stop();
    });
  });
  cancelled_timer.reset();
  loop.run_until_stopped();
  EXPECT_EQ(order, (std::vector{1, 2}));
}

TEST(AsioEventLoopTest, DestroyingAnExpiredTimerCancelsItsCallback) {
  AsioEventLoop loop;
  int call_count = 0;
  std::array<Timer, 2> timers;
  for (Timer& timer : timers) {
    timer = loop.start_timer(0s, [&] {
      ++call_count;
      timers = {};
    });
  }
  run_until_complete(loop, sleep_for(loop, 1ms));
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace bootcache
