#include "common/core_pinning.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <thread>

#include "common/thread_start.h"

namespace bootcache {
namespace {

std::size_t count_thread_cores() {
  cpu_set_t cores{};
  EXPECT_EQ(::sched_getaffinity(0, sizeof(cores), &cores), 0);
  return CPU_COUNT(&cores);
}

// Runs `check` on a new thread that has been busy until `now`.
void run_on_busy_thread(void (*check)(TimePoint now)) {
  std::jthread([check] {
    TimePoint now;
    for (int count = 0; count < 1000 && count_thread_cores() > 1; ++count)
      update_core_pinning(now += 1ms);
    ASSERT_EQ(count_thread_cores(), 1);
    check(now);
  }).join();
}

TEST(CorePinningTest, IdleThreadIsReleased) {
  run_on_busy_thread([](TimePoint now) {
    update_core_pinning(now + 1s);
    update_core_pinning(now + 2s);
    EXPECT_EQ(count_thread_cores(), get_core_count());
  });
}

TEST(CorePinningTest, NewThreadOfPinnedThreadMayUseEveryCore) {
  run_on_busy_thread([](TimePoint /*now*/) {
    try_start_thread([] { EXPECT_EQ(count_thread_cores(), get_core_count()); }).join();
  });
}

TEST(CorePinningTest, ThreadMovesOnlyToCoresOfItsProcess) {
  run_on_busy_thread([](TimePoint now) {
    cpu_set_t cores{};
    ASSERT_EQ(::sched_getaffinity(::getpid(), sizeof(cores), &cores), 0);
    for (int core = 0; core < CPU_SETSIZE; ++core) {
      const int expected_core = CPU_ISSET(core, &cores) ? core : ::sched_getcpu();
      change_pinned_core(core);
      update_core_pinning(now);
      ASSERT_EQ(::sched_getcpu(), expected_core);
    }
  });
}

TEST(CorePinningTest, ThreadThatWaitsForItsCoreIsReleased) {
  run_on_busy_thread([](TimePoint now) {
    // It inherits the core.
    const std::jthread competitor([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
      }
    });
    const TimePoint deadline = std::chrono::steady_clock::now() + 30s;
    while (count_thread_cores() < get_core_count() && std::chrono::steady_clock::now() < deadline)
      update_core_pinning(now += 1ms);
    EXPECT_EQ(count_thread_cores(), get_core_count());
  });
}

}  // namespace
}  // namespace bootcache
