#pragma once

#include <string>

#include "cluster/daemon_methods.h"
#include "repository/catalog/catalog_reader.h"

// The first touch of a page costs more than the rest of a fetch, so a daemon takes the memory for a
// boot storm as soon as an image is published (journal/first-touch.md).

namespace bootcache {

struct CacheDescription {
  std::string host_name;
  DaemonRole role;
  std::uint64_t memory_bytes;  // The value of --memory.
};

// Returns the bytes that a storm of the images in `catalog` adds to the empty `cache`. The result
// is at most cache.memory_bytes and at most 4 GiB.
std::uint64_t estimate_working_set(const Catalog& catalog, const CacheDescription& cache);

// Passes the estimate to preallocate_spare_buffers, now and after each change of `catalog`.
Task<> preallocate_cache_memory(CatalogReader& catalog, CacheDescription cache);

}  // namespace bootcache
