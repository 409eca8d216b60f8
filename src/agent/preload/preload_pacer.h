#pragma once

#include "cluster/membership/ownership.h"
#include "common/metrics.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// Chooses the rate at which an agent fetches and writes boot sets. The limit keeps the load of all
// agents on each node low, and is a small fraction of that while this host's desktops are active.
class PreloadPacer {
 public:
  // Totals of this host's desktops.
  struct GuestCounters {
    const Counter& boot_count;
    const Counter& read_count;
  };

  PreloadPacer(EventLoop& loop, const CatalogReader& catalog, std::string host_name,
               GuestCounters counters)
      : loop_(loop),
        catalog_(catalog),
        host_name_(std::move(host_name)),
        counters_(counters),
        sample_time_(loop.get_time()) {}

  // Returns whether a desktop has booted, or desktops have read steadily, in the last seconds.
  bool is_host_busy();
  // Returns whether a desktop has booted in the last minute.
  bool is_storm_possible();
  double get_blocks_per_second();
  // Of this host's site. It stays valid until the next call of either function.
  const Ownership& get_ownership();

 private:
  EventLoop& loop_;
  const CatalogReader& catalog_;
  std::string host_name_;
  GuestCounters counters_;
  double boot_count_ = 0;
  TimePoint storm_end_time_ = TimePoint::min();
  double read_count_ = 0;  // At sample_time_.
  TimePoint sample_time_;
  TimePoint busy_end_time_ = TimePoint::min();
  std::optional<std::uint64_t> catalog_sequence_number_;
  Ownership ownership_;
  double idle_blocks_per_second_ = 0;
};

}  // namespace bootcache
