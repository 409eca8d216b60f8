#pragma once

#include <string_view>

#include "frontend/frontend.h"
#include "frontend/nbd/connection_group.h"
#include "frontend/socket_stream.h"

namespace bootcache::nbd {

// Serves one NBD client until its input ends and its requests are complete. Returns an error if the
// client violated the protocol. `group` has the connections of `provider`. docs/frontends.md lists
// the supported features.
Task<Status> serve_connection(SocketStream& stream, std::string_view export_name,
                              DeviceProvider& provider, ConnectionGroup& group);

}  // namespace bootcache::nbd
