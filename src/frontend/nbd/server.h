#pragma once

#include <string_view>

#include "frontend/frontend.h"
#include "frontend/socket_stream.h"

namespace bootcache::nbd {

// Serves one NBD client until its input ends and its requests are complete. Returns an error if the
// client violated the protocol. docs/frontends.md lists the supported features.
Task<Status> serve_connection(SocketStream& stream, std::string_view export_name,
                              DeviceProvider& provider);

// Returns whether the unread input of `stream` ends with NBD_CMD_DISC.
bool has_unread_disconnect_request(const SocketStream& stream);

}  // namespace bootcache::nbd
