#pragma once

#include <map>
#include <string>

#include "common/os/file_descriptor.h"

// systemd keeps a service's stored descriptors while it restarts. Without systemd, nothing is kept.

namespace bootcache {

// With `closes_on_hangup`, systemd polls the descriptor.
void store_descriptor(const std::string& name, const FileDescriptor& descriptor,
                      bool closes_on_hangup = true);
void remove_stored_descriptor(const std::string& name);

// Returns the descriptors that systemd passed, by name. Call it before any thread starts.
std::map<std::string, FileDescriptor> take_stored_descriptors();

}  // namespace bootcache
