#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "cache/memory_cache.h"
#include "frontend/block_device.h"
#include "image/block_source.h"
#include "image/fingerprint_map.h"

namespace bootcache {

// Reads one image version by block index, through the host cache. It retains only the fingerprints
// of the map pages (10 KiB for 40 GiB); the pages themselves are cached like any block.
// It belongs to the main loop. Precondition of every function: the index or range is in the image.
class VersionReader {
 public:
  struct Dependencies {
    MemoryCache& host_cache;
    BlockSource& block_source;
  };

  VersionReader(const Dependencies& dependencies, const VersionDigest& digest,
                ImageGeometry geometry);

  [[nodiscard]] const VersionDigest& get_digest() const { return digest_; }
  [[nodiscard]] const ImageGeometry& get_geometry() const { return geometry_; }

  // Returns nullopt if the block's map page is not in the host cache. Thread-safe.
  [[nodiscard]] std::optional<Fingerprint> find_fingerprint(std::uint64_t block_index) const;

  // Returns the block that contains byte `offset`: nullopt on a host cache miss, and a null buffer
  // for a zero block. Thread-safe.
  [[nodiscard]] std::optional<Buffer> find_data_block(std::uint64_t offset, bool is_scan) const;

  // Returns whether find_data_block would hit, without counting a use of the block.
  [[nodiscard]] bool is_block_cached(std::uint64_t block_index) const;

  // Returns nullopt for a zero block. With `is_bulk`, the fetch may wait for a bulk transfer.
  Task<Result<std::optional<FetchedBlock>>> fetch_data_block(std::uint64_t block_index,
                                                             Priority priority,
                                                             bool is_bulk = false);

  // Returns nullopt for a page of zero blocks. Each function that takes `priority` by reference
  // adds the time lost to failing nodes to priority.failover_duration.
  Task<Result<std::optional<Block>>> fetch_page(std::uint64_t page_index, Priority& priority,
                                                bool is_bulk = false);

  // Describes `range` up to the end of the first map page in it that is not all zero.
  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range, Priority priority);

 private:
  Task<Result<FetchedBlock>> fetch_sized_block(BlockRequest request, std::uint64_t expected_size,
                                               Priority& priority);
  Task<Result<Block>> fetch_map_block(BlockRequest request, Priority& priority);
  Task<Status> load_page_fingerprints(Priority& priority);

  Dependencies dependencies_;
  VersionDigest digest_;
  ImageGeometry geometry_;
  // page_fingerprints_ is immutable once is_loaded_ is true.
  std::vector<Fingerprint> page_fingerprints_;
  std::atomic<bool> is_loaded_ = false;
};

}  // namespace bootcache
