#include "bench/io/nbd_address.h"

#include "common/text.h"

namespace bootcache::bench {
namespace {

constexpr std::string_view kTcpScheme = "nbd://";
constexpr std::string_view kUnixScheme = "nbd+unix://";
constexpr std::string_view kSocketQuery = "?socket=";

std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    unsigned char value = 0;
    const bool is_escape =
        text.size() >= 3 && text.front() == '%' && parse_integer(text.substr(1, 2), value, 16);
    decoded.push_back(is_escape ? static_cast<char>(value) : text.front());
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return decoded;
}

std::string decode_export_name(std::string_view path) {
  return decode_percent_escapes(path.substr(path.empty() ? 0 : 1));
}

}  // namespace

std::string format_nbd_tcp_uri(const NetworkAddress& address, std::string_view export_name) {
  return fmt::format("{}{}{}{}", kTcpScheme, address.to_string(), export_name.empty() ? "" : "/",
                     encode_uri_path(export_name));
}

Result<NbdUri> parse_nbd_uri(std::string_view text) {
  if (text.starts_with(kTcpScheme)) {
    text.remove_prefix(kTcpScheme.size());
    const std::string_view authority = text.substr(0, text.find('/'));
    const NetworkAddress address = TRY(parse_network_address(authority));
    return NbdUri{.export_name = decode_export_name(text.substr(authority.size())),
                  .tcp_address = address};
  }
  if (const std::size_t query = text.find(kSocketQuery);
      text.starts_with(kUnixScheme) && query != std::string_view::npos) {
    return NbdUri{
        .export_name = decode_export_name(text.substr(0, query).substr(kUnixScheme.size())),
        .socket_path = decode_percent_escapes(text.substr(query + kSocketQuery.size()))};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid NBD URI '{}': expected nbd://HOST:PORT/EXPORT or nbd+unix:///EXPORT?socket=PATH",
      text);
}

}  // namespace bootcache::bench
