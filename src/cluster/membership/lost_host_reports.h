#pragma once

#include "cluster/daemon_methods.h"

// No command asks an agent whose registration a restore has lost. Such an agent therefore sends the
// log that registered it to other daemons, where commands find it.

namespace bootcache {

// Adds the methods that the functions below call. `catalog` outlives them.
void add_lost_host_methods(MethodTable& methods, EventLoop& loop, const CatalogReader& catalog);

// Sends reports whenever `host_name` is lost. It never returns.
Task<> send_lost_host_reports(Runtime runtime, Network& network, const CatalogReader& catalog,
                              std::string host_name);

// Returns the concatenated logs that the daemon at `address` has received. If it has just started,
// this waits up to 4 s for reports to reach it.
Task<Result<std::string>> fetch_reported_logs(EventLoop& loop, Network& network,
                                              NetworkAddress address);

}  // namespace bootcache
