#pragma once

#include <memory>

#include "agent/base_image/base_image.h"
#include "agent/prefetch/version_prefetcher.h"
#include "agent/version/version_reader.h"

namespace bootcache {

// Serves hits on the desktop's loop, and hands misses to the main loop. Reads are reported to the
// prefetcher in batches.
class CachedBaseImage final : public BaseImage {
 public:
  struct Dependencies {
    EventLoop& desktop_loop;
    EventLoop& main_loop;
    TaskScope& main_scope;
    VersionReader& reader;
    VersionPrefetcher& prefetcher;
    BootState& boot;
    ReadStatistics& statistics;
    // Runs on the main loop after the last use of `reader` and `prefetcher`.
    Callback on_close;
  };

  explicit CachedBaseImage(Dependencies dependencies);
  ~CachedBaseImage() override;

  bool try_read_cached(ByteRange range, ReadSegments& segments) override;
  Task<Result<ReadSegments>> read_range(ByteRange range) override;
  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range) override;

 private:
  void record_read(ByteRange range);
  void post_read_report();
  // Returns a callback for the main loop.
  Callback take_read_report();
  [[nodiscard]] ReadClass get_read_class() const;
  [[nodiscard]] Priority get_demand_priority() const;

  Dependencies dependencies_;
  DesktopPrefetcher* prefetcher_;  // Owned by dependencies_.prefetcher.
  std::vector<ByteRange> unreported_reads_;
  std::uint64_t unreported_block_count_ = 0;
  std::uint64_t last_read_end_ = 0;
};

}  // namespace bootcache
