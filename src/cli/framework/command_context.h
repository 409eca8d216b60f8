#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "array/array.h"
#include "cluster/daemon_methods.h"
#include "cluster/transport/network.h"
#include "common/async/asio_event_loop.h"
#include "common/async/async.h"
#include "common/async/runtime.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// The options of every command. The defaults are the paths that the package uses.
struct CommonOptions {
  std::string config_file = "/etc/bootcache/bootcache.toml";
  std::string repository = "/srv/bootcache";
  std::string key_file = "/etc/bootcache/cluster.key";
  // These keep their defaults unless the command declares them.
  std::string run_directory = "/run/bootcache";
  std::string data_directory = "/var/lib/bootcache";
  bool use_json = false;
};

// Returns the subdirectory of --data-directory that is a daemon's LocalStorage.
std::string get_storage_directory(const std::string& data_directory, DaemonRole role);

// Returns the storage directory of the local daemon that has the newer copy of the catalog.
std::optional<std::string> find_local_catalog(const std::string& data_directory);

// A command's access to the cluster. Each part is opened on first use and lives until the command
// has returned; returned pointers are never null.
class CommandContext {
 public:
  static constexpr Duration kArrayTimeout = 30s;

  explicit CommandContext(CommonOptions options);
  ~CommandContext();

  [[nodiscard]] const CommonOptions& get_options() const { return options_; }
  AsioEventLoop& get_loop() { return loop_; }
  Runtime get_runtime() { return {.loop = loop_, .random = random_, .metrics = metrics_}; }

  Result<Array*> get_array();
  Task<Result<CatalogReader*>> get_catalog_reader(Duration timeout = kArrayTimeout);
  // For commands that only report. If a local daemon has a copy of the catalog, and the repository
  // fails or hangs, get_catalog_reader returns that copy from now on, and this returns the Error.
  Task<Status> fall_back_to_local_catalog();

  // For calls to registered addresses. It fails if the key file is unusable.
  Result<Network*> get_network();
  // For calls to a LocalAddress, which need no key.
  Network& get_local_network();

  // Prints `json` with --json, and otherwise `text`.
  void print_result(const nlohmann::json& json, std::string_view text) const;

  // For handlers that are not coroutines: runs the loop until `task` completes.
  template <typename T>
  T run_task(Task<T> task) {
    return run_until_complete(loop_, std::move(task));
  }

  // Cancels `task`, a short read of the array, if a hung mount keeps it from completing.
  template <typename T>
  Task<Result<T>> apply_array_timeout(Task<Result<T>> task, Duration timeout = kArrayTimeout) {
    return apply_timeout(
        loop_, std::move(task), timeout,
        make_error(ErrorCode::kTimeout,
                   "repository '{}' did not answer in {:g} s; check the array and its mount",
                   options_.repository, to_seconds(timeout)));
  }

 private:
  CommonOptions options_;
  Random random_;
  Metrics metrics_;
  AsioEventLoop loop_;
  EventLoopPool workers_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Array> array_;
  std::unique_ptr<Array> local_catalog_array_;
  std::unique_ptr<CatalogReader> catalog_reader_;
};

}  // namespace bootcache
