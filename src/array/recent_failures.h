#pragma once

#include <map>
#include <optional>

#include "image/block_source.h"

namespace bootcache {

// The time of each block's latest failure. An entry expires after `lifetime`.
class RecentFailures {
 public:
  explicit RecentFailures(Duration lifetime) : lifetime_(lifetime) {}

  void record_failure(const BlockAddress& address, TimePoint now) {
    if (now - sweep_time_ >= lifetime_) {
      std::erase_if(times_, [&](const auto& entry) { return now - entry.second >= lifetime_; });
      sweep_time_ = now;
    }
    times_[address] = now;
  }

  void erase_failure(const BlockAddress& address) { times_.erase(address); }

  [[nodiscard]] std::optional<TimePoint> find_failure_time(const BlockAddress& address,
                                                           TimePoint now) const {
    const auto entry = times_.find(address);
    if (entry == times_.end() || now - entry->second >= lifetime_) return std::nullopt;
    return entry->second;
  }

 private:
  Duration lifetime_;
  TimePoint sweep_time_;
  std::map<BlockAddress, TimePoint> times_;
};

}  // namespace bootcache
