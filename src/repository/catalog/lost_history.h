#pragma once

#include <vector>

#include "repository/catalog/catalog.h"

// Compares a restored catalog with `lost`, a catalog that it has replaced. Hosts and desktops still
// refer to the host names, version numbers and order serials of that one.

namespace bootcache {

// Returns the registered and unconfirmed hosts of `lost` that `catalog` lacks and has not removed.
std::vector<Host> list_lost_hosts(const Catalog& catalog, const Catalog& lost);

// Returns the versions and holders of the pins of `lost` that `catalog` lacks, and has not released
// since the restore.
std::vector<std::pair<ImageReference, std::string>> list_lost_pins(const Catalog& catalog,
                                                                   const Catalog& lost);

// Returns whether `catalog` has every host and pin, and is past every version number and serial, of
// `lost`.
bool covers_lost_catalog(const Catalog& catalog, const Catalog& lost);

// Fails if `reference`, which was chosen at `order_serial`, then named other content than it does
// in `catalog`. That needs a restore and a publish that reached no daemon.
Status check_pinned_content(const Catalog& catalog, const Catalog& lost,
                            const ImageReference& reference, std::uint32_t order_serial);

}  // namespace bootcache
