#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "common/core_pinning.h"
#include "common/os/file_descriptor.h"
#include "common/os/task_stat.h"

namespace bootcache {

// Keeps a pinned desktop thread on the core of the client thread that waits for its replies. In a
// virtual machine, a hit across cores takes three times as long (journal/hit-path.md).
//
// Neither an eventfd nor a socket identifies its waiter. But a reply that has to interrupt another
// core is slow, and the waiter is the thread that is runnable after each such reply and sleeps
// before it. Where interrupts are cheap, no reply is slow, and the thread never moves.
class ClientFollower {
 public:
  // With a `client_pid` of 0, it does nothing.
  explicit ClientFollower(pid_t client_pid) : client_pid_(client_pid) {}

  // Calls `send_reply`, a system call that copies `byte_count` bytes and wakes the client.
  void wake_client(std::size_t byte_count, auto send_reply) {
    if (!can_change_pinned_core()) return send_reply();
    prepare_reply();
    const TimePoint start_time = std::chrono::steady_clock::now();
    send_reply();
    if (const auto core = observe_reply(byte_count, std::chrono::steady_clock::now() - start_time))
      change_pinned_core(*core);
  }

  // The steps before and after that call.
  void prepare_reply();
  // Returns the core of the waiting thread, if the reply was slow and that thread is known.
  std::optional<int> observe_reply(std::size_t byte_count, Duration duration);

 private:
  std::optional<int> probe_candidate();
  [[nodiscard]] std::optional<TaskStat> read_candidate() const;
  void open_next_candidate();

  pid_t client_pid_;
  int probe_credit_ = 0;
  std::vector<std::string> remaining_thread_paths_;
  FileDescriptor candidate_stat_file_;
  int candidate_score_ = 0;
  bool has_candidate_slept_ = false;
};

}  // namespace bootcache
