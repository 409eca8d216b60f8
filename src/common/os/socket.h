#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace bootcache {

// A host name or IP address with a TCP port.
struct NetworkAddress {
  std::string host;
  std::uint16_t port = 0;

  // Returns "host:port", or "[host]:port" for an IPv6 address.
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const NetworkAddress&) const = default;
};

// Parses the output of NetworkAddress::to_string. It does not resolve the host name.
Result<NetworkAddress> parse_network_address(std::string_view text);

// IPv4 or IPv6 addresses in numeric form.
using IpAddresses = std::vector<std::string>;

bool is_ip_address(const std::string& host);

// Blocks for as long as the system's resolver does. The result is not empty.
Result<IpAddresses> resolve_host_name(const std::string& host);

// The functions below block, and return blocking close-on-exec sockets.

// Port 0 selects a free port; see get_local_port.
Result<FileDescriptor> listen_on_tcp(const NetworkAddress& address);
// The socket has TCP_NODELAY set.
Result<FileDescriptor> connect_to_tcp(const NetworkAddress& address);
// Binds a free TCP port of 127.0.0.1 without listening. While the result is open, the kernel
// assigns the port to no other socket, but a server with SO_REUSEADDR can listen on it.
Result<FileDescriptor> reserve_loopback_port();
Result<std::uint16_t> get_local_port(const FileDescriptor& socket);

// Replaces any file at `path`. The socket file has permissions `mode` before it accepts
// connections.
Result<FileDescriptor> listen_on_unix(const std::string& path, unsigned mode = 0600);
Result<FileDescriptor> connect_to_unix(const std::string& path);

struct SocketPair {
  FileDescriptor client;
  FileDescriptor server;
};

// Returns two connected Unix stream sockets. `flags` may be SOCK_NONBLOCK.
Result<SocketPair> create_socket_pair(int flags = 0);

// Returns false, and sets errno, on failure. `value` is an int for most options.
template <typename T>
bool set_socket_option(const FileDescriptor& socket, int level, int option, const T& value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

// Raises the soft limit on open files to the hard limit.
void raise_file_descriptor_limit();

}  // namespace bootcache
