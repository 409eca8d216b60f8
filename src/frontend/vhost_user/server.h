#pragma once

#include <string_view>

#include "frontend/frontend.h"
#include "frontend/socket_stream.h"
#include "frontend/vhost_user/message.h"

namespace bootcache::vhost_user {

// Serves one vhost-user-blk client until its input ends and its requests are complete. The first
// message opens the device. Returns an error if that fails or if the client violates the protocol.
// A guest's error stops only its queue.
// `is_transferable` says whether another process could continue the connection: no message is in
// progress, and the device is stopped, so that the client sends its whole state at the next start.
Task<Status> serve_connection(SocketStream& stream, Message first_message,
                              std::string_view export_name, DeviceProvider& provider,
                              bool& is_transferable);

}  // namespace bootcache::vhost_user
