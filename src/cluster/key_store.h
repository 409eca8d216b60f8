#pragma once

#include <mutex>
#include <string>

#include "cluster/cluster_key.h"
#include "common/units.h"

namespace bootcache {

// The content of a key file that may change. Thread-safe.
class KeyStore {
 public:
  explicit KeyStore(std::string path) : path_(std::move(path)) {}

  // Reads the file again unless it was read within `max_age`. If the file has become unreadable or
  // invalid, as it may be while it is being copied, the previous keys stay in use.
  Result<ClusterKeys> get_keys(Duration max_age = {});

 private:
  std::string path_;
  std::mutex mutex_;
  ClusterKeys keys_;
  TimePoint load_time_;
};

}  // namespace bootcache
