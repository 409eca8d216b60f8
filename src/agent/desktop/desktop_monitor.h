#pragma once

#include <optional>

#include "agent/desktop/boot_history.h"
#include "agent/desktop/desktop_device.h"
#include "agent/desktop/desktop_metrics.h"
#include "agent/prefetch/boot_state.h"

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

  BootState& get_boot_state() { return boot_state_; }

  // Keeps `boot`, which has no version yet, in the history while it waits. Runs until cancelled.
  Task<> publish_waiting_boot(BootRecord boot);

  // Clears the statistics, and completes `boot` from them until BootState's boot phase ends or
  // finish_boot is called. Precondition: no client is connected.
  void start_boot(BootRecord boot);
  void finish_boot();

  void set_connected(bool is_connected);

  // Brings the metrics up to date, and posts the current boot record to the history.
  void publish_statistics();

 private:
  void schedule_sample();
  void take_sample();
  void update_boot_state(bool has_paused);
  void finish_record();
  void publish_boot();
  void post_record(BootRecord boot);

  Dependencies dependencies_;
  IoStatistics statistics_;
  IoStatistics sampled_statistics_;
  std::optional<BootRecord> boot_;
  bool has_unpublished_io_ = false;
  Duration uncounted_pause_time_{};  // It delays the boot only if a read follows.
  BootState boot_state_;
  TimePoint last_publish_time_;
  Timer sample_timer_;  // Null while no client is connected.
};

}  // namespace bootcache
