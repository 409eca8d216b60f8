#pragma once

#include <string>
#include <string_view>

#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/os/file_descriptor.h"

namespace bootcache {

struct HttpResponse {
  unsigned status_code = 200;
  std::string body;  // Plain text.
};

using HttpHandler = Function<HttpResponse(std::string_view path)>;

// Answers GET and HEAD requests on the listening TCP socket `listener` until it is cancelled.
// The number of connections, their duration and the request size are bounded.
Task<> serve_http(AsioEventLoop& loop, FileDescriptor listener, HttpHandler handler);

}  // namespace bootcache
