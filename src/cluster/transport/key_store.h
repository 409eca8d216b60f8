#pragma once

#include <future>
#include <mutex>
#include <string>

#include "cluster/transport/cluster_key.h"
#include "common/units.h"

namespace bootcache {

// The content of a key file that may change. Thread-safe.
class KeyStore {
 public:
  explicit KeyStore(std::string path) : path_(std::move(path)) {}

  // Reads the file again unless it was read within `max_age`. The previous keys stay in use if the
  // file is invalid, as it may be while it is being copied, or if its file system hangs.
  Result<ClusterKeys> get_keys(Duration max_age = {});

 private:
  void start_reload();
  void finish_reload();

  std::string path_;
  std::mutex mutex_;
  ClusterKeys keys_;
  TimePoint load_time_;
  std::future<Result<ClusterKeys>> reload_;
};

}  // namespace bootcache
