#pragma once

#include <string>

#include "common/socket.h"

namespace bootcache::bench {

struct NbdUri {
  std::string export_name;
  std::string socket_path;  // Empty for TCP.
  NetworkAddress tcp_address;
};

// Parses nbd://HOST:PORT[/EXPORT] or nbd+unix:///[EXPORT]?socket=PATH, with percent-encoding.
Result<NbdUri> parse_nbd_uri(std::string_view text);

}  // namespace bootcache::bench
