#pragma once

#include <map>
#include <set>
#include <string>

#include "array/detachable_pool.h"
#include "common/os/socket.h"

namespace bootcache {

// Resolves host names, and uses a name's last known addresses while DNS fails or is slow.
// docs/formats/host-addresses.md specifies the file that keeps them across a restart.
class HostResolver {
 public:
  // With an empty `cache_path`, the addresses are kept only in memory.
  HostResolver(EventLoop& loop, std::string cache_path);

  // Fails only if the lookup fails and `host` has no known address.
  Task<Result<IpAddresses>> resolve_host(std::string host);

  using ServeFunction = Function<Task<>(FileDescriptor listener)>;

  // Returns a task that runs `serve_listener` for each IP address of the host until it is
  // cancelled. The task retries while the host name cannot be resolved or no interface has an
  // address. Blocks for up to kListenLookupTimeout.
  Result<Task<>> listen_on_address(const NetworkAddress& address, ServeFunction serve_listener);

  // Returns the addresses whose tasks from listen_on_address have no socket yet.
  [[nodiscard]] const std::set<std::string>& get_unbound_addresses() const {
    return unbound_addresses_;
  }

 private:
  using Lookup = Future<Result<IpAddresses>>;
  using Listeners = std::map<std::string, FileDescriptor>;  // By IP address.

  static constexpr Duration kListenLookupTimeout = 1s;

  // Replaces `listeners` with one for each address; those that cannot be bound are closed.
  static Status open_listeners(const IpAddresses& addresses, std::uint16_t port,
                               Listeners& listeners);

  Lookup start_lookup(const std::string& host);
  Task<> run_listeners(NetworkAddress address, Listeners listeners, ServeFunction serve_listener);
  void record_addresses(const std::string& host, const IpAddresses& addresses);
  Task<> save_addresses();

  EventLoop& loop_;
  std::string cache_path_;
  std::map<std::string, IpAddresses> known_addresses_;
  std::set<std::string> unbound_addresses_;
  std::map<std::string, Lookup> pending_lookups_;
  bool has_unsaved_addresses_ = false;
  DetachablePool lookup_threads_;
  DetachablePool file_thread_;
  TaskScope lookup_tasks_;
  TaskScope save_task_;
};

}  // namespace bootcache
