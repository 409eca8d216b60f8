#include "cli/daemon/data_mount.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "common/os/file_system.h"
#include "common/os/mount_list.h"

namespace bootcache {
namespace {

std::string resolve_links(const std::string& path) {
  std::error_code error;
  const std::string resolved_path = std::filesystem::weakly_canonical(path, error);
  return normalize_directory_path(error ? path : resolved_path);
}

// Maps each automatic mount point to its source if it is a bind mount, and otherwise to "". It also
// resolves the links of local mount points. Any other may be a hung array.
std::map<std::string, std::string> read_mount_points(const std::string& fstab_path,
                                                     const std::vector<MountEntry>& mounts) {
  std::map<std::string, std::string> paths;
  for (const MountEntry& entry : read_mount_list(fstab_path)) {
    if (!entry.is_automatic || !entry.directory.starts_with('/')) continue;
    paths[entry.directory] = entry.is_bind ? entry.source : "";
    const bool may_hang = std::ranges::any_of(mounts, [&](const MountEntry& mount) {
      return mount.directory != "/" && !mount.is_local() &&
             entry.directory.starts_with(mount.directory);
    });
    if (!entry.is_bind && entry.is_local() && !may_hang)
      paths.try_emplace(resolve_links(entry.directory));
  }
  return paths;
}

// `directory` ends with a slash.
bool has_device_of_parent(const std::string& directory) {
  struct stat attributes{};
  struct stat parent_attributes{};
  return ::stat(directory.c_str(), &attributes) == 0 &&
         ::stat((directory + "..").c_str(), &parent_attributes) == 0 &&
         attributes.st_dev == parent_attributes.st_dev;
}

// A source that the agent's user cannot examine is no evidence. A sandbox, or the mount itself, can
// hide one, so a missing source counts only if it is elsewhere and no other file system is mounted.
bool differs_from_source(const std::string& mount_point, const std::string& source) {
  std::error_code error;
  if (!std::filesystem::exists(source, error)) {
    return !error && source.starts_with('/') &&
           !normalize_directory_path(source).starts_with(mount_point) &&
           has_device_of_parent(mount_point);
  }
  return !std::filesystem::equivalent(mount_point, source, error);
}

// Also checks the sources of bind mounts, unless `checked_sources` has them.
Status check_mount_chain(const std::string& directory, const std::string& fstab_path,
                         std::set<std::string>& checked_sources) {
  const std::string resolved_directory = resolve_links(directory);
  const std::vector<MountEntry> mounts = read_mount_list();
  for (const auto& [path, bind_source] : read_mount_points(fstab_path, mounts)) {
    const bool has_directory = resolved_directory.starts_with(path) ||
                               normalize_directory_path(directory).starts_with(path);
    if (!has_directory || path == "/") continue;
    if (!bind_source.empty() && checked_sources.insert(bind_source).second)
      TRY(check_mount_chain(bind_source, fstab_path, checked_sources));
    // systemd's StateDirectory= and ReadWritePaths= bind a directory to itself, which makes it a
    // mount point without its disk.
    if (std::ranges::count(mounts, resolve_links(path), &MountEntry::directory) > 0 &&
        !(bind_source.empty() ? has_device_of_parent(path)
                              : differs_from_source(path, bind_source))) {
      continue;
    }
    return make_error(ErrorCode::kUnavailable,
                      "'{}' is on '{}', which is not mounted; mount it, or remove it from '{}'",
                      directory, path, fstab_path);
  }
  return {};
}

}  // namespace

Status check_mounted(const std::string& directory, const std::string& fstab_path) {
  std::set<std::string> checked_sources;
  return check_mount_chain(directory, fstab_path, checked_sources);
}

Status check_not_replaced(const FileDescriptor& opened_directory, const std::string& path) {
  if (!has_other_inode(opened_directory, path)) return {};
  return make_error(ErrorCode::kIoError,
                    "directory '{}' was replaced or mounted over after the agent started", path);
}

}  // namespace bootcache
