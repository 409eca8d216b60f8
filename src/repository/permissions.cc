#include "repository/permissions.h"

#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "common/log.h"
#include "common/os/file_system.h"
#include "common/text.h"
#include "repository/catalog/object_names.h"

namespace bootcache {
namespace {

constexpr auto kUnchangedOwner = static_cast<uid_t>(-1);
constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";

Result<gid_t> parse_group(const std::string& text) {
  if (const group* entry = ::getgrnam(text.c_str())) return entry->gr_gid;
  if (gid_t group_id = 0; parse_integer(text, group_id)) return group_id;
  return make_error(ErrorCode::kInvalidArgument, "invalid --group '{}': no such group", text);
}

gid_t select_default_group(const std::string& directory) {
  if (struct stat attributes{};
      ::stat(directory.c_str(), &attributes) == 0 && (attributes.st_mode & S_ISGID) != 0) {
    return attributes.st_gid;
  }
  const group* service = ::getgrnam(kServiceAccountName);
  const bool is_usable =
      service != nullptr && (::geteuid() == 0 || ::group_member(service->gr_gid) != 0);
  return is_usable ? service->gr_gid : ::getegid();
}

// Changes only what differs, because a caller that may write to `path` need not own it.
Status set_group_and_mode(const std::string& path, const struct stat& attributes, gid_t group_id,
                          mode_t mode) {
  if ((attributes.st_gid != group_id && ::chown(path.c_str(), kUnchangedOwner, group_id) != 0) ||
      ((attributes.st_mode & ALLPERMS) != mode && ::chmod(path.c_str(), mode) != 0)) {
    return make_errno_error("cannot set group={} and mode={:04o} on '{}'", group_id, mode, path);
  }
  return {};
}

bool has_acl(const std::string& path, const char* name) {
  return ::getxattr(path.c_str(), name, nullptr, 0) > 0;
}

Status remove_acl(const std::string& path, const char* name) {
  if (::removexattr(path.c_str(), name) == 0) return {};
  return make_errno_error("cannot remove the ACL {} of '{}'", name, path);
}

// Removes the POSIX ACL of `path` if it grants access to a further user or group, and returns
// the mode bits of the owning group. With an ACL, `mode` has those of its mask instead.
Result<mode_t> remove_granting_acl(const std::string& path, mode_t mode) {
  Bytes acl(XATTR_SIZE_MAX);
  acl.resize(std::max<ssize_t>(::getxattr(path.c_str(), kAccessAcl, acl.data(), acl.size()), 0));
  bool grants_access = false;
  mode_t group_mode = mode & S_IRWXG;
  posix_acl_xattr_entry entry{};
  for (std::size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, &acl[offset], sizeof(entry));
    grants_access |= (entry.e_tag == ACL_USER || entry.e_tag == ACL_GROUP) && entry.e_perm != 0;
    if (entry.e_tag == ACL_GROUP_OBJ) group_mode &= entry.e_perm * S_IXGRP;
  }
  if (grants_access) TRY(remove_acl(path, kAccessAcl));
  return group_mode;
}

std::optional<struct stat> get_catalog_attributes(const std::string& directory) {
  // A deleted catalog is rebuilt from its claim files.
  for (const std::string& object : {std::string(kCatalogObject), get_claim_object(1)}) {
    struct stat attributes{};
    if (::stat(fmt::format("{}/{}", directory, object).c_str(), &attributes) == 0) {
      return attributes;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<gid_t> restrict_repository_to_group(const std::string& directory,
                                           const std::optional<std::string>& group) {
  const gid_t group_id = group ? TRY(parse_group(*group)) : select_default_group(directory);
  FileSystem& file_system = get_posix_file_system();
  ::umask(S_IWGRP | S_IWOTH);  // The daemons must be able to traverse new parent directories.
  TRY(file_system.create_directories(directory, S_IRWXU | S_IRGRP | S_IXGRP));
  struct stat attributes{};
  if (::stat(directory.c_str(), &attributes) != 0) {
    return make_errno_error("cannot examine '{}'", directory);
  }
  const bool had_default_acl = has_acl(directory, kDefaultAcl);
  const bool had_access_acl = has_acl(directory, kAccessAcl);
  // The kernel ignores the umask under any default ACL.
  if (had_default_acl) TRY(remove_acl(directory, kDefaultAcl));
  const mode_t group_mode = TRY(remove_granting_acl(directory, attributes.st_mode));
  if (had_default_acl || had_access_acl != has_acl(directory, kAccessAcl)) {
    log_warning("repository_acl_removed",
                "path={} fix=\"accounts that used the ACL must join the group, and writers also "
                "need `chmod -R g+w`\"",
                directory);
  }
  // A group keeps the write access that it has, but does not take over another group's.
  const mode_t group_write = attributes.st_gid == group_id ? group_mode & S_IWGRP : 0;
  // A closed directory also protects files that inherit an ACL on the file server.
  TRY(set_group_and_mode(directory, attributes, group_id,
                         (attributes.st_mode & ALLPERMS & ~(S_IRWXG | S_IRWXO)) | S_ISGID |
                             S_IRGRP | S_IXGRP | group_write));

  const mode_t file_mode = S_IRUSR | S_IWUSR | S_IRGRP | group_write;
  ::umask(~file_mode & ACCESSPERMS);
  for (const std::string& name : TRY(file_system.list_directory(directory))) {
    if (!is_content_object(name) && !name.starts_with(kCatalogObject)) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    if (::lstat(path.c_str(), &attributes) != 0 || !S_ISREG(attributes.st_mode)) continue;
    TRY(remove_granting_acl(path, attributes.st_mode));
    TRY(set_group_and_mode(path, attributes, group_id, file_mode));
  }
  return group_id;
}

void inherit_catalog_permissions(const std::string& directory) {
  if (const auto catalog = get_catalog_attributes(directory)) ::umask(~catalog->st_mode & 0066);
  std::ignore = inherit_catalog_group(directory);
}

Status inherit_catalog_group(const std::string& directory) {
  const std::optional<struct stat> catalog = get_catalog_attributes(directory);
  struct stat attributes{};
  if (!catalog || (catalog->st_mode & (S_IRGRP | S_IROTH)) != S_IRGRP ||
      ::stat(directory.c_str(), &attributes) != 0) {
    return {};
  }
  const gid_t file_group_id = (attributes.st_mode & S_ISGID) != 0 ? attributes.st_gid : ::getegid();
  if (file_group_id == catalog->st_gid) return {};
  mode_t mode = (attributes.st_mode & ALLPERMS) | S_ISGID | S_IRGRP | S_IXGRP;
  if (attributes.st_gid != catalog->st_gid) mode &= ~S_IWGRP;
  const Status status = set_group_and_mode(directory, attributes, catalog->st_gid, mode);
  if (status) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "new files would get group ID {0} instead of the catalog's, so the daemons could "
      "not read them ({2}); run `bootcache cluster init --group {1}` as root",
      file_group_id, catalog->st_gid, status.error().message);
}

bool is_world_readable(const std::string& directory) {
  struct stat attributes{};
  const std::optional<struct stat> catalog = get_catalog_attributes(directory);
  return ::stat(directory.c_str(), &attributes) == 0 && (attributes.st_mode & S_IXOTH) != 0 &&
         catalog && (catalog->st_mode & S_IROTH) != 0;
}

Error explain_repository_error(Error error) {
  if (error.code != ErrorCode::kPermissionDenied) return error;
  error.message +=
      ::geteuid() == 0
          ? "; the mount is probably read-only or has root_squash: export the repository to this "
            "host with rw,no_root_squash, or run the command as a user who owns its directory and "
            "is in its group"
          : "; run the command as the owner of the repository's directory";
  return error;
}

}  // namespace bootcache
