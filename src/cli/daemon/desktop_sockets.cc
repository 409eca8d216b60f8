#include "cli/daemon/desktop_sockets.h"

#include <grp.h>
#include <sys/stat.h>

#include "cli/daemon/descriptor_store.h"
#include "common/bytes.h"
#include "common/os/socket.h"
#include "common/text.h"

namespace bootcache {
namespace {

// A path can contain characters that systemd refuses in a name.
std::string make_store_name(const std::string& path) {
  return fmt::format("desktop-{:016x}", compute_checksum(to_bytes(path)));
}

std::string make_connection_store_name(const std::string& path) {
  return make_store_name(path) + "-connection";
}

}  // namespace

Result<gid_t> find_socket_group(const std::string& group) {
  errno = 0;
  if (const struct group* entry = ::getgrnam(group.c_str())) return entry->gr_gid;
  const int error_number = errno;
  gid_t number = 0;
  if (parse_integer(group, number)) return number;
  if (error_number != 0 && error_number != ENOENT) {
    // The failure of a directory service can be transient, so it is not a configuration error.
    return make_system_error(error_number, fmt::format("cannot look up group '{}'", group));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "--socket-group: group '{}' does not exist; name the group that QEMU runs as, "
                    "such as libvirt-qemu",
                    group);
}

DesktopSockets::DesktopSockets(std::optional<gid_t> group)
    : group_(group), inherited_sockets_(take_stored_descriptors()) {}

Result<FileDescriptor> DesktopSockets::open_listening_socket(const std::string& path,
                                                             FrontendProtocol protocol) {
  const bool is_stored = protocol == FrontendProtocol::kNbd;
  FileDescriptor socket = take_inherited_socket(make_store_name(path));
  if (!socket || ::access(path.c_str(), F_OK) != 0) {
    remove_stored_descriptor(make_store_name(path));
    socket = TRY(listen_on_unix(path));
    if (is_stored) store_descriptor(make_store_name(path), socket);
  } else if (!is_stored) {
    remove_stored_descriptor(make_store_name(path));
  }
  TRY(set_access_rights(path));
  return socket;
}

void DesktopSockets::preserve_connection(const std::string& path, const FileDescriptor& socket) {
  store_descriptor(make_connection_store_name(path), socket);
}

FileDescriptor DesktopSockets::take_preserved_connection(const std::string& path) {
  const std::string name = make_connection_store_name(path);
  FileDescriptor socket = take_inherited_socket(name);
  // A copy in the store would hide this process's exit from the client.
  if (socket) remove_stored_descriptor(name);
  return socket;
}

void DesktopSockets::remove_socket(const std::string& path) {
  remove_stored_descriptor(make_store_name(path));
  remove_stored_descriptor(make_connection_store_name(path));
  ::unlink(path.c_str());
}

void DesktopSockets::close_unused_sockets() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, socket] : inherited_sockets_) remove_stored_descriptor(name);
  inherited_sockets_.clear();
}

FileDescriptor DesktopSockets::take_inherited_socket(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  auto entry = inherited_sockets_.extract(name);
  return entry ? std::move(entry.mapped()) : FileDescriptor();
}

Status DesktopSockets::set_access_rights(const std::string& path) const {
  if ((group_ && ::chown(path.c_str(), static_cast<uid_t>(-1), *group_) != 0) ||
      ::chmod(path.c_str(), group_ ? 0660 : 0600) != 0) {
    return make_errno_error("cannot set the access rights of socket '{}'", path);
  }
  return {};
}

}  // namespace bootcache
