#include "array/mount_table.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <ranges>

#include "common/os/mount_list.h"
#include "common/text.h"

namespace bootcache {
namespace {

bool is_network_type(std::string_view type) {
  constexpr std::array kPrefixes = {"nfs",  "cifs",   "smb", "ceph",
                                    "fuse", "lustre", "9p",  "virtiofs"};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return type.starts_with(prefix); });
}

}  // namespace

MountTable::MountTable(std::string_view mountinfo) {
  for (const MountEntry& entry : parse_mount_list(std::string(mountinfo))) {
    MountPoint& mount_point = mount_points_[entry.directory];
    mount_point.ids.push_back(entry.id);
    mount_point.has_network_mount |= is_network_type(entry.type);
    mount_point.is_local = entry.is_local();
  }
}

bool MountTable::has_replaced_mount(const MountTable& previous, const std::string& path) const {
  if (this == &previous) return false;
  return std::ranges::any_of(previous.mount_points_, [&](const auto& entry) {
    const bool contains_path = (path + "/").starts_with(entry.first);
    const auto current = mount_points_.find(entry.first);
    if (current == mount_points_.end()) return contains_path;
    return current->second.ids != entry.second.ids &&
           (contains_path || (entry.second.has_network_mount && current->second.has_network_mount));
  });
}

std::string MountTable::resolve_local_links(const std::string& path) const {
  constexpr int kMaxLinkCount = 40;  // As in Linux.
  std::filesystem::path resolved_path = "/";
  std::string remaining_path = path;
  for (int link_count = 0; !remaining_path.empty() && link_count < kMaxLinkCount;) {
    std::string_view suffix = remaining_path;
    const auto next_path = (resolved_path / take_token(suffix, '/')).lexically_normal();
    if (next_path.has_filename() && !is_on_local_mount(next_path)) break;
    remaining_path = std::string(suffix);
    std::error_code error;
    const auto target = next_path.has_filename() ? std::filesystem::read_symlink(next_path, error)
                                                 : std::filesystem::path();
    if (target.empty()) {
      resolved_path = next_path;
      continue;
    }
    ++link_count;
    if (target.is_absolute()) resolved_path = "/";
    remaining_path = fmt::format("{}/{}", target.string(), remaining_path);
  }
  // The final slash must not depend on where the loop has stopped.
  return normalize_directory_path(resolved_path / remaining_path);
}

bool MountTable::is_on_local_mount(const std::string& path) const {
  for (const auto& [mount_path, mount_point] : std::views::reverse(mount_points_)) {
    if ((path + "/").starts_with(mount_path)) return mount_point.is_local;
  }
  return false;
}

MountMonitor::MountMonitor() : mountinfo_(::open(kMountInfoPath, O_RDONLY | O_CLOEXEC)) {}

std::shared_ptr<const MountTable> MountMonitor::get_table() {
  // The kernel reports POLLPRI once after each change.
  pollfd request{.fd = mountinfo_.get(), .events = POLLPRI};
  is_outdated_ |= ::poll(&request, 1, 0) > 0;
  std::string text;
  while (is_outdated_) {
    std::array<char, 4096> buffer{};
    const ssize_t length =
        ::pread(mountinfo_.get(), buffer.data(), buffer.size(), static_cast<off_t>(text.size()));
    if (length < 0) break;
    text.append(buffer.data(), length);
    is_outdated_ = length > 0;
    if (!is_outdated_) table_ = std::make_shared<MountTable>(text);
  }
  return table_;
}

}  // namespace bootcache
