#pragma once

#include <cstdint>

// A FUSE request names the thread that made it. Neither function waits for that thread.

namespace bootcache {

// Returns `thread_id` if /proc hides the thread.
std::int32_t get_process_id(std::int32_t thread_id);

// Returns whether the thread's process has received SIGKILL.
bool is_process_killed(std::int32_t thread_id);

}  // namespace bootcache
