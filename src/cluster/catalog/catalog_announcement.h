#pragma once

#include <vector>

#include "cluster/daemon_methods.h"

// How commands compare their catalog with those of the daemons. No daemon takes a record from a
// command, so a change to a copy of the repository that no daemon mounts has no effect.

namespace bootcache {

// Adds the methods that the functions below call. `catalog` outlives them.
void add_announcement_methods(MethodTable& methods, EventLoop& loop, CatalogReader& catalog);

// Succeeds if `daemon` has all of `log`, after reading its mount if necessary. Returns
// kFailedPrecondition if it answers that it does not.
Task<Status> confirm_catalog(EventLoop& loop, Network& network, DaemonAddress daemon,
                             const CatalogLog& log, Duration timeout);

// Like confirm_catalog for each of `daemons`, but once any has `log`, the others fetch it from
// there.
Task<std::vector<Status>> announce_catalog(Runtime runtime, Network& network,
                                           std::vector<DaemonAddress> daemons,
                                           const CatalogLog& log);

enum class LostCatalogs {
  kSuperseded,  // Those that daemons have replaced after a restore, and that are not yet covered.
  kAll,         // Also the daemons' current ones.
};

// Returns the distinct catalogs with records that `log` lacks. It asks the daemons of `log`, and
// those that the results list, and ignores any that do not answer.
Task<std::vector<Catalog>> fetch_lost_catalogs(EventLoop& loop, Network& network,
                                               const CatalogLog& log, LostCatalogs selection);

}  // namespace bootcache
