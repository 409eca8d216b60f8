#include "agent/prefetch/boot_state.h"

#include <gtest/gtest.h>

namespace bootcache {
namespace {

class BootStateTest : public testing::Test {
 protected:
  BootStateTest() { boot.start_boot(time); }

  // Reads `byte_count` evenly over `duration`, with a sample each second.
  void read_bytes(std::uint64_t byte_count, Duration duration, bool is_waiting = false) {
    for (std::int64_t second = 0; second < duration / 1s; ++second) {
      time += 1s;
      total_byte_count += byte_count / (duration / 1s);
      boot.add_sample(time, total_byte_count, is_waiting);
    }
  }

  TimePoint time = TimePoint() + 24h;
  std::uint64_t total_byte_count = 0;
  BootState boot;
};

TEST_F(BootStateTest, SlowBootOutlastsABootMenuAndPauses) {
  read_bytes(2 * kMiB, 2min);
  read_bytes(0, 35s);
  EXPECT_TRUE(boot.is_at_start());
  for (int step = 0; step < 7; ++step) {
    read_bytes(57 * kMiB, 5s);
    read_bytes(0, 20s);
  }
  EXPECT_FALSE(boot.is_at_start());
  EXPECT_EQ(boot.get_phase(), BootPhase::kBoot);
}

TEST_F(BootStateTest, IdleDesktopPassesThroughTheSessionAndNotifiesOncePerPhase) {
  int change_count = 0;
  boot.set_observer([&] { ++change_count; });
  read_bytes(500 * kMiB, 15s);
  read_bytes(2 * kMiB, 31s);
  EXPECT_EQ(boot.get_phase(), BootPhase::kSession);
  read_bytes(kGiB, 10min);
  EXPECT_EQ(boot.get_phase(), BootPhase::kSettled);
  EXPECT_EQ(change_count, 2);
}

TEST_F(BootStateTest, BootThatWaitsForTheArrayIsNotIdleButHasALimit) {
  read_bytes(50 * kMiB, 5s);
  read_bytes(0, 10min, /*is_waiting=*/true);
  EXPECT_EQ(boot.get_phase(), BootPhase::kBoot);
  read_bytes(0, 5min, /*is_waiting=*/true);
  EXPECT_EQ(boot.get_phase(), BootPhase::kSession);
}

TEST_F(BootStateTest, DesktopOfAnEarlierAgentIsOlderThanAnyBoot) {
  read_bytes(kGiB, 15min);
  const BootState reconnected;
  EXPECT_GT(reconnected.get_age(time), boot.get_age(time));
  EXPECT_FALSE(reconnected.is_at_start());
}

}  // namespace
}  // namespace bootcache
