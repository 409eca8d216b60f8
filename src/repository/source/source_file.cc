#include "repository/source/source_file.h"

#include <fcntl.h>

#include <thread>

#include "common/units.h"

namespace bootcache {
namespace {

// QEMU locks this byte while it holds the write permission (block/file-posix.c).
constexpr off_t kQemuWriteLockOffset = 101;
// File times advance once per kernel tick, which is at most 10 ms.
constexpr Duration kTimestampResolution = 20ms;

auto get_change_indicators(const struct stat& attributes) {
  return std::tuple(attributes.st_size, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec,
                    attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
}

struct alignas(kDirectIoAlignment) AlignedPage {
  std::array<std::byte, kDirectIoAlignment> bytes;
};

// Returns the alignment that direct reads need, or nullopt if they are not supported. Some file
// systems accept the flag, and then refuse each read.
std::optional<std::size_t> enable_direct_io(const FileDescriptor& descriptor) {
  if (::fcntl(descriptor.get(), F_SETFL, O_DIRECT) != 0) return std::nullopt;
  std::vector<AlignedPage> pages(kBlockSize / kDirectIoAlignment);
  for (const std::size_t length : {std::size_t{kDirectIoAlignment}, std::size_t{kBlockSize}}) {
    if (::pread(descriptor.get(), pages.data(), length, 0) >= 0 || errno != EINVAL) return length;
  }
  return std::nullopt;
}

std::chrono::nanoseconds convert_timestamp(const statx_timestamp& timestamp) {
  return std::chrono::seconds(timestamp.tv_sec) + std::chrono::nanoseconds(timestamp.tv_nsec);
}

}  // namespace

Result<std::size_t> read_unaligned_range(File& file, std::uint64_t offset,
                                         MutableByteSpan destination, std::size_t alignment) {
  const std::uint64_t prefix_length = offset % alignment;
  if (prefix_length == 0 && destination.size() % alignment == 0 &&
      reinterpret_cast<std::uintptr_t>(destination.data()) % kDirectIoAlignment == 0) {
    return file.read_at(offset, destination);
  }
  std::vector<AlignedPage> pages(divide_rounding_up(prefix_length + destination.size(), alignment) *
                                 (alignment / kDirectIoAlignment));
  const MutableByteSpan buffer = std::as_writable_bytes(std::span(pages));
  const std::size_t end = TRY(file.read_at(offset - prefix_length, buffer));
  if (end <= prefix_length) return 0;
  const std::size_t length = std::min(end - prefix_length, destination.size());
  std::ranges::copy(buffer.subspan(prefix_length, length), destination.begin());
  return length;
}

Result<std::unique_ptr<SourceFile>> SourceFile::open_file(const std::string& path) {
  auto source = std::make_unique<SourceFile>();
  source->path_ = path;
  // Without O_NONBLOCK, opening a FIFO would wait for a writer.
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!descriptor || ::fstat(descriptor.get(), &source->attributes_) != 0) {
    return make_errno_error("cannot open source '{}'", path);
  }
  source->descriptor_ = std::make_shared<FileDescriptor>(std::move(descriptor));
  if (!S_ISREG(source->attributes_.st_mode) && !source->is_block_device()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "source '{}' is not a regular file, block device or NBD URI", path);
  }
  TRY(source->verify_unlocked());
  const std::optional<std::size_t> direct_alignment = enable_direct_io(*source->descriptor_);
  source->read_alignment_ = direct_alignment.value_or(kDirectIoAlignment);
  source->file_ = TRY(get_posix_file_system().open_file(
      get_descriptor_path(*source->descriptor_), OpenMode::kReadOnly,
      direct_alignment ? PageCacheUse::kDirect : PageCacheUse::kBuffered));
  source->file_size_ = TRY(source->file_->get_size());
  source->range_ = {0, source->file_size_};
  TRY(source->discard_caches());
  // A write in the same tick as the previous one would leave the recorded times unchanged.
  if (std::time(nullptr) - source->attributes_.st_ctim.tv_sec <= 1) {
    std::this_thread::sleep_for(kTimestampResolution);
  }
  return source;
}

Result<std::unique_ptr<SourceFile>> SourceFile::open_range(ByteRange range) const {
  TRY(verify_minimum_size(*this, path_, range.get_end()));
  auto source = std::make_unique<SourceFile>(*this);
  source->range_ = {range_.offset + range.offset, range.length};
  return source;
}

std::optional<FileTimes> SourceFile::get_file_times() const {
  struct statx attributes{};
  if (is_block_device() ||
      ::statx(descriptor_->get(), "", AT_EMPTY_PATH, STATX_MTIME | STATX_BTIME, &attributes) != 0) {
    return std::nullopt;
  }
  FileTimes times{.modification_time = convert_timestamp(attributes.stx_mtime)};
  if ((attributes.stx_mask & STATX_BTIME) != 0 && attributes.stx_btime.tv_sec != 0)
    times.creation_time = convert_timestamp(attributes.stx_btime);
  return times;
}

Result<std::vector<ByteRange>> SourceFile::list_data_extents() {
  if (range_.offset != 0) return std::vector<ByteRange>{{0, range_.length}};
  std::vector<ByteRange> extents;
  for (ByteRange remainder = range_; remainder.length > 0;) {
    const ByteRange data = file_->find_data_range(remainder);
    if (data.length > 0) extents.push_back(data);
    remainder = remove_range_prefix(range_, data.get_end());
  }
  return extents;
}

Status SourceFile::read_bytes(std::uint64_t offset, MutableByteSpan destination) {
  const Result<std::size_t> length =
      read_unaligned_range(*file_, range_.offset + offset, destination, read_alignment_);
  if (!length) {
    return make_error(length.error().code, "source '{}': {}", path_, length.error().message);
  }
  if (*length == destination.size()) return {};
  return make_error(ErrorCode::kCorruption,
                    "source '{}' is truncated: expected_size={}, but a read ended at offset={}",
                    path_, file_size_, range_.offset + offset + *length);
}

Status SourceFile::verify_unchanged() {
  // NFS revalidates cached attributes on open.
  const FileDescriptor reopened(
      ::open(get_descriptor_path(*descriptor_).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat attributes{};
  if (::fstat(descriptor_->get(), &attributes) != 0) {
    return make_errno_error("cannot get the attributes of source '{}'", path_);
  }
  if (is_block_device() ? TRY(file_->get_size()) != file_size_
                        : get_change_indicators(attributes) != get_change_indicators(attributes_)) {
    return make_changed_source_error(path_);
  }
  return verify_unlocked();
}

Status SourceFile::discard_caches() {
  // A file without direct I/O is read through the page cache.
  ::posix_fadvise(descriptor_->get(), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

Status SourceFile::verify_unlocked() const {
  struct flock lock{
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kQemuWriteLockOffset, .l_len = 1};
  if (::fcntl(descriptor_->get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "source '{}' is locked for writing, probably by a running VM; shut the VM down "
                    "or publish a snapshot",
                    path_);
}

}  // namespace bootcache
