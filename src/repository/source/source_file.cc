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

}  // namespace

Result<std::unique_ptr<SourceFile>> SourceFile::open_file(const std::string& path) {
  auto source = std::make_unique<SourceFile>();
  source->path_ = path;
  // Without O_NONBLOCK, opening a FIFO would wait for a writer.
  source->descriptor_.reset(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!source->descriptor_ || ::fstat(source->descriptor_.get(), &source->attributes_) != 0) {
    return make_errno_error("cannot open source '{}'", path);
  }
  if (!S_ISREG(source->attributes_.st_mode) && !source->is_block_device()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "source '{}' is not a regular file, block device or NBD URI", path);
  }
  TRY(source->verify_unlocked());
  source->file_ = TRY(get_posix_file_system().open_file(path, OpenMode::kReadOnly));
  source->size_bytes_ = TRY(source->file_->get_size());
  // A write in the same tick as the previous one would leave the recorded times unchanged.
  if (std::time(nullptr) - source->attributes_.st_ctim.tv_sec <= 1) {
    std::this_thread::sleep_for(kTimestampResolution);
  }
  return source;
}

Status SourceFile::restrict_to_range(ByteRange range) {
  TRY(verify_minimum_size(*this, path_, range.get_end()));
  start_offset_ += range.offset;
  size_bytes_ = range.length;
  return {};
}

Result<std::vector<ByteRange>> SourceFile::list_data_extents() {
  if (start_offset_ != 0) return std::vector<ByteRange>{{0, size_bytes_}};
  std::vector<ByteRange> extents;
  const auto size_bytes = static_cast<off_t>(size_bytes_);
  for (off_t offset = 0; offset < size_bytes;) {
    const off_t data_offset = ::lseek(descriptor_.get(), offset, SEEK_DATA);
    if ((data_offset < 0 && errno == ENXIO) || data_offset >= size_bytes) break;
    offset = std::min(::lseek(descriptor_.get(), data_offset, SEEK_HOLE), size_bytes);
    // Block devices and some file systems do not report holes.
    if (data_offset < 0 || offset <= data_offset) return std::vector<ByteRange>{{0, size_bytes_}};
    extents.emplace_back(data_offset, offset - data_offset);
  }
  return extents;
}

Status SourceFile::read_bytes(std::uint64_t offset, MutableByteSpan destination) {
  return file_->read_exactly_at(start_offset_ + offset, destination);
}

Status SourceFile::verify_unchanged() {
  // NFS revalidates cached attributes on open.
  const FileDescriptor reopened(::open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat attributes{};
  if (::fstat(descriptor_.get(), &attributes) != 0) {
    return make_errno_error("cannot get the attributes of source '{}'", path_);
  }
  if (!is_block_device() &&
      get_change_indicators(attributes) != get_change_indicators(attributes_)) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "source '{}' changed while it was being published; stop its writer or publish a snapshot",
        path_);
  }
  return verify_unlocked();
}

Status SourceFile::verify_unlocked() const {
  struct flock lock{
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kQemuWriteLockOffset, .l_len = 1};
  if (::fcntl(descriptor_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "source '{}' is locked for writing, probably by a running VM; shut the VM down "
                    "or publish a snapshot",
                    path_);
}

}  // namespace bootcache
