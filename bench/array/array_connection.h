#pragma once

#include "bench/array/array_model.h"
#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/os/file_descriptor.h"

namespace bootcache::bench {

// Serves one read-only NBD client until it disconnects. This server shares only the protocol's
// constants with the product's, so that a defect cannot hide by being on both sides of a test.
Task<> serve_array_connection(AsioEventLoop& loop, ArrayModel& model, FileDescriptor socket);

}  // namespace bootcache::bench
