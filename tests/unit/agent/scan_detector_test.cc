#include "agent/prefetch/scan_detector.h"

#include <gtest/gtest.h>

namespace bootcache {
namespace {

class ScanDetectorTest : public testing::Test {
 protected:
  // Reads files of 64 KiB, evenly spaced over `duration`.
  void read_files(std::uint64_t byte_count, Duration duration, bool is_expected = false) {
    constexpr std::uint64_t kFileSize = 64 * kKiB;
    const std::int64_t file_count = byte_count / kFileSize;
    for (std::int64_t index = 0; index < file_count; ++index) {
      time += duration / file_count;
      detector.observe_read({time, kFileSize, kFileSize, is_expected});
    }
  }

  TimePoint time = TimePoint() + 1h;
  ScanDetector detector;
};

TEST_F(ScanDetectorTest, LargeSlowBootIsNotAScan) {
  read_files(1500 * kMiB, 5min, /*is_expected=*/true);
  EXPECT_FALSE(detector.is_scanning());
}

TEST_F(ScanDetectorTest, VolumeIsAScanOnlyAboveTheSizeOfTheVersionsBoots) {
  detector.set_max_boot_bytes(8 * kGiB);
  read_files(7 * kGiB, 1min, /*is_expected=*/true);
  EXPECT_FALSE(detector.is_scanning());
  read_files(2 * kGiB, 10s, /*is_expected=*/true);
  EXPECT_TRUE(detector.is_scanning());
}

TEST_F(ScanDetectorTest, SmallFilesAfterTheBootAreAScanUntilTheReadsSubside) {
  read_files(500 * kMiB, 15s, /*is_expected=*/true);
  read_files(3 * kMiB, 1min);
  read_files(200 * kMiB, 10s);
  EXPECT_FALSE(detector.is_scanning());
  read_files(100 * kMiB, 5s);
  EXPECT_TRUE(detector.is_scanning());
  read_files(kMiB, 1min);
  EXPECT_FALSE(detector.is_scanning());
}

TEST_F(ScanDetectorTest, LoginThatTheProfilePredictsIsNotAScan) {
  read_files(300 * kMiB, 10s, /*is_expected=*/true);
  time += 2min;
  read_files(600 * kMiB, 10s, /*is_expected=*/true);
  EXPECT_FALSE(detector.is_scanning());
}

TEST_F(ScanDetectorTest, LongStreamOrLargeVolumeIsAScanWithoutAnIdlePeriod) {
  detector.observe_read({time, kMiB, ScanDetector::kMinStreamLength});
  EXPECT_TRUE(detector.is_scanning());
  read_files(kGiB, 20s, /*is_expected=*/true);
  EXPECT_FALSE(detector.is_scanning());
  read_files(1500 * kMiB, 30s, /*is_expected=*/true);
  EXPECT_TRUE(detector.is_scanning());
}

}  // namespace
}  // namespace bootcache
