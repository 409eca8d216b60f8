#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "agent/base_image/read_statistics.h"
#include "agent/prefetch/desktop_prefetcher.h"
#include "cache/memory_cache.h"
#include "cluster/cluster_source.h"
#include "frontend/block_device.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// One desktop's read-only view of its image version, below its overlay. It belongs to the desktop's
// loop, and follows the contracts of the BlockDevice functions that have the same names.
class BaseImage {
 public:
  virtual ~BaseImage() = default;

  virtual bool try_read_cached(ByteRange range, ReadSegments& segments) = 0;
  virtual Task<Result<ReadSegments>> read_range(ByteRange range) = 0;
  virtual Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range) = 0;
};

// Opens base images, and prefetches for them. It outlives them, and the main loop runs no callback
// after its destruction.
class BaseImageFactory {
 public:
  struct Dependencies {
    Runtime runtime;
    MemoryCache& host_cache;
    BlockSource& block_source;  // The read-through tier of `host_cache`.
    ClusterSource& cluster;
    CatalogReader& catalog;
    ProfileStore& profiles;
  };

  virtual ~BaseImageFactory() = default;

  // Call it on `desktop_loop`. It does no I/O. The result follows `boot`, and adds its reads to
  // `statistics`. Both outlive it.
  virtual std::unique_ptr<BaseImage> open_base_image(EventLoop& desktop_loop,
                                                     const VersionKey& version, BootState& boot,
                                                     ReadStatistics& statistics) = 0;

  // Writes the learned boot profiles to the local disk, which also happens periodically.
  virtual Task<> save_profiles() = 0;
};

std::unique_ptr<BaseImageFactory> make_base_image_factory(
    const BaseImageFactory::Dependencies& dependencies, const PrefetchOptions& options);

}  // namespace bootcache
