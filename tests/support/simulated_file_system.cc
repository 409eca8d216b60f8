#include "support/simulated_file_system.h"

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <set>

#include "common/assert.h"
#include "common/async/runtime.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kPageSize = 4096;
using Page = std::array<std::byte, kPageSize>;
using PagePointer = std::shared_ptr<const Page>;  // Null is a hole.
const PagePointer kZeroPage = std::make_shared<Page>();

// The content of one file, with every version of it that a power loss could leave.
class Inode {
 public:
  explicit Inode(std::uint64_t& used_bytes) : used_bytes_(used_bytes) {}
  ~Inode() { used_bytes_ -= pages_.size() * kPageSize; }

  [[nodiscard]] std::uint64_t get_size() const { return sizes_.back(); }

  [[nodiscard]] std::size_t read_bytes(std::uint64_t offset, MutableByteSpan destination) const {
    if (offset >= get_size()) return 0;
    const std::size_t total_length = std::min(destination.size(), get_size() - offset);
    for (std::size_t position = 0; position < total_length;) {
      const std::size_t page_offset = (offset + position) % kPageSize;
      const std::size_t length = std::min(total_length - position, kPageSize - page_offset);
      const Page page = copy_page(find_page((offset + position) / kPageSize));
      std::memcpy(&destination[position], &page[page_offset], length);
      position += length;
    }
    return total_length;
  }

  Status write_bytes(std::uint64_t offset, ByteSpan bytes, std::uint64_t capacity_bytes) {
    while (!bytes.empty()) {
      const std::size_t length = std::min(bytes.size(), kPageSize - offset % kPageSize);
      const PagePointer old_page = find_page(offset / kPageSize);
      if (!old_page && used_bytes_ + kPageSize > capacity_bytes) {
        return make_system_error(ENOSPC, "cannot write");
      }
      const auto page = std::make_shared<Page>(copy_page(old_page));
      std::memcpy(&(*page)[offset % kPageSize], bytes.data(), length);
      replace_page(offset / kPageSize, page);
      offset += length;
      bytes = bytes.subspan(length);
      if (offset > get_size()) sizes_.push_back(offset);
    }
    return {};
  }

  Status allocate_range(std::uint64_t offset, std::uint64_t end, std::uint64_t capacity_bytes) {
    for (std::uint64_t index = offset / kPageSize; index * kPageSize < end; ++index) {
      if (pages_.contains(index)) continue;
      if (used_bytes_ + kPageSize > capacity_bytes) {
        return make_system_error(ENOSPC, "cannot allocate space");
      }
      replace_page(index, kZeroPage);
    }
    if (end > get_size()) sizes_.push_back(end);
    return {};
  }

  void punch_hole(std::uint64_t offset, std::uint64_t end) {
    auto entry = pages_.lower_bound(offset / kPageSize);
    while (entry != pages_.end() && entry->first * kPageSize < end) {
      const auto [index, old_page] = *entry++;
      const std::uint64_t first = std::max(offset, index * kPageSize) - index * kPageSize;
      const std::uint64_t last = std::min(end - index * kPageSize, kPageSize);
      const auto page = last - first == kPageSize ? nullptr : std::make_shared<Page>(*old_page);
      if (page) std::fill(page->begin() + first, page->begin() + last, std::byte{});
      replace_page(index, page);
    }
  }

  void set_size(std::uint64_t size_bytes) {
    punch_hole(size_bytes, UINT64_MAX);
    sizes_.push_back(size_bytes);
  }

  void complete_sync() {
    std::erase_if(unsynced_pages_, [](const auto& entry) { return entry.second.is_dirty; });
    sizes_ = {get_size()};
    durable_attribute = attribute;
  }

  void fail_sync() {
    for (auto& [index, page] : unsynced_pages_) page.is_dirty = !pages_.contains(index);
  }

  void fail_writeback(double probability, Random& random) {
    for (auto& [index, page] : unsynced_pages_) {
      if (!page.is_dirty || !pages_.contains(index)) continue;
      if (!std::bernoulli_distribution(probability)(random)) continue;
      page.is_dirty = false;
      ++error_count_;
    }
  }

  void evict_clean_pages() {
    for (const auto& [index, page] : unsynced_pages_) {
      if (!page.is_dirty) pages_.at(index) = page.stored_version ? page.stored_version : kZeroPage;
    }
  }

  // The number of writeback errors that a newly opened file does not report.
  [[nodiscard]] std::uint64_t get_reported_error_count() const { return reported_error_count_; }

  // Returns whether there has been a writeback error since `file_error_count`, and advances it.
  bool take_writeback_error(std::uint64_t& file_error_count) {
    reported_error_count_ = error_count_;
    return std::exchange(file_error_count, error_count_) != error_count_;
  }

  void lose_power(Random& random) {
    reported_error_count_ = error_count_;
    if (attribute != durable_attribute && random() % 2 == 0) attribute = durable_attribute;
    for (auto& [index, unsynced_page] : std::exchange(unsynced_pages_, {})) {
      std::vector<PagePointer>& versions = unsynced_page.old_versions;
      versions.push_back(find_page(index));
      const auto page = std::make_shared<Page>();
      for (std::size_t offset = 0; offset < kPageSize; offset += kSectorSize) {
        const PagePointer& version = select_version(versions, random);
        if (version) std::memcpy(&(*page)[offset], &(*version)[offset], kSectorSize);
      }
      replace_page(index, page);
    }
    set_size(select_version(sizes_, random));
    complete_sync();
  }

  // With a single probability, long runs of intact sectors would be either certain or very rare.
  void select_loss_probability(Random& random) {
    constexpr std::array kProbabilities = {0.01, 0.1, 1.0};
    loss_probability_ = kProbabilities[random() % kProbabilities.size()];
  }

  // A file has one extended attribute, whatever its name.
  Bytes attribute;
  Bytes durable_attribute;

 private:
  struct UnsyncedPage {
    std::vector<PagePointer> old_versions;
    PagePointer stored_version;  // What a read from the disk returns.
    bool is_dirty = true;
  };

  static Page copy_page(const PagePointer& page) { return page ? *page : Page{}; }

  template <typename T>
  const T& select_version(const std::vector<T>& versions, Random& random) const {
    if (!std::bernoulli_distribution(loss_probability_)(random)) return versions.back();
    return versions[random() % versions.size()];
  }

  [[nodiscard]] PagePointer find_page(std::uint64_t index) const {
    const auto entry = pages_.find(index);
    return entry == pages_.end() ? nullptr : entry->second;
  }

  void replace_page(std::uint64_t index, PagePointer page) {
    UnsyncedPage& unsynced_page = unsynced_pages_[index];
    if (unsynced_page.old_versions.empty()) unsynced_page.stored_version = find_page(index);
    if (!page) unsynced_page.stored_version = nullptr;
    unsynced_page.old_versions.push_back(find_page(index));
    unsynced_page.is_dirty = true;
    used_bytes_ -= pages_.erase(index) * kPageSize;
    if (!page) return;
    pages_.emplace(index, std::move(page));
    used_bytes_ += kPageSize;
  }

  std::uint64_t& used_bytes_;
  std::map<std::uint64_t, PagePointer> pages_;
  std::map<std::uint64_t, UnsyncedPage> unsynced_pages_;
  std::vector<std::uint64_t> sizes_{0};  // From the durable size to the current one.
  double loss_probability_ = 1;
  std::uint64_t error_count_ = 0;
  std::uint64_t reported_error_count_ = 0;
};

// Maps paths to inodes. In an atomic directory change, a null inode removes the path.
using NameTable = std::map<std::string, std::shared_ptr<Inode>>;

void apply_change(NameTable& names, const NameTable& change) {
  for (const auto& [path, inode] : change) {
    names.erase(path);
    if (inode) names.emplace(path, inode);
  }
}

Failure make_path_error(int error_number, const std::string& path) {
  return make_system_error(error_number, fmt::format("cannot access '{}'", path));
}

}  // namespace

struct SimulatedFileSystem::State {
  Status begin_operation(FileOperation operation, const std::string& path) {
    ++operation_counts[operation];
    const std::shared_ptr<FaultInjector> current_injector = injector;  // It may replace itself.
    return current_injector ? (*current_injector)(operation, path) : Status();
  }

  [[nodiscard]] Result<std::shared_ptr<Inode>> find_inode(const std::string& path) const {
    const auto entry = names.find(path);
    if (entry != names.end()) return entry->second;
    return make_path_error(directories.contains(path) ? EISDIR : ENOENT, path);
  }

  Status change_names(NameTable change) {
    for (const auto& [path, inode] : change) {
      if (directories.contains(path)) return make_path_error(EISDIR, path);
      if (!directories.contains(get_parent_directory(path))) return make_path_error(ENOENT, path);
    }
    apply_change(names, change);
    unsynced_changes.push_back(std::move(change));
    return {};
  }

  [[nodiscard]] std::vector<std::string> list_entries(const std::string& directory) const {
    std::vector<std::string> entries;
    const auto add_entry = [&](const std::string& path) {
      if (path != directory && get_parent_directory(path) == directory) {
        entries.push_back(path.substr(path.rfind('/') + 1));
      }
    };
    for (const auto& [path, inode] : names) add_entry(path);
    std::ranges::for_each(directories, add_entry);
    std::ranges::sort(entries);
    return entries;
  }

  std::recursive_mutex mutex;
  Random random;
  std::uint64_t capacity_bytes = kTiB;
  std::uint64_t used_bytes = 0;
  std::uint64_t power_loss_count = 0;
  std::shared_ptr<FaultInjector> injector;
  std::map<FileOperation, std::uint64_t> operation_counts;
  std::set<std::string> directories{"/", "."};
  NameTable names;
  NameTable durable_names;
  // The key and the value at each path.
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> volatile_values;
  std::vector<NameTable> unsynced_changes;
  std::uint64_t cached_length = 0;
};

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(std::shared_ptr<State> state, std::shared_ptr<Inode> inode, std::string path,
           OpenMode mode)
      : state_(std::move(state)), inode_(std::move(inode)), path_(std::move(path)), mode_(mode) {}

  ~OpenFile() override {
    const std::scoped_lock lock(state_->mutex);
    inode_.reset();
  }

  Result<std::size_t> read_at(std::uint64_t offset, MutableByteSpan destination) override {
    const std::scoped_lock lock(state_->mutex);
    TRY(begin_operation(FileOperation::kRead));
    return inode_->read_bytes(offset, destination);
  }

  std::size_t read_cached_at(std::uint64_t offset, MutableByteSpan destination) override {
    const std::scoped_lock lock(state_->mutex);
    if (offset >= state_->cached_length) return 0;
    return inode_->read_bytes(
        offset, destination.first(std::min(destination.size(), state_->cached_length - offset)));
  }

  bool supports_cached_reads() override {
    const std::scoped_lock lock(state_->mutex);
    return state_->cached_length > 0;
  }

  Status write_parts_at(std::uint64_t offset, std::span<const ByteSpan> parts) override {
    const std::scoped_lock lock(state_->mutex);
    Bytes bytes;
    for (const ByteSpan part : parts) ByteWriter(bytes).write_bytes(part);
    Status status = begin_operation(FileOperation::kWrite);
    TRY(check_access(FileOperation::kWrite));
    if (!status) bytes.resize(state_->random() % (bytes.size() + 1));
    TRY(inode_->write_bytes(offset, bytes, state_->capacity_bytes));
    return status;
  }

  Status sync_data() override {
    const std::scoped_lock lock(state_->mutex);
    Status status = begin_operation(FileOperation::kSync);
    TRY(check_access(FileOperation::kSync));
    status ? inode_->complete_sync() : inode_->fail_sync();
    if (inode_->take_writeback_error(error_count_)) return make_path_error(EIO, path_);
    return status;
  }

  Result<Bytes> load_attribute(const char* /*name*/) override {
    const std::scoped_lock lock(state_->mutex);
    return inode_->attribute;
  }

  Status store_attribute(const char* /*name*/, ByteSpan value) override {
    const std::scoped_lock lock(state_->mutex);
    TRY(begin_operation(FileOperation::kResize));
    inode_->attribute.assign(value.begin(), value.end());
    return sync_data();
  }

  Status check_writeback() override {
    const std::scoped_lock lock(state_->mutex);
    if (inode_->take_writeback_error(error_count_)) return make_path_error(EIO, path_);
    return {};
  }

  bool is_unlinked() override {
    const std::scoped_lock lock(state_->mutex);
    return state_->find_inode(path_).value_or(nullptr) != inode_;
  }

  Result<std::uint64_t> get_size() override {
    const std::scoped_lock lock(state_->mutex);
    return inode_->get_size();
  }

  Status set_size(std::uint64_t size_bytes) override {
    const std::scoped_lock lock(state_->mutex);
    TRY(begin_operation(FileOperation::kResize));
    inode_->set_size(size_bytes);
    return {};
  }

  Status allocate_range(std::uint64_t offset, std::uint64_t length) override {
    const std::scoped_lock lock(state_->mutex);
    TRY(begin_operation(FileOperation::kResize));
    return inode_->allocate_range(offset, offset + length, state_->capacity_bytes);
  }

  Status punch_hole(std::uint64_t offset, std::uint64_t length) override {
    const std::scoped_lock lock(state_->mutex);
    TRY(begin_operation(FileOperation::kResize));
    inode_->punch_hole(offset, offset + length);
    return {};
  }

 private:
  [[nodiscard]] Status check_access(FileOperation operation) const {
    if (power_loss_count_ != state_->power_loss_count) return make_path_error(EIO, path_);
    const bool is_change =
        operation == FileOperation::kWrite || operation == FileOperation::kResize;
    if (is_change && mode_ == OpenMode::kReadOnly) return make_path_error(EBADF, path_);
    return {};
  }

  Status begin_operation(FileOperation operation) {
    TRY(state_->begin_operation(operation, path_));
    return check_access(operation);
  }

  std::shared_ptr<State> state_;
  std::shared_ptr<Inode> inode_;
  std::string path_;
  OpenMode mode_;
  std::uint64_t power_loss_count_ = state_->power_loss_count;
  std::uint64_t error_count_ = inode_->get_reported_error_count();
};

class SimulatedFileSystem::OpenVolatileValue final : public VolatileValue {
 public:
  OpenVolatileValue(std::shared_ptr<State> state, std::string path)
      : state_(std::move(state)), path_(std::move(path)) {}

  Result<std::uint64_t> load_value(std::uint64_t key) override {
    const std::scoped_lock lock(state_->mutex);
    const auto [stored_key, value] = state_->volatile_values[path_];
    return stored_key == key ? value : 0;
  }

  Status store_value(std::uint64_t key, std::uint64_t value) override {
    const std::scoped_lock lock(state_->mutex);
    if (power_loss_count_ != state_->power_loss_count) return make_path_error(EIO, path_);
    state_->volatile_values[path_] = {key, value};
    return {};
  }

 private:
  std::shared_ptr<State> state_;
  std::string path_;
  std::uint64_t power_loss_count_ = state_->power_loss_count;
};

SimulatedFileSystem::SimulatedFileSystem(std::uint64_t seed) : state_(std::make_shared<State>()) {
  state_->random.seed(seed);
}

Result<std::unique_ptr<File>> SimulatedFileSystem::open_file(const std::string& path, OpenMode mode,
                                                             PageCacheUse /*page_cache_use*/) {
  const std::scoped_lock lock(state_->mutex);
  TRY(state_->begin_operation(FileOperation::kOpen, path));
  if (state_->names.contains(path)) {
    if (mode == OpenMode::kCreateExclusive) return make_path_error(EEXIST, path);
  } else if (mode != OpenMode::kReadOnly && mode != OpenMode::kReadWrite) {
    TRY(state_->change_names({{path, std::make_shared<Inode>(state_->used_bytes)}}));
  }
  std::shared_ptr<Inode> inode = TRY(state_->find_inode(path));
  if (mode == OpenMode::kCreateOrTruncate) inode->set_size(0);
  return std::make_unique<OpenFile>(state_, std::move(inode), path, mode);
}

Result<std::unique_ptr<VolatileValue>> SimulatedFileSystem::open_volatile_value(
    const std::string& path, OpenMode /*mode*/) {
  const std::scoped_lock lock(state_->mutex);
  return std::make_unique<OpenVolatileValue>(state_, path);
}

Status SimulatedFileSystem::create_directories(const std::string& path, unsigned /*permissions*/) {
  const std::scoped_lock lock(state_->mutex);
  TRY(state_->begin_operation(FileOperation::kCreateDirectory, path));
  if (state_->names.contains(path)) return make_path_error(EEXIST, path);
  std::string directory = path;
  while (state_->directories.insert(directory).second) directory = get_parent_directory(directory);
  return {};
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const std::string& path) {
  const std::scoped_lock lock(state_->mutex);
  TRY(state_->begin_operation(FileOperation::kListDirectory, path));
  if (!state_->directories.contains(path)) return make_path_error(ENOENT, path);
  return state_->list_entries(path);
}

Status SimulatedFileSystem::sync_directory(const std::string& path) {
  const std::scoped_lock lock(state_->mutex);
  TRY(state_->begin_operation(FileOperation::kSyncDirectory, path));
  if (!state_->directories.contains(path)) return make_path_error(ENOENT, path);
  const auto is_child = [&](const auto& entry) {
    return get_parent_directory(entry.first) == path;
  };
  for (NameTable& change : std::exchange(state_->unsynced_changes, {})) {
    if (std::ranges::any_of(change, is_child)) {
      apply_change(state_->durable_names, change);
    } else {
      state_->unsynced_changes.push_back(std::move(change));
    }
  }
  return {};
}

Status SimulatedFileSystem::rename_file(const std::string& old_path, const std::string& new_path) {
  const std::scoped_lock lock(state_->mutex);
  TRY(state_->begin_operation(FileOperation::kRename, new_path));
  const std::shared_ptr<Inode> inode = TRY(state_->find_inode(old_path));
  return state_->change_names({{new_path, inode}, {old_path, nullptr}});
}

Status SimulatedFileSystem::link_file(const std::string& existing_path,
                                      const std::string& new_path) {
  const std::scoped_lock lock(state_->mutex);
  TRY(state_->begin_operation(FileOperation::kLink, new_path));
  const std::shared_ptr<Inode> inode = TRY(state_->find_inode(existing_path));
  if (state_->names.contains(new_path)) return make_path_error(EEXIST, new_path);
  return state_->change_names({{new_path, inode}});
}

Status SimulatedFileSystem::remove_file(const std::string& path) {
  const std::scoped_lock lock(state_->mutex);
  TRY(state_->begin_operation(FileOperation::kRemove, path));
  if (state_->names.contains(path)) return state_->change_names({{path, nullptr}});
  if (!state_->directories.contains(path)) return {};
  if (!state_->list_entries(path).empty()) return make_path_error(ENOTEMPTY, path);
  state_->directories.erase(path);
  return {};
}

Result<DiskSpace> SimulatedFileSystem::get_disk_space(const std::string& /*path*/) {
  const std::scoped_lock lock(state_->mutex);
  const std::uint64_t total_bytes = state_->capacity_bytes;
  return DiskSpace{.total_bytes = total_bytes,
                   .available_bytes = total_bytes - std::min(total_bytes, state_->used_bytes)};
}

void SimulatedFileSystem::simulate_power_loss() {
  const std::scoped_lock lock(state_->mutex);
  ++state_->power_loss_count;
  state_->volatile_values.clear();
  for (const NameTable& change : std::exchange(state_->unsynced_changes, {})) {
    if (state_->random() % 2 == 0) apply_change(state_->durable_names, change);
  }
  state_->names = state_->durable_names;
  for (const auto& [path, inode] : state_->names) {
    state_->directories.insert(get_parent_directory(path));
    inode->select_loss_probability(state_->random);
    inode->lose_power(state_->random);
  }
}

void SimulatedFileSystem::fail_writeback(double probability) {
  const std::scoped_lock lock(state_->mutex);
  for (const auto& [path, inode] : state_->names)
    inode->fail_writeback(probability, state_->random);
}

void SimulatedFileSystem::evict_clean_pages() {
  const std::scoped_lock lock(state_->mutex);
  for (const auto& [path, inode] : state_->names) inode->evict_clean_pages();
}

void SimulatedFileSystem::set_cached_length(std::uint64_t length) {
  const std::scoped_lock lock(state_->mutex);
  state_->cached_length = length;
}

void SimulatedFileSystem::set_capacity_bytes(std::uint64_t capacity_bytes) {
  const std::scoped_lock lock(state_->mutex);
  state_->capacity_bytes = capacity_bytes;
}

std::uint64_t SimulatedFileSystem::get_used_bytes() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->used_bytes;
}

void SimulatedFileSystem::set_fault_injector(FaultInjector injector) {
  const std::scoped_lock lock(state_->mutex);
  state_->injector = injector ? std::make_shared<FaultInjector>(std::move(injector)) : nullptr;
}

void SimulatedFileSystem::fail_operation(FileOperation operation, ErrorCode code) {
  set_fault_injector([=](FileOperation actual_operation, const std::string& path) -> Status {
    if (actual_operation != operation) return {};
    return make_error(code, "injected fault: path={}", path);
  });
}

void SimulatedFileSystem::corrupt_byte(const std::string& path, std::uint64_t offset) {
  const std::scoped_lock lock(state_->mutex);
  Inode& inode = *state_->names.at(path);
  std::byte value{};
  BOOTCACHE_ASSERT(inode.read_bytes(offset, {&value, 1}) == 1);
  value ^= std::byte{1};
  BOOTCACHE_ASSERT(inode.write_bytes(offset, {&value, 1}, UINT64_MAX));
  inode.complete_sync();
}

std::uint64_t SimulatedFileSystem::get_operation_count(FileOperation operation) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->operation_counts[operation];
}

}  // namespace bootcache
