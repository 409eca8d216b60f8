#include "agent/prefetch/scan_detector.h"

#include <cmath>

#include "image/boot_profile.h"

namespace bootcache {
namespace {

constexpr double kMinScanByteCount = BootProfile::kMaxBlockCount * kBlockSize;
constexpr Duration kRecentTimeConstant = 10min;
constexpr Duration kUnpredictedTimeConstant = 2min;

constexpr double kMinBootByteCount = 32 * kMiB;
constexpr Duration kMinIdleDuration = 20s;
constexpr std::uint64_t kMaxIdleByteCount = 4 * kMiB;

}  // namespace

void ScanDetector::observe_read(const Read& read) {
  detect_idle_period(read);
  if (read.time != last_read_time_) {
    const double interval_s = to_seconds(read.time - std::exchange(last_read_time_, read.time));
    recent_byte_count_ *= std::exp(-interval_s / to_seconds(kRecentTimeConstant));
    unpredicted_byte_count_ *= std::exp(-interval_s / to_seconds(kUnpredictedTimeConstant));
  }
  recent_byte_count_ += read.length;
  if (has_booted_ && !read.is_predicted) unpredicted_byte_count_ += read.length;
  is_scanning_ = read.stream_length >= kMinStreamLength ||
                 recent_byte_count_ >= kMinScanByteCount ||
                 unpredicted_byte_count_ >= kMinUnpredictedBytes;
}

void ScanDetector::detect_idle_period(const Read& read) {
  if (recent_byte_count_ >= kMinBootByteCount && read.time - period_start_time_ >= kMinIdleDuration)
    has_booted_ = true;
  period_byte_count_ += read.length;
  if (period_byte_count_ <= kMaxIdleByteCount) return;
  period_start_time_ = read.time;
  period_byte_count_ = 0;
}

}  // namespace bootcache
