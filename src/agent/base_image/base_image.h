#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "agent/base_image/read_statistics.h"
#include "agent/profiles/profile_store.h"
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

struct PrefetchOptions {
  bool use_readahead = true;
  bool use_profiles = true;
  // Replaces get_leader_bonus. Doubling it shortens a small site's first boots by 2 to 7%, but
  // exceeds 1.1 times the floor of array reads. Set it if the array has idle capacity
  // (journal/cold-miss.md).
  std::optional<double> readahead_bonus;
};

struct BaseImageOptions {
  std::string image_name;
  VersionDigest digest;
  std::uint64_t size_bytes = 0;
  // False when a client reconnects to a desktop that had already booted.
  bool is_new_boot = true;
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

  // Call it on `desktop_loop`. It does no I/O. The result adds its reads to `statistics`, which
  // outlives it.
  virtual std::unique_ptr<BaseImage> open_base_image(EventLoop& desktop_loop,
                                                     const BaseImageOptions& options,
                                                     ReadStatistics& statistics) = 0;

  // Writes the learned boot profiles to the local disk, which also happens periodically.
  virtual Task<> save_profiles() = 0;
};

std::unique_ptr<BaseImageFactory> make_base_image_factory(
    const BaseImageFactory::Dependencies& dependencies, const PrefetchOptions& options);

}  // namespace bootcache
