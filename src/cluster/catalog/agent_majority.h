#pragma once

#include <vector>

#include "cluster/daemon_methods.h"
#include "cluster/peer/peer_client.h"
#include "repository/repository_writer.h"

// Both sides of `cluster init --outage-boots`: a change must reach a majority of the agents, so any
// majority that a boot asks has an agent that knows it (journal/outage-boots.md).

namespace bootcache {

// Returns the main site's agents, so that neither a boot nor a command depends on a slow link. The
// result is empty without Catalog::has_outage_boots.
std::vector<DaemonAddress> list_voters(const Catalog& catalog);

// For agents only. `catalog` outlives the method.
void add_vote_method(MethodTable& methods, CatalogReader& catalog);

// Asks the voters for their positions, and fetches the records that `catalog` lacks. Succeeds once
// it has every record of a majority of the voters that it then lists.
Task<Status> collect_votes(EventLoop& loop, PeerClient& agents, CatalogReader& catalog);

struct UninformedDaemon {
  DaemonAddress daemon;
  Error error;  // kFailedPrecondition if it has answered.
};

struct ChangeReport {
  // Both have only registered daemons.
  std::vector<DaemonAddress> informed_agents;
  std::vector<UninformedDaemon> uninformed_daemons;
  // An Error if a boot in an array outage could still miss one of the catalog's records.
  Status majority_status;
};

enum class FormerVoters { kMayRun, kHaveStopped };

// Gives the catalog of `writer` to the registered daemons and to former voters; see
// announce_catalog. It returns after the leases on earlier catalogs have ended, and may append a
// record that spares later commands the former voters. `network` may be an Error, which is then
// every daemon's.
Task<ChangeReport> announce_change(Runtime runtime, Result<Network*> network,
                                   RepositoryWriter& writer,
                                   FormerVoters former_voters = FormerVoters::kMayRun);

}  // namespace bootcache
