#pragma once

#include <memory>
#include <string>

#include "cluster/transport/cluster_key.h"

namespace bootcache {

// The content of a key file, which a thread rereads every second. The previous keys stay in use if
// the file is invalid, as it may be while it is being copied, or if its file system hangs.
// Thread-safe.
class KeyStore {
 public:
  explicit KeyStore(std::string path);
  KeyStore(const KeyStore&) = delete;
  KeyStore& operator=(const KeyStore&) = delete;
  ~KeyStore();

  // Waits for the file only until one call has succeeded.
  Result<ClusterKeys> get_keys();

  // Like get_keys, after a new read of the file or a short timeout.
  Result<ClusterKeys> reload_keys();

  // Returns how often the keys have changed. It takes no lock.
  [[nodiscard]] std::uint64_t get_change_count() const;

 private:
  struct State;
  std::shared_ptr<State> state_;  // The thread shares it, because a hung read cannot be joined.
};

}  // namespace bootcache
