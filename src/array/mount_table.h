#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/os/file_descriptor.h"

namespace bootcache {

// The mounts of this process at one moment.
class MountTable {
 public:
  // `mountinfo` has the format of /proc/self/mountinfo.
  explicit MountTable(std::string_view mountinfo);

  // Returns whether the absolute `path` may now lead to another mount than in `previous`. Resolving
  // its symbolic links could hang, so any network mount that has been replaced counts too.
  [[nodiscard]] bool has_replaced_mount(const MountTable& previous, const std::string& path) const;

  // Resolves the symbolic links of the absolute `path` until it reaches a mount that could hang.
  [[nodiscard]] std::string resolve_local_links(const std::string& path) const;

 private:
  [[nodiscard]] bool is_on_local_mount(const std::string& path) const;

  struct MountPoint {
    // Of all mounts there. The kernel does not reuse the ID of one that has a pending request.
    std::vector<int> ids;
    bool has_network_mount = false;
    bool is_local = false;  // The topmost mount has a well-known local type.
  };

  std::map<std::string, MountPoint> mount_points_;  // By path, with a final slash.
};

// It accesses no mounted file system, so it does not hang with one.
class MountMonitor {
 public:
  MountMonitor();

  // The result is empty without /proc.
  std::shared_ptr<const MountTable> get_table();

 private:
  FileDescriptor mountinfo_;
  bool is_outdated_ = true;
  std::shared_ptr<const MountTable> table_ = std::make_shared<MountTable>("");
};

}  // namespace bootcache
