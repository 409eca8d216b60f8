#pragma once

#include <memory>
#include <string>

#include "cluster/daemon.h"

namespace bootcache {

struct NodeOptions {
  std::string name;
  std::uint64_t memory_bytes = 20 * kGiB;
  std::uint64_t disk_bytes = 64 * kGiB;  // Zero turns the disk tier off.
  bool use_compression = true;
  bool use_preloading = true;
};

// Returns once the node listens on its registered address.
Task<Result<std::unique_ptr<Daemon>>> start_node(DaemonEnvironment environment,
                                                 NodeOptions options);

}  // namespace bootcache
