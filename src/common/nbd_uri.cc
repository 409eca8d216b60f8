#include "common/nbd_uri.h"

#include <fmt/format.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace bootcache {

bool is_nbd_uri(std::string_view location) {
  const std::string_view protocol = location.substr(0, location.find_first_of("+:"));
  return (protocol == "nbd" || protocol == "nbds") && location.find("://") != std::string::npos;
}

std::string encode_uri_path(std::string_view path) {
  return boost::urls::encode(path, boost::urls::unreserved_chars + '/' - '~');
}

std::string format_nbd_unix_uri(std::string_view socket_path, std::string_view export_name) {
  return fmt::format("nbd+unix:///{}?socket={}", encode_uri_path(export_name),
                     encode_uri_path(socket_path));
}

}  // namespace bootcache
