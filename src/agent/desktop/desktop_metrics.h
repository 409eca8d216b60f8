#pragma once

#include <vector>

#include "agent/desktop/desktop_device.h"
#include "common/metrics.h"

namespace bootcache {

// The metrics that all desktops of a host share. Thread-safe.
class DesktopMetrics {
 public:
  explicit DesktopMetrics(Metrics& metrics);

  // Adds the increase from `previous` to `current`.
  void add_statistics(const IoStatistics& previous, const IoStatistics& current);

  Gauge& desktop_count;
  Gauge& connected_count;
  Counter& boot_count;
  Counter& read_count;
  Counter& refused_open_count;
  Histogram& boot_duration;

 private:
  struct DerivedCounter {
    Counter& counter;
    Function<double(const IoStatistics&) const> get_value;
  };

  std::vector<DerivedCounter> derived_counters_;
};

}  // namespace bootcache
