#pragma once

#include <functional>
#include <vector>

#include "common/os/socket.h"

namespace bootcache::bench {

// Gives each daemon of a one-machine storm an address. Use it from the main thread only.
class DaemonNetwork {
 public:
  static constexpr std::size_t kMaxDaemonCount = 4000;

  // Reserves free loopback ports, which stay reserved while a daemon restarts.
  static Result<DaemonNetwork> create_loopback_network(std::size_t daemon_count);

  // Moves this thread, and the threads and processes that it starts later, into a private network
  // namespace that routes between one further namespace per daemon. The machine's own network is
  // not modified. Requires CAP_SYS_ADMIN, if only in a user namespace, and the `ip` program.
  static Result<DaemonNetwork> create_private_network(std::size_t daemon_count);

  // Every daemon can reach this address, whatever the partition.
  [[nodiscard]] NetworkAddress get_array_address() const { return addresses_.back(); }
  [[nodiscard]] NetworkAddress get_service_address(std::size_t daemon_index) const;
  [[nodiscard]] NetworkAddress get_metrics_address(std::size_t daemon_index) const;

  // Calls `function` so that the processes it starts can listen on the daemon's addresses.
  Status run_in_namespace(std::size_t daemon_index, const std::function<Status()>& function) const;

  // Silently drops all packets between the daemons for which `is_separated` is true and the others.
  // Precondition: this is a private network.
  Status partition_daemons(const std::function<bool(std::size_t daemon_index)>& is_separated) const;

  // Limits what the daemon sends, and what it receives, with a token bucket each. Requires the `tc`
  // program. Precondition: this is a private network.
  Status limit_bandwidth(std::size_t daemon_index, std::uint64_t bytes_per_second) const;

 private:
  Status add_daemon_namespace();

  // The service and metrics address of each daemon, then the address of the array.
  std::vector<NetworkAddress> addresses_;
  std::vector<FileDescriptor> port_reservations_;
  FileDescriptor router_namespace_;
  std::vector<FileDescriptor> daemon_namespaces_;
};

}  // namespace bootcache::bench
