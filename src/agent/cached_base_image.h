#pragma once

#include <memory>

#include "agent/base_image.h"
#include "agent/version_reader.h"

namespace bootcache {

// Serves hits on the desktop's loop, and hands misses to the main loop.
class CachedBaseImage final : public BaseImage {
 public:
  struct Dependencies {
    EventLoop& desktop_loop;
    EventLoop& main_loop;
    TaskScope& main_scope;
    VersionReader& reader;
    ReadStatistics& statistics;
  };

  explicit CachedBaseImage(const Dependencies& dependencies);

  bool try_read_cached(ByteRange range, ReadSegments& segments) override;
  Task<Result<ReadSegments>> read_range(ByteRange range) override;
  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range) override;

 private:
  [[nodiscard]] Priority get_demand_priority() const;

  Dependencies dependencies_;
  TimePoint open_time_;
};

}  // namespace bootcache
