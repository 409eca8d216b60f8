#pragma once

#include "bench/peers/qmp_client.h"
#include "bench/storm/system_under_test.h"

namespace bootcache::bench {

// One qemu-storage-daemon process and its graph of block nodes. Each add_* function returns the
// name of the node that it adds. journal/peers.md has the measurements behind the node options.
class StorageDaemon {
 public:
  // Adds the process to `context.daemons`.
  static Result<StorageDaemon> start_daemon(StormContext& context, const std::string& role,
                                            const std::string& name);

  // Adds a read-only node with its own NBD connection to `server`, or to the array if it is null.
  Result<std::string> add_nbd_client(const StorageDaemon* server, const WorkloadImage& image);

  // Adds a copy-on-read cache of `source_node` in a qcow2 file. It never evicts.
  Result<std::string> add_cache(const std::string& source_node, const WorkloadImage& image);

  // Serves `node` read-only, under the name that the array uses for `image`.
  Status export_image(const std::string& node, const WorkloadImage& image);

  // Serves a new qcow2 overlay of `backing_node`, and returns its address for connect_to_disk.
  Result<std::string> export_overlay(const std::string& backing_node, const WorkloadImage& image);

 private:
  struct Qcow2Options {
    std::string directory;
    std::string creation_options;
    bool ignores_flushes = false;
  };

  StorageDaemon(const StormContext& context, std::string directory, QmpClient monitor)
      : context_(context), directory_(std::move(directory)), monitor_(std::move(monitor)) {}

  [[nodiscard]] std::string get_socket_path(std::string_view name) const;
  Result<std::string> add_node(nlohmann::json node_options);
  // Adds a new, empty qcow2 file, which is unlinked as soon as the daemon has opened it.
  Result<std::string> add_qcow2_node(const std::string& backing_node, const WorkloadImage& image,
                                     const Qcow2Options& options);

  const StormContext& context_;
  std::string directory_;
  QmpClient monitor_;
  std::size_t node_count_ = 0;
};

}  // namespace bootcache::bench
