#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace bootcache {

// Fields of a process's or a thread's `stat` file; see proc_pid_stat(5).
struct TaskStat {
  [[nodiscard]] bool is_runnable() const { return state == 'R'; }

  char state = 0;
  std::uint64_t start_time_ticks = 0;
  int core = 0;  // Where it runs, is queued, or last ran.
  int policy = 0;
};

// Returns nullopt if `text` is incomplete, as after the task has exited.
std::optional<TaskStat> parse_task_stat(std::string_view text);

}  // namespace bootcache
