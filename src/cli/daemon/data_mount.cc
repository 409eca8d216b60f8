#include "cli/daemon/data_mount.h"

#include <mntent.h>
#include <sys/stat.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <map>
#include <memory>
#include <set>

#include "common/os/file_system.h"

namespace bootcache {
namespace {

// The result ends with a slash.
std::string normalize_directory_path(const std::filesystem::path& path) {
  return (path / "").lexically_normal();
}

std::string resolve_links(const std::string& path) {
  std::error_code error;
  const std::string resolved_path = std::filesystem::weakly_canonical(path, error);
  return normalize_directory_path(error ? path : resolved_path);
}

bool is_local_type(std::string_view type) {
  const std::set<std::string_view> local_types = {"btrfs", "ext2",  "ext3", "ext4",
                                                  "f2fs",  "tmpfs", "xfs",  "zfs"};
  return local_types.contains(type);
}

// Returns whether a mounted file system that may hang, other than the root, contains `path`.
bool is_below_nonlocal_mount(const std::string& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"),
                                                    ::endmntent);
  mntent entry{};
  std::array<char, 4096> buffer{};
  while (table && ::getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    const std::string mount_point = normalize_directory_path(entry.mnt_dir);
    if (mount_point != "/" && !is_local_type(entry.mnt_type) &&
        normalize_directory_path(path).starts_with(mount_point))
      return true;
  }
  return false;
}

// Maps each mount point to its source if it has the option bind or rbind, and otherwise to "". With
// `adds_link_targets`, it also resolves those of local types. Any other may be a hung array.
std::map<std::string, std::string> read_mount_points(const std::string& table_path,
                                                     bool adds_link_targets) {
  std::map<std::string, std::string> paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(table_path.c_str(), "re"),
                                                    ::endmntent);
  while (const mntent* entry = table ? ::getmntent(table.get()) : nullptr) {
    // Unlike mount(8), getmntent keeps the CR of a CR LF, and returns lines with missing fields.
    for (char* field : {entry->mnt_type, entry->mnt_opts}) {
      if (char* line_end = std::strchr(field, '\r')) *line_end = '\0';
    }
    const auto has_option = [&](const char* name) { return ::hasmntopt(entry, name) != nullptr; };
    const std::string_view type = entry->mnt_type;
    if (*entry->mnt_dir != '/' || type.empty() || type == MNTTYPE_SWAP ||
        has_option(MNTOPT_NOAUTO) || has_option("remount")) {
      continue;
    }
    const bool is_bind = has_option("bind") || has_option("rbind");
    paths[normalize_directory_path(entry->mnt_dir)] = is_bind ? entry->mnt_fsname : "";
    if (adds_link_targets && !is_bind && is_local_type(type) &&
        !is_below_nonlocal_mount(entry->mnt_dir))
      paths.try_emplace(resolve_links(entry->mnt_dir));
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
  const auto mounted_paths = read_mount_points("/proc/self/mounts", /*adds_link_targets=*/false);
  for (const auto& [path, bind_source] :
       read_mount_points(fstab_path, /*adds_link_targets=*/true)) {
    const bool has_directory = resolved_directory.starts_with(path) ||
                               normalize_directory_path(directory).starts_with(path);
    if (!has_directory || path == "/") continue;
    if (!bind_source.empty() && checked_sources.insert(bind_source).second)
      TRY(check_mount_chain(bind_source, fstab_path, checked_sources));
    // systemd's StateDirectory= and ReadWritePaths= bind a directory to itself, which makes it a
    // mount point without its disk.
    if (mounted_paths.contains(resolve_links(path)) &&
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
