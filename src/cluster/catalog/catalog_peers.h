#pragma once

#include <memory>
#include <string>

#include "cluster/peer/peer_client.h"
#include "repository/catalog/catalog_reader.h"

// Daemons read the catalog for each other, so that a host whose repository mount is missing, hung
// or stale still resolves current versions (journal/stale-catalog.md).

namespace bootcache {

inline constexpr const char* kReadCatalogMethod = "read_catalog";

// Reads this daemon's own repository, and fails once that counts as hung.
Task<Status> refresh_unless_hung(EventLoop& loop, CatalogReader& catalog);

// Asks for the frames after `known_log`. With `is_fresh`, the server first reads its repository.
MethodCall make_catalog_call(const CatalogLog& known_log, bool is_fresh);

// The method reads this daemon's own repository, and never asks a peer. This also adds the methods
// of catalog_announcement.h. `catalog` outlives them.
void add_catalog_method(MethodTable& methods, EventLoop& loop, CatalogReader& catalog);

// Makes the hosts other than `host_name` the peers of `catalog`, until the result is destroyed.
std::unique_ptr<CatalogPeers> attach_catalog_peers(Runtime runtime, Network& network,
                                                   CatalogReader& catalog, std::string host_name,
                                                   PeerClient& nodes);

}  // namespace bootcache
