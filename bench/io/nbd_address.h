#pragma once

#include "common/nbd_uri.h"
#include "common/os/socket.h"

namespace bootcache::bench {

// Returns nbd://HOST:PORT, followed by /EXPORT unless `export_name` is empty.
std::string format_nbd_tcp_uri(const NetworkAddress& address, std::string_view export_name = "");

struct NbdUri {
  std::string export_name;
  std::string socket_path;  // Empty for TCP.
  NetworkAddress tcp_address;
};

// Parses a result of format_nbd_tcp_uri or format_nbd_unix_uri.
Result<NbdUri> parse_nbd_uri(std::string_view text);

}  // namespace bootcache::bench
