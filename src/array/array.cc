#include "array/array.h"

#include <algorithm>
#include <map>

#include "array/array_object.h"
#include "common/nbd_uri.h"
#include "common/os/socket.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxBlockThreadCount = 64;
constexpr std::size_t kMaxTailThreadCount = 4;
constexpr std::size_t kMaxOpenObjectCount = 256;
// An open file keeps a removed version's space allocated, and a connection costs the server memory.
constexpr Duration kIdleTimeout = 10s;
constexpr Duration kIdleCheckInterval = 1s;

// Selects each object's back end, and keeps recently used objects open.
class RepositoryArray final : public Array {
 public:
  RepositoryArray(AsioEventLoop& loop, std::string location)
      : loop_(loop),
        location_(std::move(location)),
        tail_pool_(loop, "catalog", kMaxTailThreadCount) {}

  ~RepositoryArray() override {
    for (auto& [name, pool] : block_pools_) pool.start_join_timeout();
  }

  Task<Result<Block>> read_block(ArrayExtent extent) override {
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

  Task<Result<Bytes>> read_tail(std::string name, std::uint64_t offset) override {
    const std::shared_ptr<ArrayObject> object =
        CO_TRY(co_await open_object(tail_pool_, name, PageCacheUse::kBuffered));
    if (offset > object->get_size_bytes()) co_return make_truncation_error(name, offset, 0);
    Bytes tail;
    for (; offset < object->get_size_bytes(); offset += kBlockSize) {
      const std::uint32_t length = std::min(kBlockSize, object->get_size_bytes() - offset);
      const Block block = CO_TRY(co_await object->read_block(offset, length));
      ByteWriter(tail).write_bytes(block.get_bytes());
    }
    co_return tail;
  }

  void close_object(const std::string& name) override { entries_.erase(name); }

 private:
  struct Entry {
    Future<OpenResult> open_result;
    TimePoint last_use_time;

    // Returns null unless the open has succeeded.
    [[nodiscard]] const ArrayObject* get_object() const {
      return open_result.is_ready() && open_result.get_value() ? open_result.get_value()->get()
                                                               : nullptr;
    }

    [[nodiscard]] bool has_failed() const {
      return open_result.is_ready() && (get_object() == nullptr || !get_object()->is_connected());
    }
  };

  Task<OpenResult> open_object(DetachablePool& pool, const std::string& name,
                               PageCacheUse page_cache_use) {
    if (is_nbd_uri(name)) return open_nbd_object(loop_, pool, name);
    if (name.starts_with('/')) return open_file_object(pool, file_server_, name, page_cache_use);
    if (is_nbd_uri(location_)) {
      return open_nbd_object(loop_, pool, location_ + "/" + encode_uri_path(name));
    }
    return open_file_object(pool, file_server_, location_ + "/" + name, page_cache_use);
  }

  // Each object has its own threads, so one that hangs blocks no other.
  DetachablePool& get_block_pool(const std::string& name) {
    return block_pools_.try_emplace(name, loop_, "array", kMaxBlockThreadCount).first->second;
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
    Future<OpenResult> open_result = start_task(
        loop_, open_tasks_, open_object(get_block_pool(name), name, PageCacheUse::kDirect));
    entries_.insert_or_assign(name, Entry{open_result, loop_.get_time()});
    if (!idle_timer_) close_idle_objects();
    return open_result;
  }

  // Reads in progress keep their object open.
  void close_idle_objects() {
    std::erase_if(entries_, [&](const auto& item) {
      return loop_.get_time() - item.second.last_use_time >= kIdleTimeout;
    });
    idle_timer_ = entries_.empty()
                      ? nullptr
                      : loop_.start_timer(kIdleCheckInterval, [this] { close_idle_objects(); });
  }

  AsioEventLoop& loop_;
  std::string location_;
  std::shared_ptr<FileServer> file_server_ = std::make_shared<FileServer>();
  std::map<std::string, DetachablePool> block_pools_;
  DetachablePool tail_pool_;  // Separate, so that hung block reads cannot block the catalog.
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
