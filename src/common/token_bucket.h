#pragma once

#include <algorithm>
#include <limits>

#include "common/units.h"

namespace bootcache {

// A rate limiter. The token count may be fractional, and is negative while the bucket is in debt.
// It is full at its first use. Successive `now` arguments must not decrease.
class TokenBucket {
 public:
  static constexpr double kUnlimitedDebt = std::numeric_limits<double>::infinity();

  struct Limits {
    double tokens_per_second = 1;  // Positive.
    double max_token_count = 0;
    double max_debt = 0;  // take_tokens leaves at least the negative of this.
  };

  TokenBucket() = default;
  explicit TokenBucket(const Limits& limits) : limits_(limits) {}

  // The previous limits apply until `now`.
  void set_limits(const Limits& limits, TimePoint now) {
    if (update_time_ != TimePoint::min()) take_tokens(0, now);
    limits_ = limits;
  }
  [[nodiscard]] const Limits& get_limits() const { return limits_; }

  [[nodiscard]] double get_token_count(TimePoint now) const {
    if (update_time_ == TimePoint::min()) return limits_.max_token_count;
    return std::min(token_count_ + limits_.tokens_per_second * to_seconds(now - update_time_),
                    limits_.max_token_count);
  }

  // Returns when the bucket has `count` tokens, which may be in the past.
  // Precondition: `count` is at most max_token_count.
  [[nodiscard]] TimePoint get_ready_time(double count) const {
    if (token_count_ >= count || update_time_ == TimePoint::min()) return update_time_;
    return update_time_ + from_seconds((count - token_count_) / limits_.tokens_per_second);
  }

  void take_tokens(double count, TimePoint now) {
    token_count_ = std::max(get_token_count(now) - count, -limits_.max_debt);
    update_time_ = now;
  }

  // Takes `count` tokens, and returns how long the caller waits for the earlier debt to be repaid.
  Duration reserve_tokens(double count, TimePoint now) {
    const Duration delay = std::max(get_ready_time(0), now) - now;
    take_tokens(count, now);
    return delay;
  }

 private:
  Limits limits_;
  double token_count_ = 0;  // At update_time_.
  TimePoint update_time_ = TimePoint::min();
};

}  // namespace bootcache
