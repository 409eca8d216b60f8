#pragma once

#include <vector>

#include "common/os/file_descriptor.h"
#include "frontend/frontend.h"

namespace bootcache {

// Returns the process that connected to the Unix socket, or 0 if it is outside this PID namespace.
pid_t get_client_pid(const FileDescriptor& socket);

// Identifies that process. The start time is 0 for one that /proc hides.
ClientIdentity get_client_identity(const FileDescriptor& socket);

// Returns whether that process still runs. A hidden process is recognized by its pid alone.
bool is_process_alive(const ClientIdentity& client);

// Returns that process's program and arguments, or nothing if it is hidden or has exited.
std::vector<std::string> read_command_line(const ClientIdentity& client);

}  // namespace bootcache
