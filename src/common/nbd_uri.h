#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace bootcache {

// Returns whether `location` has an NBD scheme, such as nbd:// or nbd+unix://.
bool is_nbd_uri(std::string_view location);

// Returns the host of an nbd:// URI, unless it is an IP address.
std::optional<std::string> find_nbd_host_name(std::string_view uri);
// Precondition: find_nbd_host_name(uri) has a value.
std::string replace_nbd_host_name(std::string_view uri, std::string_view ip_address);

// Percent-encodes every byte of `path` except ASCII letters, digits and "/._-".
std::string encode_uri_path(std::string_view path);

std::string format_nbd_unix_uri(std::string_view socket_path, std::string_view export_name);

}  // namespace bootcache
