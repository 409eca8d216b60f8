#pragma once

#include <memory>
#include <string_view>

#include "frontend/frontend.h"
#include "frontend/nbd/messages.h"
#include "frontend/socket_stream.h"

namespace bootcache::nbd {

struct NegotiatedExport {
  std::unique_ptr<BlockDevice> device;  // Null if the client left without opening the export.
  Extensions extensions;
};

// Runs the fixed newstyle handshake. Only NBD_OPT_GO and NBD_OPT_EXPORT_NAME open the device, for
// `export_name` or the empty name.
Task<Result<NegotiatedExport>> negotiate_export(SocketStream& stream, std::string_view export_name,
                                                DeviceProvider& provider);

}  // namespace bootcache::nbd
