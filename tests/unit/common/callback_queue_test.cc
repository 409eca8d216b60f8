#include "common/async/callback_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <latch>
#include <thread>

#include "common/async/asio_event_loop.h"
#include "unit/common/blocked_thread_waiter.h"

namespace bootcache {
namespace {

using testing::ElementsAre;

// A queue whose loop thread is the test's thread.
struct ManualQueue {
  ManualQueue() { queue->set_enabled(true); }

  void handle_wake_ups() const {
    while (std::exchange(is_woken, false)) const std::scoped_lock lock(*queue);
  }

  mutable bool is_woken = false;
  std::shared_ptr<CallbackQueue> queue =
      std::make_shared<CallbackQueue>([this] { is_woken = true; }, /*max_busy_time=*/1h);
};

TEST(CallbackQueueTest, RunsDeferredCallbackAfterCallerWithoutWakeUp) {
  const ManualQueue source;
  const ManualQueue target;
  std::vector<int> order;
  {
    const std::scoped_lock lock(*source.queue);
    target.queue->defer_callback([&] {
      target.queue->post_callback([&] { order.push_back(4); });
      source.queue->defer_callback([&] { order.push_back(5); });
      order.push_back(3);
    });
    source.queue->post_callback([&] { order.push_back(2); });
    order.push_back(1);
  }
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_FALSE(source.is_woken);
  EXPECT_FALSE(target.is_woken);
}

TEST(CallbackQueueTest, RunsDispatchedCallbackInlineOnlyIfTheQueueIsIdle) {
  const ManualQueue target;
  std::vector<int> order;
  target.queue->dispatch_callback([&] { order.push_back(1); });
  EXPECT_FALSE(target.is_woken);
  target.queue->post_callback([&] { order.push_back(2); });
  target.queue->dispatch_callback([&] { order.push_back(3); });
  EXPECT_THAT(order, ElementsAre(1));
  target.handle_wake_ups();
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST(CallbackQueueTest, LeavesPostedCallbackToItsLoopThread) {
  const ManualQueue source;
  const ManualQueue target;
  std::vector<int> order;
  {
    const std::scoped_lock lock(*source.queue);
    target.queue->post_callback([&] { order.push_back(1); });
    target.queue->defer_callback([&] { order.push_back(2); });
  }
  EXPECT_TRUE(order.empty());
  target.handle_wake_ups();
  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST(CallbackQueueTest, WakesAllDeferredQueuesButTheLast) {
  const ManualQueue source;
  const ManualQueue first_target;
  const ManualQueue last_target;
  std::vector<int> order;
  {
    const std::scoped_lock lock(*source.queue);
    first_target.queue->defer_callback([&] { order.push_back(1); });
    last_target.queue->defer_callback([&] { order.push_back(2); });
    EXPECT_TRUE(first_target.is_woken);
  }
  first_target.handle_wake_ups();
  EXPECT_THAT(order, ElementsAre(2, 1));
}

TEST(CallbackQueueTest, BusyThreadWakesTheDeferredQueue) {
  const ManualQueue source;
  bool is_woken = false;
  bool has_run = false;
  const auto target = std::make_shared<CallbackQueue>([&] { is_woken = true; }, 0s);
  target->set_enabled(true);
  {
    const std::scoped_lock lock(*source.queue);
    target->defer_callback([&] { has_run = true; });
  }
  EXPECT_TRUE(is_woken);
  EXPECT_FALSE(has_run);
}

TEST(CallbackQueueTest, WakeUpHoldsNoMutexAndOutlivesTheLastOwner) {
  bool has_run = false;
  std::shared_ptr<CallbackQueue> queue;
  // Like a loop thread that preempts its waker, runs the callback and destroys the loop.
  queue = std::make_shared<CallbackQueue>([&] {
    const std::weak_ptr weak_queue = queue;
    queue->lock();
    queue->unlock();
    queue.reset();
    EXPECT_FALSE(weak_queue.expired());
  });
  queue->set_enabled(true);
  queue->post_callback([&] { has_run = true; });
  EXPECT_TRUE(has_run);
}

TEST(CallbackQueueTest, DisabledQueueKeepsDeferredCallback) {
  const ManualQueue source;
  const ManualQueue target;
  target.queue->set_enabled(false);
  bool has_run = false;
  {
    const std::scoped_lock lock(*source.queue);
    target.queue->defer_callback([&] { has_run = true; });
  }
  EXPECT_FALSE(has_run);
  target.queue->set_enabled(true);
  target.handle_wake_ups();
  EXPECT_TRUE(has_run);
}

TEST(CallbackQueueTest, LockWaitsForADeferredCallbackOnAnotherThread) {
  const ManualQueue source;
  const ManualQueue target;
  std::latch started(1);
  BlockedThreadWaiter test_thread;
  bool has_finished = false;
  const std::jthread source_thread([&] {
    const std::scoped_lock lock(*source.queue);
    target.queue->defer_callback([&] {
      started.count_down();
      test_thread.wait_until_blocked();
      has_finished = true;
    });
  });
  started.wait();
  test_thread.register_this_thread();
  const std::scoped_lock lock(*target.queue);
  EXPECT_TRUE(has_finished);
}

TEST(CallbackQueueTest, DeferringThreadDoesNotWaitForALockedQueue) {
  const ManualQueue source;
  const ManualQueue target;
  std::thread::id callback_thread_id;
  {
    const std::scoped_lock target_lock(*target.queue);
    const std::jthread source_thread([&] {
      const std::scoped_lock lock(*source.queue);
      target.queue->defer_callback([&] { callback_thread_id = std::this_thread::get_id(); });
    });
  }
  EXPECT_EQ(callback_thread_id, std::this_thread::get_id());
}

TEST(CallbackQueueTest, RepostingCallbackDoesNotStarveTimers) {
  AsioEventLoop loop;
  Callback repost = [&] { loop.post_callback([&] { repost(); }); };
  repost();
  bool has_expired = false;
  const Timer timer = loop.start_timer(1ms, [&] {
    has_expired = true;
    loop.request_stop();
  });
  loop.run_until_stopped();
  EXPECT_TRUE(has_expired);
}

TEST(CallbackQueueTest, ConcurrentDeferralsLoseNoCallbackAndNeverOverlap) {
  constexpr std::size_t kLoopCount = 3;
  constexpr int kChainCount = 4;
  constexpr int kVisitCount = 5000;
  std::array<int, kLoopCount> visit_counts{};
  std::latch finished(kChainCount);
  Function<void(std::size_t) const> visit_loop;
  std::array<AsioEventLoop, kLoopCount> loops;
  visit_loop = [&](std::size_t step) {
    if (step == kLoopCount * kVisitCount) return finished.count_down();
    loops.at(step % kLoopCount).defer_callback([&, step] {
      ++visit_counts.at(step % kLoopCount);
      visit_loop(step + 1);
    });
  };
  for (AsioEventLoop& loop : loops) loop.start_thread("test");
  for (int count = 0; count < kChainCount; ++count) visit_loop(0);
  finished.wait();
  EXPECT_THAT(visit_counts, testing::Each(kChainCount * kVisitCount));
}

TEST(CallbackQueueTest, EnabledQueueIsAccessibleOnlyToTheThreadThatLocksIt) {
  const auto queue = std::make_shared<CallbackQueue>([] {});
  EXPECT_TRUE(queue->is_accessible());
  queue->set_enabled(true);
  EXPECT_FALSE(queue->is_accessible());
  const std::scoped_lock lock(*queue);
  EXPECT_TRUE(queue->is_accessible());
  std::jthread([&] { EXPECT_FALSE(queue->is_accessible()); }).join();
}

}  // namespace
}  // namespace bootcache
