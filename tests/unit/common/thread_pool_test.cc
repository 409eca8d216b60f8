#include "common/async/thread_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

namespace bootcache {
namespace {

constexpr std::size_t kPoolThreadCount = 8;

// Occupies every thread of `pool` at once. Each future becomes ready when its thread exits.
std::vector<std::future<void>> start_all_threads(ThreadPool& pool) {
  const auto all_started = std::make_shared<std::latch>(kPoolThreadCount);
  std::vector<std::future<void>> thread_exits;
  for (std::size_t index = 0; index < kPoolThreadCount; ++index) {
    std::promise<void> thread_exit;
    thread_exits.push_back(thread_exit.get_future());
    pool.submit_work([all_started, thread_exit = std::move(thread_exit)]() mutable {
      // The destructor of a promise makes its future ready.
      thread_local std::promise<void> thread_promise;
      thread_promise = std::move(thread_exit);
      all_started->arrive_and_wait();
    });
  }
  all_started->wait();
  return thread_exits;
}

TEST(ThreadPoolTest, IdleThreadsExitAndLaterWorkStartsNewOnes) {
  ThreadPool pool("test", kPoolThreadCount, /*idle_timeout=*/1ms);
  for (int iteration = 0; iteration < 10; ++iteration) {
    for (const std::future<void>& thread_exit : start_all_threads(pool)) {
      ASSERT_EQ(thread_exit.wait_for(120s), std::future_status::ready);
    }
  }
}

TEST(ThreadPoolTest, WorkThatRacesWithAThreadExitRuns) {
  ThreadPool pool("test", /*max_thread_count=*/1, /*idle_timeout=*/20us);
  for (int iteration = 0; iteration < 500; ++iteration) {
    std::promise<void> completion;
    const std::future<void> result = completion.get_future();
    pool.submit_work([completion = std::move(completion)]() mutable { completion.set_value(); });
    ASSERT_EQ(result.wait_for(120s), std::future_status::ready);
  }
}

TEST(ThreadPoolTest, ThreadsRemainWhenTheIdleTimeoutIsDisabled) {
  ThreadPool pool("test", kPoolThreadCount, /*idle_timeout=*/0s);
  pool.disable_idle_timeout();
  for (const std::future<void>& thread_exit : start_all_threads(pool)) {
    EXPECT_EQ(thread_exit.wait_for(10ms), std::future_status::timeout);
  }
}

}  // namespace
}  // namespace bootcache
