#include "common/async/inline_executor.h"

#include <gtest/gtest.h>

#include <future>

#include "common/async/asio_event_loop.h"
#include "common/async/async.h"
#include "common/async/thread_pool.h"
#include "unit/common/blocked_thread_waiter.h"

namespace bootcache {
namespace {

class InlineExecutorTest : public testing::Test {
 protected:
  AsioEventLoop loop;
  ThreadPool fallback{"fallback", 8};
  InlineExecutors executors{fallback};
  BlockingExecutor& executor = executors.get_executor(loop);
};

TEST_F(InlineExecutorTest, CallRunsOnTheLoopsThread) {
  EXPECT_EQ(run_until_complete(loop, run_blocking(loop, executor, std::this_thread::get_id)),
            std::this_thread::get_id());
}

// Returns whether a timer expired during a sequence of calls.
Task<bool> repeat_calls_until_timer(EventLoop& loop, BlockingExecutor& executor) {
  bool has_expired = false;
  const Timer timer = loop.start_timer(1ms, [&] { has_expired = true; });
  const TimePoint deadline = loop.get_time() + 120s;
  while (!has_expired && loop.get_time() < deadline) {
    co_await run_blocking(loop, executor, std::this_thread::get_id);
  }
  co_return has_expired;
}

TEST_F(InlineExecutorTest, ConsecutiveCallsDoNotStarveATimer) {
  EXPECT_TRUE(run_until_complete(loop, repeat_calls_until_timer(loop, executor)));
}

TEST_F(InlineExecutorTest, TimersAndOtherCallsRunWhileACallIsBlocked) {
  std::promise<void> release;
  Timer timer;
  const auto wait_for_release = [&] {
    std::jthread([&] {
      loop.post_callback([&] {
        timer = loop.start_timer(1ms, [&] { executor.submit_work([&] { release.set_value(); }); });
      });
    }).join();
    return release.get_future().wait_for(120s);
  };
  EXPECT_EQ(run_until_complete(loop, run_blocking(loop, executor, wait_for_release)),
            std::future_status::ready);
  fallback.stop_threads();
}

TEST_F(InlineExecutorTest, LoopThreadWaitsForTheSubstitutesCallback) {
  std::promise<void> callback_start;
  BlockedThreadWaiter loop_thread;
  bool has_callback_returned = false;
  const auto wait_for_callback_start = [&] {
    std::jthread([&] {
      loop.post_callback([&] {
        callback_start.set_value();
        loop_thread.wait_until_blocked();
        has_callback_returned = true;
      });
    }).join();
    const std::future_status status = callback_start.get_future().wait_for(120s);
    loop_thread.register_this_thread();
    return status;
  };
  run_until_complete(loop, run_blocking(loop, executor, wait_for_callback_start));
  EXPECT_TRUE(has_callback_returned);
}

}  // namespace
}  // namespace bootcache
