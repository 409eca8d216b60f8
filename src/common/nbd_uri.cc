#include "common/nbd_uri.h"

#include <fmt/format.h>

#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace bootcache {

bool is_nbd_uri(std::string_view location) {
  const std::string_view protocol = location.substr(0, location.find_first_of("+:"));
  return (protocol == "nbd" || protocol == "nbds") && location.find("://") != std::string::npos;
}

std::optional<std::string> find_nbd_host_name(std::string_view uri) {
  const auto url = boost::urls::parse_uri(uri);
  if (!url || url->scheme() != "nbd" || url->host_type() != boost::urls::host_type::name ||
      url->encoded_host().empty()) {
    return std::nullopt;
  }
  return url->host();
}

std::string replace_nbd_host_name(std::string_view uri, std::string_view ip_address) {
  const auto name = boost::urls::parse_uri(uri)->encoded_host();
  // Boost's set_host does not accept an IPv6 zone.
  std::string host = boost::urls::encode(ip_address, boost::urls::unreserved_chars + ':');
  if (host.find(':') != std::string::npos) host = fmt::format("[{}]", host);
  return std::string(uri).replace(name.data() - uri.data(), name.size(), host);
}

std::string encode_uri_path(std::string_view path) {
  return boost::urls::encode(path, boost::urls::unreserved_chars + '/' - '~');
}

std::string format_nbd_unix_uri(std::string_view socket_path, std::string_view export_name) {
  return fmt::format("nbd+unix:///{}?socket={}", encode_uri_path(export_name),
                     encode_uri_path(socket_path));
}

}  // namespace bootcache
