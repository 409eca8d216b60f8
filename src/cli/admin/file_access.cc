#include "cli/admin/file_access.h"

#include <grp.h>
#include <linux/limits.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <vector>

#include "common/thread_start.h"

namespace bootcache {
namespace {

std::vector<gid_t> list_groups(const passwd& user) {
  std::vector<gid_t> groups(NGROUPS_MAX);
  int group_count = NGROUPS_MAX;
  ::getgrouplist(user.pw_name, user.pw_gid, groups.data(), &group_count);
  groups.resize(group_count);
  return groups;
}

}  // namespace

Result<struct stat> get_file_status(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return make_errno_error("cannot examine '{}'", path);
  return status;
}

bool has_permission(const passwd& user, const struct stat& file, unsigned permission) {
  if (user.pw_uid == 0) return true;
  if (user.pw_uid == file.st_uid) return (file.st_mode & (permission << 6)) != 0;
  const bool is_member = std::ranges::count(list_groups(user), file.st_gid) > 0;
  return (file.st_mode & (is_member ? permission << 3 : permission)) != 0;
}

bool is_read_denied(const passwd& user, const std::string& path) {
  const std::vector<gid_t> groups = list_groups(user);
  // These system calls change only the calling thread's credentials; glibc's setgroups changes all.
  const auto open_as_user = [&] {
    if (::syscall(SYS_setgroups, groups.size(), groups.data()) != 0) return false;
    ::setfsgid(user.pw_gid);
    ::setfsuid(user.pw_uid);
    return !std::ifstream(path).is_open() && errno == EACCES;
  };
  bool is_denied = false;
  start_required_thread([&] { is_denied = open_as_user(); }).join();
  return is_denied;
}

}  // namespace bootcache
