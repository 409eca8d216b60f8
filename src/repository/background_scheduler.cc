#include "repository/background_scheduler.h"

#include <future>

namespace bootcache {
namespace {

// Of the rated capacity, for reads and writes together, while the daemons read.
constexpr double kPacedShare = 0.25;
// While they do not, latency alone limits the rate, up to this multiple of the rating. The source
// or the repository may be on a device that is faster than the array.
constexpr std::size_t kIdleCapacityFactor = 16;
constexpr std::size_t kDirectionCount = 2;

Task<> hold_permit(BackgroundScheduler& scheduler, IoDirection direction, std::uint64_t length,
                   std::promise<void> grant, Future<bool> has_succeeded) {
  const auto permit = co_await scheduler.acquire_permit(direction, length);
  const TimePoint issue_time = scheduler.get_loop().get_time();
  grant.set_value();
  if (co_await has_succeeded) permit->record_completion(issue_time);
}

}  // namespace

BackgroundScheduler::BackgroundScheduler(Runtime runtime, ArrayLayout& catalog,
                                         std::uint64_t request_size)
    : loop_(runtime.loop),
      catalog_(catalog),
      request_size_(request_size),
      pacing_ended_(loop_),
      read_scheduler_(runtime, *this),
      write_scheduler_(runtime, *this) {}

void BackgroundScheduler::set_activity(ClusterActivity activity) {
  activity_ = activity;
  if (activity == ClusterActivity::kReading) return;
  bucket_ = TokenBucket(bucket_.get_limits());
  pacing_ended_.notify_all();
}

ArrayCapacity BackgroundScheduler::get_array_capacity() const {
  const ArrayCapacity capacity = catalog_.get_array_capacity();
  const double requests_per_second = capacity.reads_per_second * kBlockSize / request_size_;
  if (activity_ != ClusterActivity::kIdle)
    return {requests_per_second, capacity.reader_count + kDirectionCount};
  // The fair shares of the two directions then add up to the rating.
  return {requests_per_second * kIdleCapacityFactor, kIdleCapacityFactor * kDirectionCount};
}

Task<std::unique_ptr<ArrayScheduler::Permit>> BackgroundScheduler::acquire_permit(
    IoDirection direction, std::uint64_t length) {
  if (activity_ == ClusterActivity::kReading) {
    const double paced_rate = kPacedShare * catalog_.get_array_capacity().reads_per_second;
    const double seconds = divide_rounding_up(length, kBlockSize) / paced_rate;
    const Duration delay = bucket_.reserve_tokens(seconds, loop_.get_time());
    if (delay > 0s) co_await pacing_ended_.wait_for_notification(delay);
  }
  Demand demand({.read_class = ReadClass::kPreload});
  ArrayScheduler& scheduler = direction == IoDirection::kRead ? read_scheduler_ : write_scheduler_;
  ArrayScheduler::PermitResult permit =
      co_await scheduler.acquire_permit(demand, VersionFile::kData);
  BOOTCACHE_ASSERT(permit.has_value());  // Only speculation is declined.
  co_return permit.take_value();
}

Status ScheduledGate::run_io(IoDirection direction, std::uint64_t length,
                             const std::function<Status()>& perform_io) {
  EventLoop& loop = scheduler_.get_loop();
  std::promise<void> grant;
  const std::future<void> granted = grant.get_future();
  Future<bool> has_succeeded(loop);
  loop.post_callback([this, direction, length, grant = std::move(grant), has_succeeded]() mutable {
    tasks_.spawn_task(hold_permit(scheduler_, direction, length, std::move(grant), has_succeeded));
  });
  granted.wait();
  Status status = perform_io();
  loop.post_callback([has_succeeded = std::move(has_succeeded), value = status.has_value()] {
    has_succeeded.set_value_and_resume(value);
  });
  return status;
}

}  // namespace bootcache
