#pragma once

#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/result.h"

namespace bootcache {

// Makes SIGTERM and SIGINT request termination, and ignores SIGPIPE. If the process is still
// running `timeout` after the first request, it exits with code 1, even if all of its threads are
// blocked. Call it once, before the functions below.
Status install_termination_handlers(Duration timeout);

// Has the effect of SIGTERM. Async-signal-safe.
void request_termination();

bool is_termination_requested();
Task<> wait_for_termination_request(AsioEventLoop& loop);

}  // namespace bootcache
