#include "bench/replay/disk_client.h"

#include "bench/replay/nbd_client.h"

namespace bootcache::bench {

Task<Result<std::unique_ptr<DiskClient>>> connect_to_disk(AsioEventLoop& loop,
                                                          std::string address) {
  return connect_to_nbd_disk(loop, std::move(address));
}

}  // namespace bootcache::bench
