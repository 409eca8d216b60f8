#include "agent/prefetch/scan_detector.h"

#include <gtest/gtest.h>

namespace bootcache {
namespace {

class ScanDetectorTest : public testing::Test {
 protected:
  // Reads files of 64 KiB, evenly spaced over `duration`.
  void read_files(std::uint64_t byte_count, Duration duration, bool is_predicted = false) {
    constexpr std::uint64_t kFileSize = 64 * kKiB;
    const std::int64_t file_count = byte_count / kFileSize;
    for (std::int64_t index = 0; index < file_count; ++index) {
      time += duration / file_count;
      detector.observe_read({time, kFileSize, kFileSize, is_predicted});
    }
  }

  TimePoint time = TimePoint() + 1h;
  ScanDetector detector;
};

TEST_F(ScanDetectorTest, LargeSlowBootAfterABootMenuIsNotAScan) {
  read_files(2 * kMiB, 1min);
  read_files(1500 * kMiB, 5min);
  EXPECT_FALSE(detector.has_booted());
  EXPECT_FALSE(detector.is_scanning());
}

TEST_F(ScanDetectorTest, SmallFilesAfterAnIdlePeriodAreAScanUntilTheReadsSubside) {
  read_files(500 * kMiB, 15s);
  read_files(3 * kMiB, 1min);
  EXPECT_TRUE(detector.has_booted());
  read_files(200 * kMiB, 10s);
  EXPECT_FALSE(detector.is_scanning());
  read_files(100 * kMiB, 5s);
  EXPECT_TRUE(detector.is_scanning());
  read_files(kMiB, 1min);
  EXPECT_FALSE(detector.is_scanning());
}

TEST_F(ScanDetectorTest, LoginThatTheProfilePredictsIsNotAScan) {
  read_files(300 * kMiB, 10s);
  time += 2min;
  read_files(600 * kMiB, 10s, /*is_predicted=*/true);
  EXPECT_FALSE(detector.is_scanning());
}

TEST_F(ScanDetectorTest, LongStreamOrLargeVolumeIsAScanWithoutAnIdlePeriod) {
  detector.observe_read({time, kMiB, ScanDetector::kMinStreamLength});
  EXPECT_TRUE(detector.is_scanning());
  read_files(kGiB, 20s);
  EXPECT_FALSE(detector.is_scanning());
  read_files(1500 * kMiB, 30s);
  EXPECT_TRUE(detector.is_scanning());
}

}  // namespace
}  // namespace bootcache
