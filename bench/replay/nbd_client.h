#pragma once

#include "bench/replay/disk_client.h"

namespace bootcache::bench {

// Connects to nbd://HOST:PORT/EXPORT or nbd+unix:///EXPORT?socket=PATH. Like QEMU, the client uses
// one connection and asks for structured replies. A protocol violation is kCorruption.
Task<Result<std::unique_ptr<DiskClient>>> connect_to_nbd_disk(AsioEventLoop& loop, std::string uri);

}  // namespace bootcache::bench
