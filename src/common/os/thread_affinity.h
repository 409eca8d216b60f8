#pragma once

#include <sys/types.h>

namespace bootcache {

// The process's cores are those of its main thread, which is never pinned. They reflect its cpuset,
// `taskset` and isolated cores.

// Restricts a thread of this process to `core`. Returns false unless that is one of the process's
// cores.
bool pin_thread(pid_t thread_id, int core);

// Lets a thread of this process run on all of the process's cores.
void unpin_thread(pid_t thread_id);

// A new thread inherits its creator's affinity. Call this first in a thread that a pinned thread
// may have started.
void clear_inherited_pinning();

}  // namespace bootcache
