#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/byte_range.h"
#include "common/bytes.h"
#include "common/os/file_descriptor.h"
#include "common/os/path.h"
#include "common/result.h"

namespace bootcache {

// An open file. Thread-safe. Every call can block; see run_blocking.
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is short only at the end of the file.
  virtual Result<std::size_t> read_at(std::uint64_t offset, MutableByteSpan destination) = 0;
  // Like read_at, but it stops at the first uncached byte or error. It can still block, because it
  // starts readahead, which needs space in the device's queue.
  virtual std::size_t read_cached_at(std::uint64_t /*offset*/, MutableByteSpan /*destination*/) {
    return 0;
  }
  // If not, read_cached_at always returns 0.
  virtual bool supports_cached_reads() { return false; }
  // Writes the concatenation of `parts`. After an error, any prefix may have been written.
  virtual Status write_parts_at(std::uint64_t offset, std::span<const ByteSpan> parts) = 0;
  // Makes the content and size durable, but not the directory entry.
  virtual Status sync_data() = 0;
  // Like write_parts_at, and the written bytes are then durable. Other writes may not be.
  virtual Status write_and_sync_at(std::uint64_t offset, std::span<const ByteSpan> parts) {
    TRY(write_parts_at(offset, parts));
    return sync_data();
  }
  // Sends the range's dirty pages to the device and waits for it, without making them durable.
  virtual Status write_back_range(std::uint64_t /*offset*/, std::uint64_t /*length*/) { return {}; }
  // Like write_back_range, but it does not wait, and the next sync reports any error.
  virtual void start_writeback(std::uint64_t /*offset*/, std::uint64_t /*length*/) {}
  virtual Result<std::uint64_t> get_size() = 0;
  virtual Status set_size(std::uint64_t size_bytes) = 0;
  // Reserves disk space, extending the file if necessary. New space reads as zeroes.
  virtual Status allocate_range(std::uint64_t offset, std::uint64_t length) = 0;
  // Returns the disk space that the file occupies, which excludes holes.
  virtual Result<std::uint64_t> get_disk_usage() { return get_size(); }
  // Frees disk space. The range then reads as zeroes.
  virtual Status punch_hole(std::uint64_t offset, std::uint64_t length) = 0;
  // Returns the first part of `range` that may have nonzero bytes, or an empty range at its end.
  virtual ByteRange find_data_range(ByteRange range) { return range; }
  // Gives this empty file the content of the file at `source_path`, in shared copy-on-write
  // extents.
  virtual Status clone_content(const std::string& source_path) {
    return make_error(ErrorCode::kUnsupported, "cannot clone '{}'", source_path);
  }
  // Returns the extended attribute `name`, of at most kSectorSize, or no bytes if there is none.
  virtual Result<Bytes> load_attribute(const char* /*name*/) { return {}; }
  // Atomically and durably replaces it, without a data block. An empty `value` removes it.
  virtual Status store_attribute(const char* name, ByteSpan /*value*/) {
    return make_error(ErrorCode::kUnsupported, "cannot store the attribute '{}'", name);
  }
  // Reports a failure of background writeback that no sync has reported. It starts no I/O.
  virtual Status check_writeback() { return {}; }
  // Returns true if the path that was opened is known to name another file now, or none.
  virtual bool is_unlinked() { return false; }
  // Returns whether the file is on tmpfs, where no call waits for a disk.
  virtual bool is_in_memory() { return false; }
  // Returns whether an overwrite needs free space, as it does on Btrfs by default.
  virtual bool is_copy_on_write() { return false; }
  // Tries to change that for this empty file, which then has 4 KiB of zeroes.
  virtual void disable_copy_on_write() {}
  // Keeps appends to the range from allocating space past it. XFS would take up to the file's size.
  virtual void limit_preallocation(std::uint64_t /*offset*/, std::uint64_t /*length*/) {}

  Status write_at(std::uint64_t offset, ByteSpan bytes) {
    return write_parts_at(offset, {&bytes, 1});
  }
  // Like read_at, but a short read is kCorruption.
  Status read_exactly_at(std::uint64_t offset, MutableByteSpan destination);
};

enum class OpenMode {
  kReadOnly,
  kReadWrite,        // The file must exist.
  kCreateIfMissing,  // Keeps existing content.
  kCreateOrTruncate,
  kCreateExclusive,  // Returns kAlreadyExists if the file exists.
};

enum class PageCacheUse {
  kBuffered,
  // O_DIRECT, where the file system supports it. Offsets, lengths and addresses must then be
  // multiples of kDirectIoAlignment.
  kDirect,
};

inline constexpr std::size_t kDirectIoAlignment = 4096;

struct DiskSpace {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;
};

// A number that survives the death of the process, and is 0 after a reboot. Calls must not overlap.
class VolatileValue {
 public:
  virtual ~VolatileValue() = default;

  // Returns 0 if no value is stored, or if the last one was stored with another `key`.
  virtual Result<std::uint64_t> load_value(std::uint64_t key) = 0;
  virtual Status store_value(std::uint64_t key, std::uint64_t value) = 0;
};

// Operating system file access, which tests replace with a file system that loses unsynced writes.
// Thread-safe. Every call can block. A name is durable only after sync_directory of its parent.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(
      const std::string& path, OpenMode mode,
      PageCacheUse page_cache_use = PageCacheUse::kBuffered) = 0;
  // `path` should be on a memory file system, where no disk error can lose the value.
  virtual Result<std::unique_ptr<VolatileValue>> open_volatile_value(const std::string& path,
                                                                     OpenMode mode) = 0;
  // Durably creates `path` and its missing parents. Only `path` itself gets `permissions`, and only
  // if it is new. Files follow the umask, so private data belongs in a directory with 0700.
  virtual Status create_directories(const std::string& path, unsigned permissions = 0777) = 0;
  // Returns the sorted entry names.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  // Atomically replaces `new_path`.
  virtual Status rename_file(const std::string& old_path, const std::string& new_path) = 0;
  // Returns kAlreadyExists if `new_path` exists.
  virtual Status link_file(const std::string& existing_path, const std::string& new_path) = 0;
  // Removes a file or an empty directory. A missing `path` is not an error.
  virtual Status remove_file(const std::string& path) = 0;
  virtual Result<DiskSpace> get_disk_space(const std::string& path) = 0;

  Result<Bytes> read_file(const std::string& path);
  // Durably replaces `path`, through `path`.tmp. A crash leaves the old or the new content.
  // Calls for one path must not overlap. With `is_updated_in_place`, overwriting the new file needs
  // no free space; see File::disable_copy_on_write.
  Status replace_file(const std::string& path, ByteSpan content, bool is_updated_in_place = false);
};

FileSystem& get_posix_file_system();

// Like get_posix_file_system, but it opens, renames or removes a file only if `check` succeeds.
std::unique_ptr<FileSystem> make_guarded_file_system(std::function<Status()> check);

// Returns true if `path` is known to exist and not to be the open file or directory `descriptor`.
bool has_other_inode(const FileDescriptor& descriptor, const std::string& path);

// `path` is for error messages.
std::unique_ptr<File> make_posix_file(FileDescriptor descriptor, std::string path);

}  // namespace bootcache
