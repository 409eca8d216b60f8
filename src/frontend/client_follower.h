#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/async/event_loop.h"
#include "frontend/thread_scheduler.h"

namespace bootcache {

// Runs a loop's thread on the core of a client thread that waits for one reply at a time, so that
// neither wakes the other across cores (journal/client-core.md).
//
// The scheduler moves a woken thread away from a busy core, unless the core runs only SCHED_IDLE
// threads. The server thread therefore has that policy during the system call that wakes the
// client, and at no other time. Following stops when the client sends concurrent requests, becomes
// idle, or delays the server by more than the wake-ups would cost.
class ClientFollower {
 public:
  ClientFollower(EventLoop& loop, std::unique_ptr<ThreadScheduler> scheduler);
  ClientFollower(const ClientFollower&) = delete;
  ClientFollower& operator=(const ClientFollower&) = delete;
  ~ClientFollower() { stop_following(); }

  // Disable it while the loop serves another client, which must not wait for this one's core.
  // It is initially disabled.
  void set_enabled(bool is_enabled);

  // Calls `send_reply`, a system call that wakes the client. `is_serial` says that it completes the
  // client's only outstanding request.
  void wake_client(bool is_serial, absl::FunctionRef<void()> send_reply);

 private:
  // The counters at the last check.
  struct Sample {
    TimePoint time;
    Duration server_delay{};
    std::uint64_t client_run_count = 0;
  };

  void probe_candidate(absl::FunctionRef<void()> send_reply);
  void select_next_candidate();
  void start_following(int core);
  void check_following();
  bool move_to_core(int core);
  Sample take_sample();
  void start_idle_timer();
  void stop_following();
  void suspend_following(Duration min_duration = {});

  EventLoop& loop_;
  std::unique_ptr<ThreadScheduler> scheduler_;
  bool is_enabled_ = false;
  int serial_score_ = 0;
  TimePoint reply_time_;
  TimePoint resumption_time_;
  Duration suspension_duration_;

  // The client's threads that remain to be probed. The last is being probed or followed.
  std::vector<pid_t> candidates_;
  int match_score_ = 0;

  // These are valid while the thread is pinned.
  std::optional<int> pinned_core_;
  Sample sample_;
  int unchecked_reply_count_ = 0;
  int unchecked_weight_ = 0;
  int check_interval_ = 0;
  Duration saved_time_{};
  Timer idle_timer_;
};

}  // namespace bootcache
