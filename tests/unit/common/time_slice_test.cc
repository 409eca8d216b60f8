#include "common/os/time_slice.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

namespace bootcache {
namespace {

TEST(TimeSliceTest, KeepsTheNiceValueAndIsNotInherited) {
  const std::jthread thread([] {
    ASSERT_EQ(::setpriority(PRIO_PROCESS, 0, 19), 0);
    request_short_time_slice();
    EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), 19);
    EXPECT_NE(::sched_getscheduler(0), SCHED_OTHER) << "SCHED_RESET_ON_FORK is not set";
  });
}

TEST(TimeSliceTest, KeepsAnotherSchedulingPolicy) {
  const std::jthread thread([] {
    const sched_param parameters{};
    ASSERT_EQ(::sched_setscheduler(0, SCHED_IDLE, &parameters), 0);
    request_short_time_slice();
    EXPECT_EQ(::sched_getscheduler(0), SCHED_IDLE);
  });
}

}  // namespace
}  // namespace bootcache
