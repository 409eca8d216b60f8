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

  // Returns a task that gives the listening socket. The task retries while the host name cannot be
  // resolved or no interface has the address. Blocks for up to kListenLookupTimeout.
  Result<Task<FileDescriptor>> listen_on_address(const NetworkAddress& address);

  // Returns the addresses whose tasks from listen_on_address are still retrying.
  [[nodiscard]] const std::set<std::string>& get_unbound_addresses() const {
    return unbound_addresses_;
  }

 private:
  using Lookup = Future<Result<IpAddresses>>;

  static constexpr Duration kListenLookupTimeout = 1s;

  Lookup start_lookup(const std::string& host);
  Task<FileDescriptor> retry_listening(NetworkAddress address);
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
