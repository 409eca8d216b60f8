#pragma once

#include <string_view>

#include "common/log.h"

// The process's stderr, which a daemon must never wait for.

namespace bootcache {

// Adds the time and `level`. After start_log_thread it never blocks, and drops the line if the
// queue is full. Thread-safe.
void write_log_line(LogLevel level, std::string_view line);

// Moves the writes to a thread. Call it once, before other threads log.
void start_log_thread();

// Waits until the queued lines are written, for at most 1 s. Async-signal-safe.
void flush_log();

// Writes the queued lines and then `message`, before the process exits. After start_log_thread it
// gives up within 3 s, so that the service manager can restart the daemon. Async-signal-safe.
void write_fatal_message(std::string_view message);

}  // namespace bootcache
