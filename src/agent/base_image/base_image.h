#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "agent/base_image/bulk_miss_limiter.h"
#include "agent/base_image/read_statistics.h"
#include "agent/prefetch/version_prefetcher.h"
#include "cache/memory_cache.h"
#include "cluster/fetch/cluster_source.h"
#include "frontend/block_device.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// One desktop's read-only view of its image version, with zeroes that complete the last sector. It
// belongs to the desktop's loop, and follows the contracts of the BlockDevice functions that have
// the same names. It passes misses to the main loop, and reports reads to the prefetcher in
// batches.
class BaseImage {
 public:
  struct Dependencies {
    EventLoop& desktop_loop;
    EventLoop& main_loop;
    TaskScope& main_scope;
    BulkMissLimiter& bulk_miss_limiter;
    VersionReader& reader;
    VersionPrefetcher& prefetcher;
    BootState& boot;
    ReadStatistics& statistics;
    ReservationCounters reservation_counters;
    // Runs on the main loop after the last use of `reader` and `prefetcher`.
    Callback on_close;
  };

  explicit BaseImage(Dependencies dependencies);
  ~BaseImage();

  [[nodiscard]] ReservationCounters get_reservation_counters() const {
    return dependencies_.reservation_counters;
  }

  bool try_read_cached(ByteRange range, ReadSegments& segments);
  Task<Result<ReadSegments>> read_range(ByteRange range, std::stop_token stop_token = {});
  void prefetch_range(ByteRange range);
  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range,
                                                             std::stop_token stop_token = {});

 private:
  Task<Result<ReadSegments>> read_blocks(ByteRange range, std::stop_token stop_token);
  Task<Result<ReadSegments>> read_padded_range(ByteRange range, std::stop_token stop_token);
  template <typename T>
  Task<Result<T>> run_on_main_loop(Task<Result<T>> task, std::stop_token stop_token);
  void record_read(ByteRange range);
  void post_read_report();
  void post_read_report_if_due();
  // Returns a callback for the main loop.
  Callback take_read_report();
  [[nodiscard]] Priority get_demand_priority() const;

  Dependencies dependencies_;
  std::uint64_t size_bytes_ = dependencies_.reader.get_geometry().size_bytes;
  DesktopPrefetcher* prefetcher_;  // Owned by dependencies_.prefetcher.
  std::vector<ByteRange> unreported_reads_;
  std::uint64_t unreported_block_count_ = 0;
  Duration wait_time_{};  // For misses.
  std::uint64_t last_read_end_ = 0;
  // The reports that the main loop has yet to process.
  std::shared_ptr<std::atomic<int>> queued_report_count_ = std::make_shared<std::atomic<int>>();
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
    PlanStore& plans;
    std::string host_name{};
  };

  virtual ~BaseImageFactory() = default;

  // Call it on `desktop_loop`. It does no I/O. The result follows `boot`, and adds its reads to
  // `statistics`. Both outlive it.
  virtual std::unique_ptr<BaseImage> open_base_image(EventLoop& desktop_loop,
                                                     const VersionKey& version, BootState& boot,
                                                     ReadStatistics& statistics) = 0;

  // Writes the load plans to the local disk, which also happens periodically.
  virtual Task<> save_plans() = 0;
};

std::unique_ptr<BaseImageFactory> make_base_image_factory(
    const BaseImageFactory::Dependencies& dependencies, const PrefetchOptions& options);

}  // namespace bootcache
