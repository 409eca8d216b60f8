#include "agent/base_image/bulk_miss_limiter.h"

namespace bootcache {

void BulkMissLimiter::Releaser::operator()(BulkMissLimiter* limiter) const {
  --limiter->running_count_;
  limiter->grant_permits();
}

Task<BulkMissLimiter::Permit> BulkMissLimiter::acquire_permit() {
  Waiter waiter{{}, WaitQueue(loop_), nullptr};
  waiters_.push_back(waiter);
  grant_permits();
  if (!waiter.permit) co_await waiter.permit_granted.wait_for_notification(kMaxWaitDuration);
  co_return waiter.permit ? std::move(waiter.permit) : make_permit();
}

BulkMissLimiter::Permit BulkMissLimiter::make_permit() {
  ++running_count_;
  return Permit(this);
}

void BulkMissLimiter::grant_permits() {
  while (!waiters_.empty() &&
         (running_count_ < kMaxRunningCount || loop_.get_time() >= limit_end_time_)) {
    Waiter& waiter = waiters_.front();
    waiters_.pop_front();
    waiter.permit = make_permit();
    waiter.permit_granted.notify_all();
  }
}

}  // namespace bootcache
