#include "cluster/transport/key_store.h"

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/log.h"
#include "common/thread_start.h"
#include "common/units.h"

namespace bootcache {
namespace {

constexpr Duration kReloadInterval = 1s;
// The caller is the main loop, so this stays well below the heartbeat timeout.
constexpr Duration kReloadTimeout = 200ms;

}  // namespace

struct KeyStore::State {
  void reload_until_stopped() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait_for(lock, kReloadInterval,
                       [this] { return is_stopped || served_request_count < request_count; });
      if (is_stopped) return;
      const std::uint64_t initial_request_count = request_count;
      lock.unlock();
      Result<ClusterKeys> new_keys = load_key_file(path);
      lock.lock();
      if (is_stopped) return;
      update_keys(std::move(new_keys));
      served_request_count = initial_request_count;
      changed.notify_all();
    }
  }

  void update_keys(Result<ClusterKeys> new_keys) {
    const bool was_valid = std::exchange(is_file_valid, new_keys.has_value());
    if (!new_keys) {
      if (was_valid) log_warning("key_file_ignored", "error=\"{}\"", new_keys.error().message);
    } else if (*new_keys != keys) {
      keys = new_keys.take_value();
      ++change_count;
      log_info("key_file_reloaded", "current_key={} key_count={}", keys.front().compute_id(),
               keys.size());
    }
  }

  std::string path;
  std::mutex mutex;
  std::condition_variable changed;
  ClusterKeys keys;  // The thread runs once this is not empty.
  std::atomic<std::uint64_t> change_count = 0;
  bool is_file_valid = true;
  bool is_stopped = false;
  std::uint64_t request_count = 0;  // Calls of reload_keys.
  std::uint64_t served_request_count = 0;
};

KeyStore::KeyStore(std::string path) : state_(std::make_shared<State>()) {
  state_->path = std::move(path);
}

KeyStore::~KeyStore() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_stopped = true;
  state_->changed.notify_all();
}

Result<ClusterKeys> KeyStore::get_keys() {
  const std::scoped_lock lock(state_->mutex);
  if (state_->keys.empty()) {
    state_->keys = TRY(load_key_file(state_->path));
    start_required_thread([state = state_] { state->reload_until_stopped(); }).detach();
  }
  return state_->keys;
}

std::uint64_t KeyStore::get_change_count() const { return state_->change_count; }

Result<ClusterKeys> KeyStore::reload_keys() {
  TRY(get_keys());
  std::unique_lock lock(state_->mutex);
  // An earlier request has timed out, and the file still hangs.
  if (state_->served_request_count < state_->request_count) return state_->keys;
  const std::uint64_t request_count = ++state_->request_count;
  state_->changed.notify_all();
  state_->changed.wait_for(lock, kReloadTimeout,
                           [&] { return state_->served_request_count >= request_count; });
  return state_->keys;
}

}  // namespace bootcache
