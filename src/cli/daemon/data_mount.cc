#include "cli/daemon/data_mount.h"

#include <mntent.h>

#include <filesystem>
#include <memory>
#include <set>

#include "common/os/file_system.h"

namespace bootcache {
namespace {

// The result ends with a slash.
std::string normalize_directory_path(const std::filesystem::path& path) {
  return (path / "").lexically_normal();
}

// It does not access the mount points, because that of the array may hang.
std::set<std::string> read_mount_points(const std::string& table_path) {
  std::set<std::string> paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(table_path.c_str(), "re"),
                                                    ::endmntent);
  while (const mntent* entry = table ? ::getmntent(table.get()) : nullptr) {
    if (::hasmntopt(entry, MNTOPT_NOAUTO) == nullptr)
      paths.insert(normalize_directory_path(entry->mnt_dir));
  }
  return paths;
}

}  // namespace

Status check_mounted(const std::string& directory, const std::string& fstab_path) {
  const auto resolve_links = [](const std::string& path) {
    std::error_code error;
    return normalize_directory_path(std::filesystem::weakly_canonical(path, error));
  };
  const std::string resolved_directory = resolve_links(directory);
  const std::set<std::string> mounted_paths = read_mount_points("/proc/self/mounts");
  for (const std::string& path : read_mount_points(fstab_path)) {
    const bool has_directory = resolved_directory.starts_with(path) ||
                               normalize_directory_path(directory).starts_with(path);
    if (!has_directory || path == "/" || mounted_paths.contains(resolve_links(path))) continue;
    return make_error(ErrorCode::kUnavailable,
                      "'{}' is on '{}', which is not mounted; mount it, or remove it from '{}'",
                      directory, path, fstab_path);
  }
  return {};
}

Status check_not_replaced(const FileDescriptor& opened_directory, const std::string& path) {
  if (!has_other_inode(opened_directory, path)) return {};
  return make_error(ErrorCode::kIoError,
                    "directory '{}' was replaced or mounted over after the agent started", path);
}

}  // namespace bootcache
