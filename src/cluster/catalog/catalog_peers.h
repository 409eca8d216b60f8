#pragma once

#include <memory>
#include <string>

#include "cluster/peer/peer_client.h"
#include "repository/catalog/catalog_reader.h"

// Daemons read the catalog for each other, so that a host whose repository mount is missing, hung
// or stale still resolves current versions (journal/stale-catalog.md).

namespace bootcache {

inline constexpr const char* kReadCatalogMethod = "read_catalog";

// Returns the result of `read`, or fails once this daemon's own repository counts as hung.
Task<Status> wait_for_own_read(const CatalogReader& catalog, Future<Status> read);

// Asks for the frames after `known_log`. With `is_fresh`, the server first reads its repository,
// unless a successful read has started within `max_age`.
MethodCall make_catalog_call(const CatalogLog& known_log, bool is_fresh, Duration max_age = {});

// The method reads this daemon's own repository, and never asks a peer. This also adds the methods
// of catalog_announcement.h. `catalog` outlives them.
void add_catalog_method(MethodTable& methods, EventLoop& loop, CatalogReader& catalog);

// Makes the hosts other than `host_name` the peers of `catalog`, until the result is destroyed.
std::unique_ptr<CatalogPeers> attach_catalog_peers(Runtime runtime, Network& network,
                                                   CatalogReader& catalog, std::string host_name,
                                                   PeerClient& nodes);

}  // namespace bootcache
