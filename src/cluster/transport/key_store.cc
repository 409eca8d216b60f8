#include "cluster/transport/key_store.h"

#include <thread>

#include "common/log.h"

namespace bootcache {
namespace {

// Callers are connection threads, so this stays well below the heartbeat timeout.
constexpr Duration kReloadTimeout = 200ms;

}  // namespace

Result<ClusterKeys> KeyStore::get_keys(Duration max_age) {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = std::chrono::steady_clock::now();
  if (keys_.empty()) {
    load_time_ = now;
    keys_ = TRY(load_key_file(path_));
  } else if (!reload_.valid() && now - load_time_ >= max_age) {
    load_time_ = now;
    start_reload();
  }
  if (reload_.valid() &&
      reload_.wait_until(load_time_ + kReloadTimeout) == std::future_status::ready) {
    finish_reload();
  }
  return keys_;
}

void KeyStore::start_reload() {
  std::packaged_task<Result<ClusterKeys>(const std::string&)> task(load_key_file);
  reload_ = task.get_future();
  std::thread(std::move(task), path_).detach();
}

void KeyStore::finish_reload() {
  Result<ClusterKeys> keys = reload_.get();
  if (!keys) {
    log_warning("key_file_ignored", "error=\"{}\"", keys.error().message);
  } else if (*keys != keys_) {
    keys_ = keys.take_value();
    log_info("key_file_reloaded", "current_key={} key_count={}", keys_.front().compute_id(),
             keys_.size());
  }
}

}  // namespace bootcache
