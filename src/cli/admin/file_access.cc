#include "cli/admin/file_access.h"

#include <grp.h>
#include <linux/limits.h>

#include <algorithm>
#include <vector>

namespace bootcache {

Result<struct stat> get_file_status(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return make_errno_error("cannot examine '{}'", path);
  return status;
}

bool has_permission(const passwd& user, const struct stat& file, unsigned permission) {
  if (user.pw_uid == 0) return true;
  if (user.pw_uid == file.st_uid) return (file.st_mode & (permission << 6)) != 0;
  std::vector<gid_t> groups(NGROUPS_MAX);
  int group_count = NGROUPS_MAX;
  ::getgrouplist(user.pw_name, user.pw_gid, groups.data(), &group_count);
  groups.resize(group_count);
  const bool is_member = std::ranges::count(groups, file.st_gid) > 0;
  return (file.st_mode & (is_member ? permission << 3 : permission)) != 0;
}

}  // namespace bootcache
