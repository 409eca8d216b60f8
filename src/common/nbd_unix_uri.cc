#include "common/nbd_unix_uri.h"

#include <fmt/core.h>

#include <cctype>
#include <cstring>

namespace bootcache {

std::string format_nbd_uri(const std::string& export_name, const std::string& socket_path) {
  std::string uri = fmt::format("nbd+unix:///{}?socket=", export_name);
  for (const unsigned char character : socket_path) {
    const bool is_safe =
        (character < 0x80 && std::isalnum(character)) || std::strchr("/._-", character);
    uri += is_safe ? std::string(1, character) : fmt::format("%{:02X}", character);
  }
  return uri;
}

}  // namespace bootcache
