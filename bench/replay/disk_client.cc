#include "bench/replay/disk_client.h"

#include "bench/replay/local_file_client.h"
#include "bench/replay/nbd_client.h"
#include "bench/replay/vhost_user_client.h"

namespace bootcache::bench {

Task<Result<std::unique_ptr<DiskClient>>> connect_to_disk(AsioEventLoop& loop,
                                                          std::string address) {
  if (address.starts_with(kLocalDiskPrefix))
    return open_local_disk(loop, address.substr(kLocalDiskPrefix.size()));
  const bool is_uri = address.find("://") != std::string::npos;
  if (!is_uri) return connect_to_vhost_user_disk(loop, std::move(address));
  return connect_to_nbd_disk(loop, std::move(address));
}

}  // namespace bootcache::bench
