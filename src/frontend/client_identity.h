#pragma once

#include <optional>

#include "common/os/file_descriptor.h"
#include "frontend/frontend.h"

namespace bootcache {

// Returns the process that connected to the Unix socket, or 0 if it is outside this PID namespace.
pid_t get_client_pid(const FileDescriptor& socket);

// Identifies that process. An error, such as a lack of descriptors, is never taken to mean that it
// is hidden.
Result<ClientIdentity> get_client_identity(const FileDescriptor& socket);

// Returns whether that process still runs. Without /proc, it is recognized by its pid alone. The
// functions differ for a process outside this PID namespace, which may run until the host reboots.
bool is_process_alive(const ClientIdentity& client);
bool may_process_be_alive(const ClientIdentity& client);

// Returns nullopt if that process is a tool, is hidden or has exited.
Result<std::optional<VirtualMachine>> inspect_process(const ClientIdentity& client);

}  // namespace bootcache
