#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/units.h"

namespace bootcache {

struct ClientThreadState {
  bool is_runnable = false;
  bool is_real_time = false;
  int core = 0;  // Where it last ran, or is about to run.
};

// The kernel's scheduler, as seen by one server thread that serves one client process. It only
// reads the state of the client's threads. Tests replace it.
class ThreadScheduler {
 public:
  virtual ~ThreadScheduler() = default;

  // These return nothing for a client or thread that is hidden or has exited.
  virtual std::vector<pid_t> list_client_threads() = 0;
  virtual std::optional<ClientThreadState> read_client_state(pid_t thread_id) = 0;
  // Returns how often the thread has been switched in.
  virtual std::optional<std::uint64_t> read_client_run_count(pid_t thread_id) = 0;

  // Returns the total time for which the server thread has waited in a run queue.
  virtual Duration read_server_delay() = 0;
  [[nodiscard]] virtual bool is_on_server_thread() const = 0;

  // Returns false if the server thread may not use `core`, or could not leave the idle policy.
  virtual bool pin_server(int core) = 0;
  virtual void unpin_server() = 0;
  // Switches between SCHED_IDLE and the thread's own policy. Call it on the pinned server thread.
  virtual void set_idle_policy(bool is_idle) = 0;
};

// Returns whether a thread of this process may return from SCHED_IDLE, which needs CAP_SYS_NICE or
// an RLIMIT_NICE of at least 20 minus its nice value.
bool can_leave_idle_policy();

std::unique_ptr<ThreadScheduler> make_thread_scheduler(pid_t server_thread_id, pid_t client_pid);

}  // namespace bootcache
