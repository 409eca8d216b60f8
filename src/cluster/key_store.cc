#include "cluster/key_store.h"

#include "common/log.h"

namespace bootcache {

Result<ClusterKeys> KeyStore::get_keys(Duration max_age) {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = std::chrono::steady_clock::now();
  if (!keys_.empty() && now - load_time_ < max_age) return keys_;
  load_time_ = now;
  Result<ClusterKeys> keys = load_key_file(path_);
  if (keys_.empty()) {
    keys_ = TRY(std::move(keys));
  } else if (!keys) {
    log_warning("key_file_ignored", "error=\"{}\"", keys.error().message);
  } else if (*keys != keys_) {
    keys_ = keys.take_value();
    log_info("key_file_reloaded", "current_key={} key_count={}", keys_.front().compute_id(),
             keys_.size());
  }
  return keys_;
}

}  // namespace bootcache
