#include "overlay/space_policy.h"

#include <algorithm>

#include "common/units.h"

namespace bootcache {
namespace {

// Other programs share the file system, so it is sampled again after this much growth.
constexpr std::uint64_t kSampleIntervalBytes = 1 * kMiB;
constexpr std::uint64_t kFreeBytesPerScratchByte = 4;
constexpr std::uint64_t kFreeBytesPerSlackByte = 16;
constexpr std::uint64_t kMinSlackBytes = 1 * kMiB;

}  // namespace

void SpacePolicy::Releaser::operator()(SpacePolicy* policy) const {
  const std::scoped_lock lock(policy->mutex_);
  policy->reserved_bytes_ -= byte_count;
}

Result<SpacePolicy::Reservation> SpacePolicy::reserve_growth(std::uint64_t allocated_bytes,
                                                             std::uint64_t new_bytes) {
  const std::uint64_t required_bytes = new_bytes + (allocated_bytes + new_bytes) / kMaxSizeRatio;
  std::uint64_t missing_bytes = 0;
  do {
    const std::scoped_lock lock(mutex_);
    if (new_bytes > bytes_until_sample_ || required_bytes > free_bytes_) sample_free_space();
    if (required_bytes <= free_bytes_) return reserve_bytes(new_bytes);
    missing_bytes = required_bytes - free_bytes_;
  } while (shrink_cache_ && shrink_cache_(missing_bytes));
  return make_error(ErrorCode::kNoSpace,
                    "an overlay may be at most {} times as large as the free space of '{}'; free "
                    "some space, or trim the disk: allocated_bytes={} new_bytes={} free_bytes={}",
                    kMaxSizeRatio, directory_, allocated_bytes, new_bytes, free_bytes_.load());
}

SpacePolicy::ScratchSpace SpacePolicy::reserve_scratch_space(std::uint64_t max_bytes) {
  const std::scoped_lock lock(mutex_);
  sample_free_space();
  const std::uint64_t byte_count = std::min(max_bytes, free_bytes_ / kFreeBytesPerScratchByte);
  return {.byte_count = byte_count, .reservation = reserve_bytes(byte_count)};
}

bool SpacePolicy::has_free_space(std::uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  sample_free_space();
  return byte_count <= free_bytes_;
}

std::uint64_t SpacePolicy::get_slack_limit() const {
  return std::max(get_free_bytes() / kFreeBytesPerSlackByte, kMinSlackBytes);
}

void SpacePolicy::sample_free_space() {
  bytes_until_sample_ = kSampleIntervalBytes;
  const Result<DiskSpace> space = file_system_.get_disk_space(directory_);
  // A memory file system without a size limit reports a size of 0.
  if (!space || space->total_bytes == 0) {
    free_bytes_ = kUnlimitedBytes;
    return;
  }
  // The sample includes an unknown part of the reservations.
  const std::uint64_t max_bytes = space->available_bytes;
  const std::uint64_t min_bytes = max_bytes - std::min(max_bytes, reserved_bytes_);
  free_bytes_ = std::clamp(free_bytes_.load(), min_bytes, max_bytes);
}

SpacePolicy::Reservation SpacePolicy::reserve_bytes(std::uint64_t byte_count) {
  free_bytes_ -= byte_count;
  reserved_bytes_ += byte_count;
  bytes_until_sample_ -= std::min(bytes_until_sample_, byte_count);
  return {this, Releaser{byte_count}};
}

}  // namespace bootcache
