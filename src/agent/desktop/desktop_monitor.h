#pragma once

#include <optional>

#include "agent/desktop/boot_history.h"
#include "agent/desktop/desktop_device.h"
#include "agent/desktop/desktop_metrics.h"

namespace bootcache {

// Copies one desktop's statistics to the metrics and to its boot record. It samples them once a
// second while a client is connected, so a cache hit needs no clock and no shared counter.
class DesktopMonitor {
 public:
  struct Dependencies {
    EventLoop& desktop_loop;
    EventLoop& main_loop;
    DesktopMetrics& metrics;
    BootHistory& history;  // Belongs to `main_loop`.
  };

  explicit DesktopMonitor(const Dependencies& dependencies) : dependencies_(dependencies) {}

  IoStatistics& get_statistics() { return statistics_; }

  // Clears the statistics, and completes `boot` from them until the guest has read nothing for 15
  // seconds, 15 minutes have passed, or finish_boot is called. Precondition: no client is
  // connected.
  void start_boot(BootRecord boot);
  void finish_boot();
  // Returns whether a boot has started and has not read yet.
  [[nodiscard]] bool is_new_boot() const { return boot_ && statistics_.read_count == 0; }

  void set_connected(bool is_connected);

  // Brings the metrics up to date, and posts the current boot record to the history.
  void publish_statistics();

 private:
  void schedule_sample();
  void take_sample();
  [[nodiscard]] bool has_boot_ended() const;
  void publish_boot();

  Dependencies dependencies_;
  IoStatistics statistics_;
  IoStatistics sampled_statistics_;
  std::optional<BootRecord> boot_;
  bool has_unpublished_io_ = false;
  TimePoint boot_start_time_;
  TimePoint last_publish_time_;
  Timer sample_timer_;  // Null while no client is connected.
};

}  // namespace bootcache
