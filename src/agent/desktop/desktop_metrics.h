#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "agent/desktop/desktop_device.h"
#include "common/metrics.h"

namespace bootcache {

// The metrics that all desktops of a host share. Thread-safe.
class DesktopMetrics {
 public:
  struct BootGroup {
    Counter& boot_count;
    Histogram& boot_duration;
  };

  explicit DesktopMetrics(Metrics& metrics);

  // Beyond a fixed number of groups, returns the group whose label and image are empty.
  BootGroup ensure_boot_group(const std::string& label, const std::string& image);

  // Adds the increase from `previous` to `current`.
  void add_statistics(const IoStatistics& previous, const IoStatistics& current);

  Gauge& desktop_count;
  Gauge& connected_count;
  Counter& boot_count;
  Counter& outage_boot_count;
  Counter& read_count;
  Counter& refused_open_count;
  Histogram& boot_duration;

 private:
  struct DerivedCounter {
    Counter& counter;
    Function<double(const IoStatistics&) const> get_value;
  };

  std::vector<DerivedCounter> derived_counters_;
  Metrics& metrics_;
  std::mutex boot_group_mutex_;
  std::map<MetricLabels, BootGroup> boot_groups_;
};

}  // namespace bootcache
