#pragma once

#include "bench/replay/disk_client.h"

namespace bootcache::bench {

// Connects to a vhost-user-blk socket with one queue. Requests must be aligned to sectors.
Task<Result<std::unique_ptr<DiskClient>>> connect_to_vhost_user_disk(AsioEventLoop& loop,
                                                                     std::string socket_path);

}  // namespace bootcache::bench
