#pragma once

#include "common/async/task.h"
#include "common/metrics.h"
#include "common/token_bucket.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// Limits the rate at which an agent fetches and writes boot sets. The limit keeps the load of all
// agents on each node low, and is a small fraction of that while this host's desktops are active.
class PreloadPacer {
 public:
  // Totals of this host's desktops.
  struct GuestCounters {
    const Counter& boot_count;
    const Counter& read_count;
  };

  PreloadPacer(EventLoop& loop, const CatalogReader& catalog, GuestCounters counters)
      : loop_(loop), catalog_(catalog), counters_(counters), sample_time_(loop.get_time()) {}

  // Returns whether a desktop has booted, or desktops have read steadily, in the last seconds.
  bool is_host_busy();

  // Completes when one more block may be transferred. The task may be cancelled.
  Task<> acquire_permit();

 private:
  double get_blocks_per_second();

  EventLoop& loop_;
  const CatalogReader& catalog_;
  GuestCounters counters_;
  double boot_count_ = 0;
  double read_count_ = 0;  // At sample_time_.
  TimePoint sample_time_;
  TimePoint busy_end_time_ = TimePoint::min();
  std::optional<std::uint64_t> catalog_sequence_number_;
  double idle_blocks_per_second_ = 0;
  std::size_t batch_permit_count_ = 0;  // The remaining permits for batch_time_.
  TimePoint batch_time_;
  // Tokens are seconds. Permits that a timer has delayed by up to 10 ms are granted together.
  TokenBucket bucket_{{.max_token_count = 0.01, .max_debt = TokenBucket::kUnlimitedDebt}};
};

}  // namespace bootcache
