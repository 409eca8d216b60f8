#pragma once

#include <memory>
#include <span>
#include <string>

#include "bench/replay/trace_schedule.h"
#include "bench/results/results.h"
#include "bench/workload/workload.h"
#include "common/async/asio_event_loop.h"
#include "common/async/task.h"

namespace bootcache::bench {

struct DesktopJob {
  DesktopPlan plan;
  std::string disk_address;
  std::span<const ImageLayout> versions;
  std::shared_ptr<const Trace> trace;
  TraceSchedule schedule;
  Trace bulk_trace;  // It follows the boot, outside the boot time.
  Duration bulk_think_time{};
  std::function<Status()> reset_disk;  // If set, it runs last, after the disconnect.
};

// Discards a desktop's writes. It runs on the desktop's thread, which it may block.
using DiskResetFunction = std::function<Status(const DesktopPlan&)>;

// Pairs workload.desktops with `disk_addresses`, and does their computation ahead of the storm.
// `workload` must outlive the jobs. `reset_disk` may be empty, and only `dense` uses it.
std::vector<DesktopJob> make_desktop_jobs(const Workload& workload,
                                          std::span<const std::string> disk_addresses,
                                          const DiskResetFunction& reset_disk = {});

struct DesktopReplayOptions {
  // For a read-only disk: writes and flushes complete at once, without being sent.
  bool skips_writes = false;
  // Reads every written range after the boot, outside the boot time.
  bool reads_back_writes = true;
  // How long a desktop tries to reconnect, as QEMU's reconnect-delay.
  Duration reconnect_timeout = 60s;
  // No other desktop shares the event loop, so a short think time may block its thread.
  bool may_block_loop = false;
};

// Powers the desktop on at its scheduled time after `storm_start`, replays its trace, checks every
// byte and adds the measurements to `results`. Cancelling the task records an incomplete boot.
Task<> replay_desktop(AsioEventLoop& loop, DesktopJob job, DesktopReplayOptions options,
                      TimePoint storm_start, ReplayResults& results);

}  // namespace bootcache::bench
