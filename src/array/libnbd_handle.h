#pragma once

#include <libnbd.h>

#include <memory>
#include <string_view>

namespace bootcache {

using LibnbdHandle = std::unique_ptr<nbd_handle, decltype(&::nbd_close)>;

// Returns null on failure.
inline LibnbdHandle create_libnbd_handle() { return {::nbd_create(), &::nbd_close}; }

// Describes the last libnbd failure of this thread. The result is valid until its next libnbd call.
inline std::string_view get_libnbd_error() {
  const char* message = ::nbd_get_error();
  return message != nullptr ? message : "the server closed the connection";
}

}  // namespace bootcache
