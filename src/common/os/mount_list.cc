#include "common/os/mount_list.h"

#include <libmount.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>

namespace bootcache {
namespace {

// Closes `file`, which may be null.
std::vector<MountEntry> parse_mount_stream(FILE* file) {
  if (file == nullptr) return {};
  const std::unique_ptr<libmnt_table, void (*)(libmnt_table*)> table(::mnt_new_table(),
                                                                     ::mnt_unref_table);
  const std::unique_ptr<libmnt_iter, void (*)(libmnt_iter*)> iterator(
      ::mnt_new_iter(MNT_ITER_FORWARD), ::mnt_free_iter);
  ::mnt_table_parse_stream(table.get(), file, "mounts");
  std::ignore = std::fclose(file);
  std::vector<MountEntry> entries;
  for (libmnt_fs* fs = nullptr; ::mnt_table_next_fs(table.get(), iterator.get(), &fs) == 0;) {
    const auto has_option = [fs](const char* name) {
      return ::mnt_fs_get_option(fs, name, nullptr, nullptr) == 0;
    };
    const auto replace_null = [](const char* text) { return text == nullptr ? "" : text; };
    entries.push_back({.id = ::mnt_fs_get_id(fs),
                       .source = replace_null(::mnt_fs_get_source(fs)),
                       .directory = normalize_directory_path(replace_null(::mnt_fs_get_target(fs))),
                       .type = replace_null(::mnt_fs_get_fstype(fs)),
                       .is_bind = has_option("bind") || has_option("rbind"),
                       .is_automatic = ::mnt_fs_is_swaparea(fs) == 0 && !has_option("noauto") &&
                                       !has_option("remount")});
  }
  return entries;
}

}  // namespace

bool MountEntry::is_local() const {
  constexpr std::array<std::string_view, 9> kTypes = {"ext2", "ext3",  "ext4",    "xfs", "btrfs",
                                                      "f2fs", "tmpfs", "overlay", "zfs"};
  return std::ranges::count(kTypes, type) > 0;
}

std::string normalize_directory_path(const std::string& path) {
  return (std::filesystem::path(path) / "").lexically_normal();
}

std::vector<MountEntry> parse_mount_list(std::string text) {
  return parse_mount_stream(::fmemopen(text.data(), text.size(), "r"));
}

std::vector<MountEntry> read_mount_list(const std::string& path) {
  return parse_mount_stream(std::fopen(path.c_str(), "re"));
}

}  // namespace bootcache
