#include "overlay/writeback_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace bootcache {
namespace {

// A shorter range is left to its sync, which then needs no further system call.
constexpr std::uint64_t kMinScheduledLength = 2 * WritebackScheduler::kStepLength;
// The earliest deadline goes first. A short range thus overtakes long ones, but only for a while.
constexpr double kDeadlineBytesPerSecond = 8.0 * kMiB;
constexpr Duration kMaxDeadlineDelay = 2s;
// These bound the time for which a write or a flush waits when the disk is saturated.
constexpr std::uint64_t kSharedUnflushedBytes = 128 * kMiB;
constexpr std::uint64_t kMinUnflushedLimit = 4 * kMiB;

}  // namespace

Status WritebackScheduler::write_back_file(File& file, std::uint64_t start,
                                           const std::atomic<std::uint64_t>& end) {
  if (end <= start + kMinScheduledLength) return {};
  const TimePoint deadline =
      std::chrono::steady_clock::now() +
      std::min(from_seconds((end - start) / kDeadlineBytesPerSecond), kMaxDeadlineDelay);
  ++file_count_;
  const absl::Cleanup remove_file = [this] { --file_count_; };
  Status status;
  bool has_permit = false;
  for (std::uint64_t position = start / kStepLength * kStepLength;
       status && position + kStepLength <= end; position += kStepLength) {
    has_permit = acquire_permit(deadline, has_permit);
    if (!has_permit) return {};
    status = file.write_back_range(position, kStepLength);
  }
  const MutexLock lock(mutex_);
  if (has_permit) release_permit();
  return status;
}

std::uint64_t WritebackScheduler::get_unflushed_limit() const {
  return std::max(kSharedUnflushedBytes / std::max<std::size_t>(file_count_, 1),
                  kMinUnflushedLimit);
}

bool WritebackScheduler::acquire_permit(TimePoint deadline, bool has_previous_permit) {
  Waiter waiter;
  MutexLock lock(mutex_);
  const auto entry = waiters_.emplace(deadline, &waiter);
  has_previous_permit ? release_permit() : grant_permits();
  for (std::uint64_t step_count = completed_step_count_;
       !waiter.permit_granted.wait_for(lock, stall_timeout_, [&] { return waiter.has_permit; });) {
    if (std::exchange(step_count, completed_step_count_) != completed_step_count_) continue;
    waiters_.erase(entry);
    return false;
  }
  return true;
}

void WritebackScheduler::release_permit() {
  --running_step_count_;
  ++completed_step_count_;
  grant_permits();
}

void WritebackScheduler::grant_permits() {
  for (; running_step_count_ < kMaxRunningStepCount && !waiters_.empty(); ++running_step_count_) {
    Waiter& waiter = *waiters_.extract(waiters_.begin()).mapped();
    waiter.has_permit = true;
    waiter.permit_granted.notify_one();
  }
}

}  // namespace bootcache
