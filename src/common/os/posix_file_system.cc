#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <climits>
#include <filesystem>
#include <optional>

#include "common/os/file_descriptor.h"
#include "common/os/file_system.h"
#include "common/os/host_boot_id.h"

namespace bootcache {
namespace {

// Converts the `return_value` of a system call on `path` to a Status.
Status check_call(long return_value, std::string_view operation, const std::string& path) {
  if (return_value >= 0) return {};
  return make_errno_error("cannot {} '{}'", operation, path);
}

using InodeId = std::pair<dev_t, ino_t>;

InodeId get_inode_id(const struct stat& attributes) {
  return {attributes.st_dev, attributes.st_ino};
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {
    struct stat attributes{};
    if (::fstat(descriptor_.get(), &attributes) == 0) inode_ = get_inode_id(attributes);
  }

  Result<std::size_t> read_at(std::uint64_t offset, MutableByteSpan destination) override {
    std::size_t total_length = 0;
    while (total_length < destination.size()) {
      const MutableByteSpan remainder = destination.subspan(total_length);
      const ssize_t length = TEMP_FAILURE_RETRY(
          ::pread(descriptor_.get(), remainder.data(), remainder.size(), offset + total_length));
      // O_DIRECT rejects the unaligned offset that follows a short read at the end of the file.
      if (length == 0 || (length < 0 && errno == EINVAL && total_length > 0)) break;
      TRY(check_call(length, "read", path_));
      total_length += length;
    }
    return total_length;
  }

  std::size_t read_cached_at(std::uint64_t offset, MutableByteSpan destination) override {
    const iovec vector{destination.data(), destination.size()};
    return std::max<ssize_t>(::preadv2(descriptor_.get(), &vector, 1, offset, RWF_NOWAIT), 0);
  }

  bool supports_cached_reads() override {
    std::byte first_byte{};
    const iovec vector{&first_byte, 1};
    return ::preadv2(descriptor_.get(), &vector, 1, 0, RWF_NOWAIT) >= 0 || errno == EAGAIN;
  }

  Status write_parts_at(std::uint64_t offset, std::span<const ByteSpan> parts) override {
    return write_vectors(offset, parts, ::pwritev);
  }

  Status write_and_sync_at(std::uint64_t offset, std::span<const ByteSpan> parts) override {
    return write_vectors(offset, parts,
                         [](auto... arguments) { return ::pwritev2(arguments..., RWF_DSYNC); });
  }

  Status sync_data() override { return check_call(::fdatasync(descriptor_.get()), "sync", path_); }

  Status write_back_range(std::uint64_t offset, std::uint64_t length) override {
    const int result =
        ::sync_file_range(descriptor_.get(), offset, length, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    // Some sandboxes and emulated kernels lack the call.
    return result != 0 && errno == ENOSYS ? Status() : check_call(result, "write", path_);
  }

  void start_writeback(std::uint64_t offset, std::uint64_t length) override {
    ::sync_file_range(descriptor_.get(), offset, length, SYNC_FILE_RANGE_WRITE);
  }

  Result<std::uint64_t> get_size() override {
    // Unlike fstat, lseek also gives the size of a block device.
    const off_t size_bytes = ::lseek(descriptor_.get(), 0, SEEK_END);
    TRY(check_call(size_bytes, "get the size of", path_));
    return size_bytes;
  }

  Status set_size(std::uint64_t size_bytes) override {
    return check_call(TEMP_FAILURE_RETRY(::ftruncate(descriptor_.get(), size_bytes)), "resize",
                      path_);
  }

  Status allocate_range(std::uint64_t offset, std::uint64_t length) override {
    return check_call(TEMP_FAILURE_RETRY(::fallocate(descriptor_.get(), 0, offset, length)),
                      "allocate space in", path_);
  }

  Result<std::uint64_t> get_disk_usage() override {
    struct stat attributes{};
    TRY(check_call(::fstat(descriptor_.get(), &attributes), "stat", path_));
    return static_cast<std::uint64_t>(attributes.st_blocks) * S_BLKSIZE;
  }

  Status punch_hole(std::uint64_t offset, std::uint64_t length) override {
    return check_call(
        TEMP_FAILURE_RETRY(::fallocate(descriptor_.get(),
                                       FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length)),
        "punch a hole in", path_);
  }

  ByteRange find_data_range(ByteRange range) override {
    const off_t start = ::lseek(descriptor_.get(), range.offset, SEEK_DATA);
    if (start < 0) return errno == ENXIO ? ByteRange{.offset = range.get_end()} : range;
    const off_t end = ::lseek(descriptor_.get(), start, SEEK_HOLE);
    range = remove_range_prefix(range, std::min(start - range.offset, range.length));
    if (end > start) range.length = std::min<std::uint64_t>(end - start, range.length);
    return range;
  }

  Status clone_content(const std::string& source_path) override {
    const FileDescriptor source(::open(source_path.c_str(), O_RDONLY | O_CLOEXEC));
    TRY(check_call(source.get(), "open", source_path));
    const file_clone_range whole_file{.src_fd = source.get()};
    return check_call(::ioctl(descriptor_.get(), FICLONERANGE, &whole_file), "clone", source_path);
  }

  Result<Bytes> load_attribute(const char* name) override {
    Bytes value(kSectorSize);
    const ssize_t length = ::fgetxattr(descriptor_.get(), name, value.data(), value.size());
    if (length < 0 && (errno == ENODATA || errno == EOPNOTSUPP || errno == ENOSYS)) return {};
    TRY(check_call(length, "read an attribute of", path_));
    value.resize(length);
    return value;
  }

  Status store_attribute(const char* name, ByteSpan value) override {
    const int result = value.empty()
                           ? ::fremovexattr(descriptor_.get(), name)
                           : ::fsetxattr(descriptor_.get(), name, value.data(), value.size(), 0);
    TRY(check_call(result, "write an attribute of", path_));
    return check_call(::fsync(descriptor_.get()), "sync", path_);
  }

  Status check_writeback() override {
    const int result = ::sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE);
    const bool has_failed = result != 0 && (errno == EIO || errno == ENOSPC || errno == EDQUOT);
    return has_failed ? check_call(result, "write back", path_) : Status();
  }

  bool is_unlinked() override {
    // Since Linux 6.13, the write after a query of the timestamps always changes the inode.
    struct statx attributes{};
    if (::statx(AT_FDCWD, path_.c_str(), AT_NO_AUTOMOUNT, STATX_INO, &attributes) != 0) {
      return errno == ENOENT;
    }
    const dev_t device = makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
    return inode_ && *inode_ != InodeId(device, attributes.stx_ino);
  }

  bool is_in_memory() override { return has_file_system_type(TMPFS_MAGIC); }

  bool is_copy_on_write() override {
    return has_file_system_type(BTRFS_SUPER_MAGIC) && (get_inode_flags() & FS_NOCOW_FL) == 0;
  }

  void disable_copy_on_write() override {
    if (!has_file_system_type(BTRFS_SUPER_MAGIC)) return;
    const int flags = (get_inode_flags() | FS_NOCOW_FL) & ~(FS_COMPR_FL | FS_NOCOMP_FL);
    ::ioctl(descriptor_.get(), FS_IOC_SETFLAGS, &flags);
    // A shorter file would be part of the metadata, which is always copied.
    ::fallocate(descriptor_.get(), 0, 0, kDirectIoAlignment);
  }

  void limit_preallocation(std::uint64_t offset, std::uint64_t length) override {
    if (!has_file_system_type(XFS_SUPER_MAGIC)) return;
    ::fallocate(descriptor_.get(), FALLOC_FL_KEEP_SIZE, offset, length);
  }

  // Returns a shared mapping of the first `length` bytes, which must not be a hole. It is null
  // unless the file is in memory, because a store to a disk's page can block or raise SIGBUS.
  [[nodiscard]] std::shared_ptr<void> map_memory(std::size_t length) {
    if (!is_in_memory()) return nullptr;
    void* const address = ::mmap(nullptr, length, PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
    if (address == MAP_FAILED) return nullptr;
    return {address, [length](void* start) { ::munmap(start, length); }};
  }

 private:
  Status write_vectors(std::uint64_t offset, std::span<const ByteSpan> parts,
                       decltype(&::pwritev) write) {
    boost::container::small_vector<iovec, 8> vectors;
    for (const ByteSpan part : parts) {
      if (!part.empty()) vectors.push_back({const_cast<std::byte*>(part.data()), part.size()});
    }
    std::span<iovec> remainder(vectors.data(), vectors.size());
    while (!remainder.empty()) {
      ssize_t length =
          TEMP_FAILURE_RETRY(write(descriptor_.get(), remainder.data(),
                                   std::min<std::size_t>(remainder.size(), IOV_MAX), offset));
      TRY(check_call(length, "write", path_));
      offset += length;
      while (length > 0) {
        iovec& first = remainder.front();
        const std::size_t consumed_length = std::min<std::size_t>(length, first.iov_len);
        first = {static_cast<std::byte*>(first.iov_base) + consumed_length,
                 first.iov_len - consumed_length};
        length -= consumed_length;
        if (first.iov_len == 0) remainder = remainder.subspan(1);
      }
    }
    return {};
  }

  [[nodiscard]] bool has_file_system_type(long type) const {
    struct statfs file_system{};
    return ::fstatfs(descriptor_.get(), &file_system) == 0 && file_system.f_type == type;
  }

  [[nodiscard]] int get_inode_flags() const {
    int flags = 0;
    ::ioctl(descriptor_.get(), FS_IOC_GETFLAGS, &flags);
    return flags;
  }

  FileDescriptor descriptor_;
  std::string path_;
  std::optional<InodeId> inode_;
};

// The checksum covers the kernel's boot ID, so a file on a disk also loses its value in a reboot.
class FileVolatileValue final : public VolatileValue {
 public:
  explicit FileVolatileValue(std::unique_ptr<PosixFile> file) : file_(std::move(file)) {}

  Result<std::uint64_t> load_value(std::uint64_t key) override {
    const Content content = TRY(read_content());
    if (content == encode_value(key, content.value)) return content.value;
    if (!content.is_hole()) return 0;
    return std::max<std::uint64_t>(TRY(file_->get_size()), sizeof(Content)) - sizeof(Content);
  }

  Status store_value(std::uint64_t key, std::uint64_t value) override {
    const Content content = encode_value(key, value);
    if (mapping_) {
      // These 16 bytes take one instruction, which the death of the process cannot divide.
      constexpr std::size_t kOffset = offsetof(Content, value);
      std::memcpy(static_cast<std::byte*>(mapping_.get()) + kOffset,
                  &view_object_bytes(content)[kOffset], sizeof(content) - kOffset);
      return {};
    }
    Status status = file_->write_at(0, view_object_bytes(content));
    if (status && !std::exchange(has_page_, true)) mapping_ = file_->map_memory(sizeof(content));
    if (status || status.error().code != ErrorCode::kNoSpace || !TRY(read_content()).is_hole()) {
      return status;
    }
    // The length of a sparse file can hold the value on a full file system.
    return file_->set_size(sizeof(Content) + value);
  }

 private:
  struct Content {
    std::array<char, 8> magic = {'B', 'C', 'V', 'O', 'L', 'A', 'T', '1'};
    std::uint64_t value = 0;
    std::uint64_t checksum = 0;

    bool operator==(const Content&) const = default;
    [[nodiscard]] bool is_hole() const { return *this == Content{.magic = {}}; }
  };

  Result<Content> read_content() {
    Content content{.magic = {}};
    TRY(file_->read_at(0, view_mutable_object_bytes(content)));
    return content;
  }

  static Content encode_value(std::uint64_t key, std::uint64_t value) {
    const std::uint64_t seed = compute_checksum(to_bytes(get_host_boot_id()), key);
    return {.value = value, .checksum = compute_checksum(view_object_bytes(value), seed)};
  }

  std::unique_ptr<PosixFile> file_;
  bool has_page_ = false;
  std::shared_ptr<void> mapping_;
};

int get_open_flags(OpenMode mode) {
  switch (mode) {
    case OpenMode::kReadOnly:
      return O_RDONLY;
    case OpenMode::kReadWrite:
      return O_RDWR;
    case OpenMode::kCreateIfMissing:
      return O_RDWR | O_CREAT;
    case OpenMode::kCreateOrTruncate:
      return O_RDWR | O_CREAT | O_TRUNC;
    case OpenMode::kCreateExclusive:
      return O_RDWR | O_CREAT | O_EXCL;
  }
}

Result<std::unique_ptr<PosixFile>> open_posix_file(const std::string& path, OpenMode mode,
                                                   PageCacheUse page_cache_use,
                                                   unsigned permissions) {
  FileDescriptor descriptor(
      TEMP_FAILURE_RETRY(::open(path.c_str(), get_open_flags(mode) | O_CLOEXEC, permissions)));
  TRY(check_call(descriptor.get(), "open", path));
  struct stat attributes{};
  TRY(check_call(::fstat(descriptor.get(), &attributes), "open", path));
  if (S_ISDIR(attributes.st_mode))
    return make_system_error(EISDIR, fmt::format("cannot open '{}'", path));
  // This fails, and the file stays buffered, on a file system without direct I/O.
  if (page_cache_use == PageCacheUse::kDirect) ::fcntl(descriptor.get(), F_SETFL, O_DIRECT);
  return std::make_unique<PosixFile>(std::move(descriptor), path);
}

class PosixFileSystem : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode,
                                          PageCacheUse page_cache_use) override {
    return TRY(open_posix_file(path, mode, page_cache_use, 0666));
  }

  Result<std::unique_ptr<VolatileValue>> open_volatile_value(const std::string& path,
                                                             OpenMode mode) override {
    auto file = TRY(open_posix_file(path, mode, PageCacheUse::kBuffered, 0600));
    return std::make_unique<FileVolatileValue>(std::move(file));
  }

  Status create_directories(const std::string& path, unsigned permissions) override {
    std::error_code error;
    if (std::filesystem::is_directory(path, error)) return {};
    const std::string parent_directory = get_parent_directory(path);
    if (parent_directory != path) TRY(create_directories(parent_directory, 0777));
    Status status = check_call(::mkdir(path.c_str(), permissions), "create directory", path);
    if (!status && !std::filesystem::is_directory(path, error)) return status;
    status = sync_directory(parent_directory);
    if (!status) ::rmdir(path.c_str());  // A retry would skip the sync of an existing directory.
    return status;
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error); !error && entry != end(entry);
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error)
      return make_system_error(error.value(), fmt::format("cannot list directory '{}'", path));
    std::ranges::sort(names);
    return names;
  }

  Status sync_directory(const std::string& path) override {
    const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    TRY(check_call(directory.get(), "open directory", path));
    return check_call(::fsync(directory.get()), "sync directory", path);
  }

  Status rename_file(const std::string& old_path, const std::string& new_path) override {
    return check_call(::rename(old_path.c_str(), new_path.c_str()), "rename a file to", new_path);
  }

  Status link_file(const std::string& existing_path, const std::string& new_path) override {
    return check_call(::link(existing_path.c_str(), new_path.c_str()), "create link", new_path);
  }

  Status remove_file(const std::string& path) override {
    if (::remove(path.c_str()) == 0 || errno == ENOENT) return {};
    return make_errno_error("cannot remove '{}'", path);
  }

  Result<DiskSpace> get_disk_space(const std::string& path) override {
    struct statvfs usage{};
    TRY(check_call(::statvfs(path.c_str(), &usage), "get the free space of", path));
    return DiskSpace{.total_bytes = usage.f_blocks * usage.f_frsize,
                     .available_bytes = usage.f_bavail * usage.f_frsize};
  }
};

class GuardedFileSystem final : public PosixFileSystem {
 public:
  explicit GuardedFileSystem(std::function<Status()> check) : check_(std::move(check)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode,
                                          PageCacheUse page_cache_use) override {
    TRY(check_());
    return PosixFileSystem::open_file(path, mode, page_cache_use);
  }

  Status rename_file(const std::string& old_path, const std::string& new_path) override {
    TRY(check_());
    return PosixFileSystem::rename_file(old_path, new_path);
  }

  Status remove_file(const std::string& path) override {
    TRY(check_());
    return PosixFileSystem::remove_file(path);
  }

 private:
  std::function<Status()> check_;
};

}  // namespace

std::unique_ptr<FileSystem> make_guarded_file_system(std::function<Status()> check) {
  return std::make_unique<GuardedFileSystem>(std::move(check));
}

bool has_other_inode(const FileDescriptor& descriptor, const std::string& path) {
  struct stat open_attributes{};
  struct stat path_attributes{};
  return ::stat(path.c_str(), &path_attributes) == 0 &&
         ::fstat(descriptor.get(), &open_attributes) == 0 &&
         get_inode_id(open_attributes) != get_inode_id(path_attributes);
}

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

std::unique_ptr<File> make_posix_file(FileDescriptor descriptor, std::string path) {
  return std::make_unique<PosixFile>(std::move(descriptor), std::move(path));
}

}  // namespace bootcache
