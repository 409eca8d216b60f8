#include "array/array.h"

#include <algorithm>
#include <map>

#include "array/array_object.h"
#include "array/link_monitor.h"
#include "array/mount_table.h"
#include "common/async/async.h"
#include "common/nbd_uri.h"
#include "common/os/path.h"
#include "common/os/socket.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxBlockThreadCount = 64;
constexpr std::size_t kMaxTailThreadCount = 4;
constexpr std::size_t kMaxOpenObjectCount = 256;
// An open file keeps a removed version's space allocated, and a connection costs the server memory.
constexpr Duration kIdleTimeout = 10s;
constexpr Duration kIdleCheckInterval = 1s;
constexpr Duration kMountCheckInterval = 1s;

// Selects each object's back end, and keeps recently used objects open.
class RepositoryArray final : public Array {
 public:
  RepositoryArray(AsioEventLoop& loop, std::string location)
      : loop_(loop),
        location_(std::move(location)),
        absolute_location_(
            is_nbd_uri(location_) ? location_ : make_absolute_path(location_).value_or(location_)) {
  }

  ~RepositoryArray() override {
    for (auto& [name, pool] : pools_) pool->start_join_timeout();
    for (auto& [name, pool] : hung_pools_) pool->start_join_timeout();
  }

  Task<Result<Block>> read_block(ArrayExtent extent) override {
    return repeat_after_remount<Block>(extent.object, /*is_block_read=*/true,
                                       [=, this] { return read_block_once(extent); });
  }

  Task<Result<Bytes>> read_tail(std::string name, std::uint64_t offset) override {
    return repeat_after_remount<Bytes>(name, /*is_block_read=*/false,
                                       [=, this] { return read_tail_once(name, offset); });
  }

  void close_object(const std::string& name) override { entries_.erase(name); }

  void set_host_lookup(HostLookup&& lookup) override { host_lookup_ = std::move(lookup); }

 private:
  // What determines the file that a path leads to.
  struct PathSnapshot {
    std::shared_ptr<const MountTable> mounts;
    std::uint64_t link_change_count = 0;
  };

  [[nodiscard]] std::string get_link_path(const std::string& name) const {
    return name.starts_with('/') || is_nbd_uri(name) ? name : absolute_location_;
  }

  PathSnapshot take_path_snapshot(const std::string& name) {
    const std::string path = get_link_path(name);
    return {mounts_.get_table(), is_nbd_uri(path) ? 0 : links_.get_change_count(path)};
  }

  Task<Result<Block>> read_block_once(ArrayExtent extent) {
    const Future<OpenResult> opened_object = get_or_open_object(extent.object);
    const std::shared_ptr<ArrayObject> object = CO_TRY(co_await opened_object);
    Result<Block> block = co_await object->read_block(extent.offset, extent.length);
    if (!block) {
      // Opening it again recovers from ESTALE and from an outdated size.
      std::erase_if(entries_,
                    [&](const auto& item) { return item.second.get_object() == object.get(); });
    }
    co_return block;
  }

  Task<Result<Bytes>> read_tail_once(std::string name, std::uint64_t offset) {
    const std::shared_ptr<ArrayObject> object =
        CO_TRY(co_await open_object(get_pool(""), name, PageCacheUse::kBuffered));
    if (offset > object->get_size_bytes()) co_return make_truncation_error(name, offset, 0);
    Bytes tail;
    for (; offset < object->get_size_bytes(); offset += kBlockSize) {
      const std::uint32_t length = std::min(kBlockSize, object->get_size_bytes() - offset);
      const Block block = CO_TRY(co_await object->read_block(offset, length));
      ByteWriter(tail).write_bytes(block.get_bytes());
    }
    co_return tail;
  }

  // Requests on a hung mount stay pending after it has been replaced or a symbolic link has been
  // redirected, so this repeats them.
  template <typename T>
  Task<Result<T>> repeat_after_remount(std::string name, bool is_block_read,
                                       Function<Task<Result<T>>()> make_read) {
    const std::string path = name.starts_with('/') ? name : absolute_location_ + "/" + name;
    if (is_nbd_uri(name) || is_nbd_uri(path)) co_return co_await make_read();
    const std::string pool_name = is_block_read ? name : "";
    while (true) {
      const auto entry = entries_.find(pool_name);
      const PathSnapshot snapshot = entry != entries_.end() && !entry->second.has_failed()
                                        ? entry->second.path_snapshot
                                        : take_path_snapshot(name);
      const std::shared_ptr<DetachablePool> pool = get_pool(pool_name);
      bool is_replaced = false;
      Result<T> result = co_await supervise_task(
          loop_, make_read(), kMountCheckInterval, kMountCheckInterval, [&]() -> Status {
            const PathSnapshot current = take_path_snapshot(name);
            links_.start_check(get_link_path(name));
            is_replaced = current.link_change_count != snapshot.link_change_count ||
                          current.mounts->has_replaced_mount(*snapshot.mounts, path);
            return is_replaced ? make_error(ErrorCode::kUnavailable, "the mount was replaced")
                               : Status();
          });
      if (!is_replaced) co_return result;
      if (pool != get_pool(pool_name)) continue;
      entries_.erase(pool_name);
      hung_pools_.insert(pools_.extract(pool_name));
    }
  }

  struct Entry {
    Future<OpenResult> open_result;
    TimePoint last_use_time;
    PathSnapshot path_snapshot;  // At the open.

    // Returns null unless the open has succeeded.
    [[nodiscard]] const ArrayObject* get_object() const {
      return open_result.is_ready() && open_result.get_value() ? open_result.get_value()->get()
                                                               : nullptr;
    }

    [[nodiscard]] bool has_failed() const {
      return open_result.is_ready() && (get_object() == nullptr || !get_object()->is_connected());
    }
  };

  Task<OpenResult> open_object(const std::shared_ptr<DetachablePool>& pool, const std::string& name,
                               PageCacheUse page_cache_use) {
    const bool is_short_lived = page_cache_use == PageCacheUse::kBuffered;  // For read_tail.
    if (is_nbd_uri(name)) return open_nbd_object(loop_, pool, host_lookup_, name, is_short_lived);
    if (name.starts_with('/')) return open_file_object(pool, file_server_, name, page_cache_use);
    if (is_nbd_uri(location_)) {
      return open_nbd_object(loop_, pool, host_lookup_, location_ + "/" + encode_uri_path(name),
                             is_short_lived);
    }
    return open_file_object(pool, file_server_, location_ + "/" + name, page_cache_use);
  }

  // Each object has its own threads, so one that hangs blocks no other. The empty name selects
  // those of read_tail.
  std::shared_ptr<DetachablePool> get_pool(const std::string& name) {
    std::shared_ptr<DetachablePool>& pool = pools_[name];
    if (!pool) {
      pool = name.empty() ? std::make_shared<DetachablePool>(loop_, "catalog", kMaxTailThreadCount)
                          : std::make_shared<DetachablePool>(loop_, "array", kMaxBlockThreadCount);
    }
    return pool;
  }

  Future<OpenResult> get_or_open_object(const std::string& name) {
    if (const auto entry = entries_.find(name);
        entry != entries_.end() && !entry->second.has_failed()) {
      entry->second.last_use_time = loop_.get_time();
      return entry->second.open_result;
    }
    if (entries_.size() >= kMaxOpenObjectCount) {
      entries_.erase(std::ranges::min_element(
          entries_, {}, [](const auto& item) { return item.second.last_use_time; }));
    }
    Future<OpenResult> open_result =
        start_task(loop_, open_tasks_, open_object(get_pool(name), name, PageCacheUse::kDirect));
    entries_.insert_or_assign(name, Entry{open_result, loop_.get_time(), take_path_snapshot(name)});
    if (!idle_timer_) close_idle_objects();
    return open_result;
  }

  // Reads in progress keep their object open.
  void close_idle_objects() {
    std::erase_if(entries_, [&](const auto& item) {
      return loop_.get_time() - item.second.last_use_time >= kIdleTimeout;
    });
    // Even without running threads, a pool keeps the stack of its last one.
    const auto is_unused = [&](const auto& item) {
      const auto& [name, pool] = item;
      return !name.empty() && !entries_.contains(name) && pool.use_count() == 1 && pool->is_idle();
    };
    std::erase_if(pools_, is_unused);
    idle_timer_ = pools_.size() == pools_.count("")
                      ? nullptr
                      : loop_.start_timer(kIdleCheckInterval, [this] { close_idle_objects(); });
  }

  AsioEventLoop& loop_;
  std::string location_;
  HostLookup host_lookup_;
  std::string absolute_location_;
  MountMonitor mounts_;
  LinkMonitor links_{loop_, mounts_};
  std::shared_ptr<FileServer> file_server_ = std::make_shared<FileServer>();
  std::map<std::string, std::shared_ptr<DetachablePool>> pools_;
  std::multimap<std::string, std::shared_ptr<DetachablePool>>
      hung_pools_;  // Their threads wait for replaced mounts.
  std::map<std::string, Entry> entries_;
  Timer idle_timer_;
  TaskScope open_tasks_;
};

}  // namespace

Result<std::unique_ptr<Array>> open_array(AsioEventLoop& loop,
                                          const std::string& repository_location) {
  constexpr std::string_view kScheme = "nbd://";
  std::string_view location = repository_location;
  while (location.size() > 1 && location.ends_with('/')) location.remove_suffix(1);
  const bool is_valid =
      repository_location.find("://") == std::string::npos
          ? !location.empty()
          : location.starts_with(kScheme) && parse_network_address(location.substr(kScheme.size()));
  if (!is_valid) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid repository location '{}': expected a directory or nbd://HOST:PORT",
                      repository_location);
  }
  return std::make_unique<RepositoryArray>(loop, std::string(location));
}

}  // namespace bootcache
