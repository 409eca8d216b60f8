#pragma once

#include "cluster/daemon_methods.h"

namespace bootcache {

// Returns the registered address of a daemon, or kNotFound with the command that registers it.
Result<NetworkAddress> find_daemon_address(const Catalog& catalog, const std::string& name,
                                           DaemonRole role);

}  // namespace bootcache
