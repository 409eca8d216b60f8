#pragma once

#include <functional>
#include <vector>

#include "common/socket.h"

namespace bootcache::bench {

// Gives each daemon of a one-machine storm an address. Use it from the main thread only.
class DaemonNetwork {
 public:
  static constexpr std::size_t kMaxDaemonCount = 4000;

  // Uses a loopback address derived from the process id, so concurrent storms do not collide.
  DaemonNetwork() = default;

  // Moves this thread, and the threads and processes that it starts later, into a private network
  // namespace that routes between one further namespace per daemon. The machine's own network is
  // not modified. Requires CAP_SYS_ADMIN, if only in a user namespace, and the `ip` program.
  static Result<DaemonNetwork> create_private_network(std::size_t daemon_count);

  // Returns an address of this process that every daemon can reach.
  [[nodiscard]] std::string get_shared_host() const;
  [[nodiscard]] NetworkAddress get_service_address(std::size_t daemon_index) const;
  [[nodiscard]] NetworkAddress get_metrics_address(std::size_t daemon_index) const;

  // Calls `function` so that the processes it starts can listen on the daemon's addresses.
  Status run_in_namespace(std::size_t daemon_index, const std::function<Status()>& function) const;

  // Silently drops all packets between the daemons for which `is_separated` is true and the others.
  // Precondition: this is a private network.
  Status partition_daemons(const std::function<bool(std::size_t daemon_index)>& is_separated) const;

 private:
  Status add_daemon_namespace();

  FileDescriptor router_namespace_;
  std::vector<FileDescriptor> daemon_namespaces_;
};

}  // namespace bootcache::bench
