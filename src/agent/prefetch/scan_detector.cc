#include "agent/prefetch/scan_detector.h"

#include <cmath>

namespace bootcache {
namespace {

constexpr Duration kRecentTimeConstant = 10min;
constexpr Duration kUnexpectedTimeConstant = 2min;

}  // namespace

void ScanDetector::observe_read(const Read& read) {
  if (read.time != last_read_time_) {
    const double interval_s = to_seconds(read.time - std::exchange(last_read_time_, read.time));
    recent_byte_count_ *= std::exp(-interval_s / to_seconds(kRecentTimeConstant));
    unexpected_byte_count_ *= std::exp(-interval_s / to_seconds(kUnexpectedTimeConstant));
  }
  recent_byte_count_ += read.length;
  if (!read.is_expected) unexpected_byte_count_ += read.length;
  is_scanning_ = read.stream_length >= kMinStreamLength || recent_byte_count_ >= max_boot_bytes_ ||
                 unexpected_byte_count_ >= kMinUnexpectedBytes;
}

}  // namespace bootcache
