#pragma once

#include "array/array.h"
#include "cluster/transport/network.h"
#include "common/async/runtime.h"
#include "common/os/local_storage.h"

namespace bootcache {

// Everything outside a node or agent. The command line injects the real ones, and the simulation
// injects its own. All of it outlives the daemon.
struct DaemonEnvironment {
  Runtime runtime;
  Network& network;
  Array& array;
  LocalStorage storage;  // The data directory, which no other daemon uses.
  // Only then may the daemon preallocate the buffer arena and govern the memory of the process.
  bool is_alone_in_process = false;
};

// A running node or agent. Shutdown order: stop_serving, stop every thread, destroy the daemon.
// Destroying it without stop_serving is a crash, which loses nothing that was acknowledged.
class Daemon {
 public:
  virtual ~Daemon() = default;

  // See CatalogReader::get_repository_status.
  [[nodiscard]] virtual Status get_repository_status() const = 0;

  // Refuses new work and saves what makes the next start faster. The caller applies a timeout.
  // An error means that acknowledged writes may not be durable.
  virtual Task<Status> stop_serving() = 0;
};

}  // namespace bootcache
