#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace bootcache {

inline constexpr const char* kMountInfoPath = "/proc/self/mountinfo";

struct MountEntry {
  int id = 0;  // 0 in fstab.
  std::string source;
  std::string directory;  // Normalized, with a final slash.
  std::string type;
  bool is_bind = false;
  bool is_automatic = false;  // An entry of fstab that mounts a file system at boot.

  // Whether the type is a well-known local one. Any other may hang.
  [[nodiscard]] bool is_local() const;
};

// The result ends with a slash.
std::string normalize_directory_path(const std::string& path);

// Parses the format of fstab or of mountinfo, and skips invalid lines as mount(8) does.
std::vector<MountEntry> parse_mount_list(std::string text);

// The result is empty if the file is unreadable.
std::vector<MountEntry> read_mount_list(const std::string& path = kMountInfoPath);

}  // namespace bootcache
