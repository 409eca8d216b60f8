#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/async/event_loop.h"
#include "common/os/file_system.h"

namespace bootcache {

enum class FileOperation {
  kOpen,
  kRead,
  kWrite,
  kSync,
  kResize,  // set_size, allocate_range and punch_hole.
  kCreateDirectory,
  kListDirectory,
  kSyncDirectory,
  kRename,
  kLink,
  kRemove,
};

// A deterministic in-memory FileSystem with sparse files. Paths are compared as text, and "/" and
// "." always exist. Thread-safe. Open files may outlive it.
class SimulatedFileSystem final : public FileSystem {
 public:
  using FaultInjector = Function<Status(FileOperation operation, const std::string& path)>;

  explicit SimulatedFileSystem(std::uint64_t seed = 1);

  Result<std::unique_ptr<File>> open_file(
      const std::string& path, OpenMode mode,
      PageCacheUse page_cache_use = PageCacheUse::kBuffered) override;
  // The values are in memory: they have no faults and use no capacity.
  Result<std::unique_ptr<VolatileValue>> open_volatile_value(const std::string& path,
                                                             OpenMode mode) override;
  Status create_directories(const std::string& path, unsigned permissions = 0777) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Status rename_file(const std::string& old_path, const std::string& new_path) override;
  Status link_file(const std::string& existing_path, const std::string& new_path) override;
  Status remove_file(const std::string& path) override;
  Result<DiskSpace> get_disk_space(const std::string& path) override;

  // Each sector and each file size reverts to a random one of the values that it has had since its
  // last sync, and a random subset of the unsynced directory changes is kept. Files that were open
  // return kIoError afterwards.
  void simulate_power_loss();

  // Background writeback fails for each dirty page with `probability`. The page stays readable but
  // is no longer dirty. As on Linux, the next sync of each open file then returns kIoError. So does
  // that of a file that is opened later, unless a sync has reported the error by then.
  void fail_writeback(double probability = 1);
  // Pages whose writeback or sync has failed revert to their durable content.
  void evict_clean_pages();
  // read_cached_at finds only the first `length` bytes of each file. The default is 0.
  void set_cached_length(std::uint64_t length);

  // A write that needs more space stores the prefix that fits and returns kNoSpace. Space is
  // counted in pages of 4 KiB. The default is 1 TiB.
  void set_capacity_bytes(std::uint64_t capacity_bytes);
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  // `injector`, which may be null, runs before each operation, and its error becomes the result. It
  // may use the file system. A failed write stores a random prefix. As on Linux, a later sync does
  // not save the pages of a failed sync unless they are written again.
  void set_fault_injector(FaultInjector injector);
  // Installs an injector that fails every `operation` with `code`.
  void fail_operation(FileOperation operation, ErrorCode code = ErrorCode::kIoError);

  // Durably inverts one bit. Precondition (asserted): the file has a byte at `offset`.
  void corrupt_byte(const std::string& path, std::uint64_t offset);

  // Includes failed operations.
  [[nodiscard]] std::uint64_t get_operation_count(FileOperation operation) const;

 private:
  struct State;
  class OpenFile;
  class OpenVolatileValue;
  std::shared_ptr<State> state_;
};

}  // namespace bootcache
