#include "common/os/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <boost/asio/ip/address.hpp>
#include <memory>

#include "common/text.h"

namespace bootcache {
namespace {

using AddressList = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

Result<AddressList> look_up_address(const NetworkAddress& address) {
  const addrinfo hints = {.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(),
                                      &hints, &entries)) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host '{}': {}", address.host,
                      ::gai_strerror(error));
  }
  return AddressList(entries, &::freeaddrinfo);
}

// Returns a socket for the first resolved address on which `set_up_socket` succeeds.
Result<FileDescriptor> open_tcp_socket(const NetworkAddress& address, std::string_view operation,
                                       bool (*set_up_socket)(const FileDescriptor&,
                                                             const addrinfo&)) {
  const AddressList entries = TRY(look_up_address(address));
  int error_number = 0;
  for (const addrinfo* entry = entries.get(); entry != nullptr; entry = entry->ai_next) {
    FileDescriptor socket(::socket(entry->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (socket && set_up_socket(socket, *entry)) return socket;
    error_number = errno;
  }
  return make_system_error(error_number,
                           fmt::format("cannot {} {}", operation, address.to_string()));
}

bool bind_reusable_address(const FileDescriptor& socket, const addrinfo& entry) {
  return set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1) &&
         ::bind(socket.get(), entry.ai_addr, entry.ai_addrlen) == 0;
}

Result<sockaddr_un> make_unix_address(const std::string& path) {
  sockaddr_un address = {.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "socket path '{}' is too long: {} bytes, and the limit is {}; use a shorter "
                      "directory or name",
                      path, path.size(), sizeof(address.sun_path) - 1);
  }
  path.copy(address.sun_path, path.size());
  return address;
}

}  // namespace

std::string NetworkAddress::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

Result<NetworkAddress> parse_network_address(std::string_view text) {
  if (const std::size_t colon = text.rfind(':'); colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
    if (is_bracketed) host = host.substr(1, host.size() - 2);
    std::uint16_t port = 0;
    if (parse_integer(text.substr(colon + 1), port) && !host.empty() &&
        host.find_first_of(is_bracketed ? " /[]" : " /[]:") == std::string_view::npos) {
      return NetworkAddress{std::string(host), port};
    }
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid address '{}': expected HOST:PORT, such as 192.0.2.1:7100 or [::1]:7100", text);
}

bool is_ip_address(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error;
}

Result<IpAddresses> resolve_host_name(const std::string& host) {
  const AddressList entries = TRY(look_up_address({host}));
  IpAddresses addresses;
  for (const addrinfo* entry = entries.get(); entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (const int error = ::getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(),
                                        nullptr, 0, NI_NUMERICHOST)) {
      return make_error(ErrorCode::kUnavailable, "cannot format an address of host '{}': {}", host,
                        ::gai_strerror(error));
    }
    addresses.emplace_back(text.data());
  }
  return addresses;
}

Result<FileDescriptor> listen_on_tcp(const NetworkAddress& address) {
  return open_tcp_socket(
      address, "listen on", [](const FileDescriptor& socket, const addrinfo& entry) {
        return bind_reusable_address(socket, entry) && ::listen(socket.get(), SOMAXCONN) == 0;
      });
}

Result<FileDescriptor> connect_to_tcp(const NetworkAddress& address) {
  return open_tcp_socket(address, "connect to",
                         [](const FileDescriptor& socket, const addrinfo& entry) {
                           return set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1) &&
                                  ::connect(socket.get(), entry.ai_addr, entry.ai_addrlen) == 0;
                         });
}

Result<FileDescriptor> reserve_loopback_port() {
  return open_tcp_socket({"127.0.0.1", 0}, "reserve a port on", bind_reusable_address);
}

Result<std::uint16_t> get_local_port(const FileDescriptor& socket) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in6 address{};
  socklen_t length = sizeof(address);
  if (::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &length) != 0) {
    return make_errno_error("cannot get the address of socket {}", socket.get());
  }
  return ntohs(address.sin6_port);
}

Result<FileDescriptor> listen_on_unix(const std::string& path, unsigned mode) {
  const sockaddr_un address = TRY(make_unix_address(path));
  ::unlink(path.c_str());
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket ||
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      ::chmod(path.c_str(), mode) != 0 || ::listen(socket.get(), SOMAXCONN) != 0) {
    return make_errno_error("cannot listen on '{}'", path);
  }
  return socket;
}

Result<FileDescriptor> connect_to_unix(const std::string& path) {
  const sockaddr_un address = TRY(make_unix_address(path));
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket ||
      ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_errno_error("cannot connect to '{}'", path);
  }
  return socket;
}

Result<SocketPair> create_socket_pair(int flags) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | flags, 0, sockets.data()) != 0)
    return make_errno_error("cannot create a socket pair");
  return SocketPair{FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

void raise_file_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace bootcache
