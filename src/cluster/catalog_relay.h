#pragma once

#include <memory>
#include <string>

#include "cluster/daemon.h"
#include "cluster/rpc/rpc.h"
#include "repository/catalog/catalog_reader.h"

// Daemons read the catalog for each other, so that a host whose repository mount is missing, hung
// or stale still resolves current versions (journal/hung-mount.md).

namespace bootcache {

inline constexpr const char* kReadCatalogMethod = "read_catalog";

// The method reads this daemon's own repository, and never asks a peer. `catalog` outlives it.
void add_catalog_method(MethodTable& methods, EventLoop& loop, CatalogReader& catalog);

// Like open_catalog_reader, with the daemons of all hosts except `host_name` as peers.
Task<Result<std::unique_ptr<CatalogReader>>> open_daemon_catalog(DaemonEnvironment environment,
                                                                 std::string host_name);

}  // namespace bootcache
