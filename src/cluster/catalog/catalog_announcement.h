#pragma once

#include <memory>
#include <vector>

#include "cluster/catalog/lease_holders.h"
#include "cluster/daemon_methods.h"

// How commands compare their catalog with those of the daemons. No daemon takes a record from a
// command, so a change to a copy of the repository that no daemon mounts has no effect.

namespace bootcache {

// Adds the methods that the functions below call. `catalog` outlives them.
void add_announcement_methods(MethodTable& methods, EventLoop& loop, CatalogReader& catalog,
                              std::shared_ptr<LeaseHolders> holders);

// Succeeds if `daemon` has all of `log`, after reading its mount if necessary. Returns
// kFailedPrecondition if it answers that it does not.
Task<Status> confirm_catalog(EventLoop& loop, Network& network, DaemonAddress daemon,
                             const CatalogLog& log, Duration timeout);

struct AnnouncementResult {
  std::vector<Status> statuses;  // By the index in `daemons`.
  // A daemon that has confirmed may have given a lease to a reader that has not.
  bool may_have_unconfirmed_lease = false;
};

// Like confirm_catalog for each of `daemons`, but once any has `log`, the others fetch it from
// there.
Task<AnnouncementResult> announce_catalog(Runtime runtime, Network& network,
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
