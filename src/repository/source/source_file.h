#pragma once

#include <sys/stat.h>

#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "common/os/file_system.h"
#include "common/os/memory_file.h"
#include "repository/source/image_source.h"

namespace bootcache {

// Like File::read_at, but it accepts any range and address from a file that uses direct I/O.
// `alignment` is a multiple of the file's sector size and of kDirectIoAlignment.
Result<std::size_t> read_unaligned_range(File& file, std::uint64_t offset,
                                         MutableByteSpan destination,
                                         std::size_t alignment = kBlockSize);

struct FileTimes {
  std::chrono::nanoseconds modification_time{};
  std::optional<std::chrono::nanoseconds> creation_time;  // Not every file system records it.
};

// The bytes of a regular file or block device, without format decoding. It uses direct I/O if it
// can, because the page cache misses the writes of another host, and those of a file system that is
// mounted on the device.
class SourceFile final : public ImageSource {
 public:
  // Returns kFailedPrecondition if QEMU has the file open for writing.
  static Result<std::unique_ptr<SourceFile>> open_file(const std::string& path);

  // Returns the source of `range` of the same file, which reports changes since this was opened.
  [[nodiscard]] Result<std::unique_ptr<SourceFile>> open_range(ByteRange range) const;

  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] const FileDescriptor& get_descriptor() const { return *descriptor_; }
  // Writes to a block device need not change its modification time.
  [[nodiscard]] bool is_block_device() const { return S_ISBLK(attributes_.st_mode); }
  // Returns nullopt for a block device.
  [[nodiscard]] std::optional<FileTimes> get_file_times() const;

  [[nodiscard]] std::uint64_t get_size() const override { return range_.length; }
  // QEMU needs whole sectors.
  [[nodiscard]] std::uint64_t get_padded_size() const {
    return divide_rounding_up(range_.length, kSectorSize) * kSectorSize;
  }
  Result<std::vector<ByteRange>> list_data_extents() override;
  // Accepts any offset.
  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override;
  Status verify_unchanged() override;
  Status discard_caches() override;

 private:
  [[nodiscard]] Status verify_unlocked() const;

  std::string path_;
  std::shared_ptr<File> file_;
  // The same file, for the calls that File does not offer.
  std::shared_ptr<FileDescriptor> descriptor_;
  struct stat attributes_{};
  std::size_t read_alignment_ = kBlockSize;
  std::uint64_t file_size_ = 0;
  ByteRange range_;
};

}  // namespace bootcache
