#pragma once

#include <string_view>

#include "frontend/frontend.h"
#include "frontend/socket_stream.h"
#include "frontend/vhost_user/message.h"

namespace bootcache::vhost_user {

// Serves one vhost-user-blk client until its input ends and its requests are complete. The first
// message opens the device. Returns an error if that fails or if the client violates the protocol.
// A guest's error stops only its queue.
// `is_guest_paused` says whether the client has stopped all of its queues.
Task<Status> serve_connection(SocketStream& stream, Message first_message,
                              std::string_view export_name, DeviceProvider& provider,
                              bool& is_guest_paused);

}  // namespace bootcache::vhost_user
