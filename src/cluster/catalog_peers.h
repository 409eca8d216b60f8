#pragma once

#include <memory>
#include <string>

#include "cluster/peer_client.h"
#include "repository/catalog/catalog_reader.h"

// Daemons read the catalog for each other, so that a host whose repository mount is missing, hung
// or stale still resolves current versions (journal/stale-catalog.md).

namespace bootcache {

inline constexpr const char* kReadCatalogMethod = "read_catalog";

// The method reads this daemon's own repository, and never asks a peer. `catalog` outlives it.
void add_catalog_method(MethodTable& methods, EventLoop& loop, CatalogReader& catalog);

// Makes the hosts other than `host_name` the peers of `catalog`, until the result is destroyed.
std::unique_ptr<CatalogPeers> attach_catalog_peers(Runtime runtime, Network& network,
                                                   CatalogReader& catalog, std::string host_name,
                                                   PeerClient& nodes);

}  // namespace bootcache
