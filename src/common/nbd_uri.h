#pragma once

#include <string>
#include <string_view>

#include "common/os/socket.h"

namespace bootcache {

// Returns whether `location` has an NBD scheme, such as nbd:// or nbd+unix://.
bool is_nbd_uri(std::string_view location);

// Percent-encodes every byte of `path` except ASCII letters, digits and "/._-".
std::string encode_uri_path(std::string_view path);

// Returns nbd://HOST:PORT, followed by /EXPORT unless `export_name` is empty.
std::string format_nbd_tcp_uri(const NetworkAddress& address, std::string_view export_name = "");
std::string format_nbd_unix_uri(std::string_view socket_path, std::string_view export_name);

struct NbdUri {
  std::string export_name;
  std::string socket_path;  // Empty for TCP.
  NetworkAddress tcp_address;
};

// Parses a result of either format function.
Result<NbdUri> parse_nbd_uri(std::string_view text);

}  // namespace bootcache
