#pragma once

#include <cstddef>

#include "common/units.h"

namespace bootcache {

// Returns the number of cores in this process's affinity mask.
std::size_t get_core_count();

// Call it after each event of a thread that answers another thread's requests one at a time.
//
// The scheduler wakes a thread on an idle core, so each request and each reply would cost an
// interrupt and an exit from the idle state. A busy thread is therefore pinned to its current core,
// with a short time slice. Once its client runs on that core too, a request preempts the client,
// which finds the reply without having slept, and so stays there (journal/core-pinning.md).
//
// A thread that waits for its core is released, and pinned again wherever the scheduler then puts
// it. An idle thread is released too. A refused system call only loses the gain.
void update_core_pinning(TimePoint now);

// Returns whether the calling thread is pinned, preempts its client, and rarely waits for its core.
bool can_change_pinned_core();

// Moves such a thread to `core` after its current event, if the process may use that core.
void change_pinned_core(int core);

// Gives the calling thread the process's affinity and the default time slice, if it is pinned. Call
// it before starting a thread, which inherits both.
void release_core_pinning();

}  // namespace bootcache
