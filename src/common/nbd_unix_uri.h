#pragma once

#include <string>

namespace bootcache {

// Returns the nbd+unix:// URI of an export. Only `socket_path` is percent-encoded.
std::string format_nbd_uri(const std::string& export_name, const std::string& socket_path);

}  // namespace bootcache
