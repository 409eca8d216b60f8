#include "frontend/thread_scheduler.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <future>
#include <thread>

#include "common/async/asio_event_loop.h"
#include "common/async/thread_pool.h"
#include "common/os/thread_affinity.h"
#include "common/os/time_slice.h"

namespace bootcache {
namespace {

TEST(ThreadSchedulerTest, ReadsAThreadWhoseNameResemblesFields) {
  const std::jthread thread([] {
    ::pthread_setname_np(::pthread_self(), "a) S 1 (b");
    const int core = ::sched_getcpu();
    ASSERT_TRUE(pin_thread(::gettid(), core));
    const auto scheduler = make_thread_scheduler(::gettid(), ::getpid());
    EXPECT_EQ(std::ranges::count(scheduler->list_client_threads(), ::gettid()), 1);
    const auto state = scheduler->read_client_state(::gettid()).value_or(ClientThreadState{});
    EXPECT_TRUE(state.is_runnable);
    EXPECT_FALSE(state.is_real_time);
    EXPECT_EQ(state.core, core);
    EXPECT_GT(scheduler->read_client_run_count(::gettid()), 0);
  });
}

TEST(ThreadSchedulerTest, ClientInAnotherPidNamespaceHasNoThreads) {
  const auto scheduler = make_thread_scheduler(::gettid(), /*client_pid=*/0);
  EXPECT_TRUE(scheduler->list_client_threads().empty());
  EXPECT_FALSE(scheduler->read_client_state(::gettid()));
  EXPECT_FALSE(scheduler->read_client_run_count(::gettid()));
}

TEST(ThreadSchedulerTest, PinsOnlyIfItCanRestoreThePolicy) {
  const std::jthread thread([] {
    request_short_time_slice();
    const int policy = ::sched_getscheduler(0);
    const auto scheduler = make_thread_scheduler(::gettid(), ::getpid());
    ASSERT_EQ(scheduler->pin_server(::sched_getcpu()), can_leave_idle_policy());
    if (!can_leave_idle_policy()) return;
    scheduler->set_idle_policy(true);
    EXPECT_EQ(::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK, SCHED_IDLE);
    scheduler->set_idle_policy(false);
    EXPECT_EQ(::sched_getscheduler(0), policy);
  });
}

TEST(ThreadSchedulerTest, PinningStaysWithinTheProcessCoresAndIsNotInherited) {
  const std::size_t core_count = get_core_count();
  const std::jthread thread([core_count] {
    EXPECT_FALSE(pin_thread(::gettid(), CPU_SETSIZE - 1));
    ASSERT_TRUE(pin_thread(::gettid(), ::sched_getcpu()));
    EXPECT_EQ(get_core_count(), 1);

    std::promise<std::size_t> pool_core_count;
    ThreadPool pool("test", 1);
    pool.submit_work([&] { pool_core_count.set_value(get_core_count()); });
    EXPECT_EQ(pool_core_count.get_future().get(), core_count);

    unpin_thread(::gettid());
    EXPECT_EQ(get_core_count(), core_count);
  });
}

}  // namespace
}  // namespace bootcache
