#pragma once

#include <memory>
#include <vector>

#include "repository/source/inspection_options.h"
#include "repository/source/source_file.h"

namespace bootcache {

// A compressed file or an archive. Unless the file is immutable, verify_unchanged reads every block
// that was read before again, which costs less than unpacking it twice. Not thread-safe.
class PackedFile final : public ImageSource {
 public:
  PackedFile(std::unique_ptr<SourceFile> file, const DiskInspectionOptions& options)
      : file_(std::move(file)), gate_(*options.gate), is_immutable_(options.is_immutable) {}

  [[nodiscard]] const SourceFile& get_file() const { return *file_; }

  [[nodiscard]] std::uint64_t get_size() const override { return file_->get_size(); }
  Result<std::vector<ByteRange>> list_data_extents() override { return file_->list_data_extents(); }
  // Precondition: the range ends with a block or with the file.
  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override;
  Status verify_unchanged() override;

 private:
  std::unique_ptr<SourceFile> file_;
  IoGate& gate_;
  bool is_immutable_;
  std::vector<std::optional<std::uint64_t>> block_checksums_;  // Absent for an unread block.
};

}  // namespace bootcache
