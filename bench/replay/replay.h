#pragma once

#include <atomic>
#include <deque>
#include <thread>
#include <vector>

#include "bench/replay/background_client.h"
#include "bench/replay/desktop_replay.h"
#include "bench/replay/machine_sampler.h"

namespace bootcache::bench {

struct ReplayOptions {
  DesktopReplayOptions desktop;
  // 0 gives each desktop a thread, as QEMU does. journal/benchmark-fidelity.md compares them.
  std::size_t thread_count = 0;
  // Spins instead of sleeping, which removes the wake-up time of idle cores from every latency.
  // It is off because each thread then occupies a core; turn it on to compare cache hit latencies.
  bool uses_busy_polling = false;
  // Desktops that are still running this long after the last power-on are abandoned.
  Duration timeout = 600s;
  // They are abandoned at this time too.
  std::optional<std::int64_t> stop_unix_time_s;
  DaemonPids daemon_pids;
};

// Replays desktops, and runs background clients, on threads of its own.
class Replay {
 public:
  // Starts the threads. Each desktop powers on at its planned time after `storm_start`.
  Replay(const ReplayOptions& options, std::vector<DesktopJob> jobs,
         const std::vector<BackgroundOptions>& background_clients, TimePoint storm_start);
  ~Replay();

  // Waits until every desktop has finished or the timeout has expired, and stops the threads.
  // Call it once. Returns an error if a signal interrupts the wait.
  Result<ReplayResults> wait_for_results();

 private:
  struct Worker {
    AsioEventLoop loop;
    ReplayResults results;
    TaskScope tasks;
    std::thread thread;
  };

  void stop_workers();
  void schedule_sample(AsioEventLoop& loop, TimePoint time);

  std::atomic<std::size_t> running_desktop_count_;
  TimePoint deadline_;
  MachineSampler sampler_;
  std::deque<Worker> workers_;
  Timer sample_timer_;
};

}  // namespace bootcache::bench
