#pragma once

#include <sys/stat.h>

#include <memory>
#include <string>

#include "common/os/file_descriptor.h"
#include "common/os/file_system.h"
#include "repository/source/image_source.h"

namespace bootcache {

// The bytes of a regular file or block device, without format decoding.
class SourceFile final : public ImageSource {
 public:
  // Returns kFailedPrecondition if QEMU has the file open for writing.
  static Result<std::unique_ptr<SourceFile>> open_file(const std::string& path);

  // Makes this the source of `range` of the file only.
  Status restrict_to_range(ByteRange range);

  // Writes to a block device need not change its modification time.
  [[nodiscard]] bool is_block_device() const { return S_ISBLK(attributes_.st_mode); }

  [[nodiscard]] std::uint64_t get_size() const override { return size_bytes_; }
  Result<std::vector<ByteRange>> list_data_extents() override;
  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override;
  Status verify_unchanged() override;

 private:
  [[nodiscard]] Status verify_unlocked() const;

  std::string path_;
  std::unique_ptr<File> file_;
  FileDescriptor descriptor_;  // The same file, for the calls that File does not offer.
  struct stat attributes_{};
  std::uint64_t start_offset_ = 0;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace bootcache
