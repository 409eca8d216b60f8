#pragma once

#include <optional>

#include "agent/desktop/boot_history.h"
#include "agent/desktop/desktop_device.h"
#include "agent/desktop/desktop_metrics.h"
#include "agent/prefetch/boot_state.h"

namespace bootcache {

// JSON readers that use doubles keep only this many bits of an integer.
inline constexpr int kBootIdBitCount = 53;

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

  // Each marks a record as failed: that of publish_waiting_boot, or that of start_boot.
  void fail_waiting_boot();
  void fail_boot();

  // `disconnected_state` is what a disconnection during the boot means for its record.
  void set_connected(bool is_connected,
                     BootRecordState disconnected_state = BootRecordState::kFinished);

  // Brings the metrics up to date, and posts the current boot record to the history.
  void publish_statistics();

 private:
  void schedule_sample();
  void take_sample();
  void update_boot_state(bool has_paused);
  void sample_cpu_wait();
  void finish_record();
  void set_record_state(BootRecordState state);
  void publish_boot(bool should_save = true);
  void post_record(BootRecord boot, bool should_save = true);

  Dependencies dependencies_;
  IoStatistics statistics_;
  IoStatistics sampled_statistics_;
  std::optional<BootRecord> boot_;
  std::optional<BootRecord> waiting_boot_;
  bool has_unsaved_io_ = false;
  // The first sample at which a read was in progress, if none has completed since.
  std::optional<TimePoint> stall_start_time_;
  Duration uncounted_pause_time_{};   // It delays the boot only if a read follows.
  Duration initial_cpu_wait_time_{};  // Of the boot's client.
  Duration cpu_sample_age_{};         // The boot's duration at the last sample_cpu_wait.
  BootState boot_state_;
  TimePoint last_save_time_;
  Timer sample_timer_;  // Null while no client is connected.
};

}  // namespace bootcache
