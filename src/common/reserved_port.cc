#include "common/reserved_port.h"

#include <netinet/in.h>
#include <sys/socket.h>

namespace bootcache {

Result<FileDescriptor> reserve_loopback_port() {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  const sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (!socket ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_errno_error("cannot reserve a loopback port");
  }
  return socket;
}

}  // namespace bootcache
