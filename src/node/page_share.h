#pragma once

#include "node/map_client.h"
#include "node/membership.h"
#include "node/node_cache.h"

// The method through which a node learns its own entries of a map page. With 1,000 nodes those are
// 80 bytes of the page's 64 KiB.

namespace bootcache {

// Returns the entries of the map page `page` that node `node_name` owns. It fetches the whole page
// if the page's owner fails, is of release 0.1, or has another list of nodes.
Task<Result<std::vector<MapEntry>>> fetch_page_share(MapClient& client, const ImageVersion& version,
                                                     MapEntry page, std::string node_name);

// `membership` and `cache` outlive the method.
void add_page_share_method(MethodTable& methods, Membership& membership, NodeCache& cache);

}  // namespace bootcache
