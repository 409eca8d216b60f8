#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "frontend/frontend.h"

namespace bootcache {

// Resolves the value of --socket-group, a group name or number.
Result<gid_t> find_socket_group(const std::string& group);

// Creates sockets that only the agent's user and `group` can connect to. Under systemd, it keeps a
// copy of each NBD socket in the service's file descriptor store, so that a QEMU that reconnects
// while the agent restarts waits in the listen queue instead of backing off. A running vhost-user
// guest must not wait there: a stop of the service would reset its connection, after which QEMU 7.2
// never negotiates again.
class DesktopSockets final : public SocketProvider {
 public:
  // Takes the sockets that systemd passed. Construct it before any thread starts.
  explicit DesktopSockets(std::optional<gid_t> group);

  Result<FileDescriptor> open_listening_socket(const std::string& path,
                                               FrontendProtocol protocol) override;
  void preserve_connection(const std::string& path, const FileDescriptor& socket) override;
  FileDescriptor take_preserved_connection(const std::string& path) override;
  void remove_socket(const std::string& path) override;

  // Closes the passed sockets that no desktop has opened, whose clients would wait indefinitely.
  void close_unused_sockets();

 private:
  FileDescriptor take_inherited_socket(const std::string& name);
  [[nodiscard]] Status set_access_rights(const std::string& path) const;

  std::optional<gid_t> group_;
  std::mutex mutex_;
  std::map<std::string, FileDescriptor> inherited_sockets_;  // By name in the store.
};

}  // namespace bootcache
