#pragma once

#include "array/detachable_pool.h"
#include "array/mount_table.h"

namespace bootcache {

// Detects that the symbolic links of an absolute path lead elsewhere. No function blocks.
class LinkMonitor {
 public:
  LinkMonitor(EventLoop& loop, MountMonitor& mounts);

  // Returns the number of changes seen so far. The first call for `path` starts to resolve it.
  std::uint64_t get_change_count(const std::string& path);
  // Resolves `path` again in the background, unless that is in progress.
  void start_check(const std::string& path);

 private:
  struct PathState {
    std::string resolved_path;
    std::uint64_t change_count = 0;
    bool is_check_pending = false;
  };

  MountMonitor& mounts_;
  std::map<std::string, PathState> states_;
  DetachablePool pool_;
  TaskScope checks_;
};

}  // namespace bootcache
