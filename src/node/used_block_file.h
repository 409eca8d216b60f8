#pragma once

#include "cache/memory_cache.h"
#include "common/async/async_mutex.h"
#include "common/os/local_storage.h"

namespace bootcache {

// Records the blocks of MemoryCache::visit_used_blocks on the disk, so that garbage collection also
// keeps them after a restart (docs/formats/disk-tier.md). A missing or damaged file lists none.
class UsedBlockFile {
 public:
  // Calls save_blocks periodically. Unless `is_enabled`, no function accesses the disk.
  UsedBlockFile(EventLoop& loop, LocalStorage storage, MemoryCache& memory, bool is_enabled);

  // Adds the used blocks of the memory cache, which displace older records. It returns early if the
  // disk is too slow.
  Task<> save_blocks();
  // Like MemoryCache::visit_used_blocks, for the recorded blocks.
  Task<> visit_blocks(std::uint16_t max_age, MemoryCache::UseVisitor visit);

 private:
  Task<> save_periodically();
  Task<Status> write_changes();

  EventLoop& loop_;
  LocalStorage storage_;
  MemoryCache& memory_;
  bool is_enabled_;
  std::uint64_t saved_checksum_ = 0;
  AsyncMutex write_mutex_{loop_};
  TaskScope tasks_;
};

}  // namespace bootcache
