#include "repository/source/packed_disk.h"

#include "repository/source/archive.h"
#include "repository/source/archive_contents.h"
#include "repository/source/container_checks.h"
#include "repository/source/disk_layout.h"
#include "repository/source/split_file.h"
#include "repository/source/unnamed_copy.h"

namespace bootcache {
namespace {

// A raw disk or a fixed-size VHD. Removes the footer, and applies the checks that need the end.
class RawDiskStream final : public ByteStream {
 public:
  RawDiskStream(std::unique_ptr<ByteStream> input, std::string header, ImageSource& file,
                std::string name, bool requires_vhd_footer, const DiskInspectionOptions& options)
      : input_(std::move(input)),
        header_(std::move(header)),
        file_(file),
        name_(std::move(name)),
        requires_vhd_footer_(requires_vhd_footer),
        allows_truncated_disk_(options.allows_truncated_disk) {}

 private:
  Result<std::size_t> read_some(MutableByteSpan destination) override {
    const ByteSpan bytes = destination.first(TRY(input_->read_bytes(destination)));
    fill_samples(to_text(bytes));
    size_bytes_ += bytes.size();
    last_sector_ += to_text(bytes.last(std::min(bytes.size(), kSectorSize)));
    last_sector_.erase(0, last_sector_.size() - std::min(last_sector_.size(), kSectorSize));
    std::size_t length = bytes.size();
    if (length >= kSectorSize && is_footer_of_fixed_vhd(last_sector_, size_bytes_ - kSectorSize) &&
        TRY(input_->peek_bytes(1)).empty()) {
      length -= kSectorSize;
      size_bytes_ -= kSectorSize;
      last_sector_.clear();
      requires_vhd_footer_ = false;
    }
    if (length == 0) TRY(verify_disk());
    return length;
  }

  // `bytes` are at offset size_bytes_ of the disk.
  void fill_samples(std::string_view bytes) {
    for (LayoutSample& sample : samples_) {
      const std::uint64_t offset = std::max(sample.offset, size_bytes_);
      const std::uint64_t index = offset - sample.offset;
      if (index < sample.bytes.size() && offset - size_bytes_ < bytes.size())
        bytes.copy(&sample.bytes[index], sample.bytes.size() - index, offset - size_bytes_);
    }
  }

  Status verify_disk() {
    TRY(file_.verify_unchanged());
    if (requires_vhd_footer_ && !last_sector_.starts_with("conectix"))
      return make_vhd_footer_error(name_);
    // The footer or the size can change the result that the header gave.
    const std::string format = TRY(identify_content(header_, last_sector_, size_bytes_));
    if (format != kRawFormat) {
      return make_error(ErrorCode::kUnsupported,
                        "'{}' is not a raw disk, but has the format {}; extract it first", name_,
                        format);
    }
    if (allows_truncated_disk_) return {};
    TRY(verify_disk_size(header_, size_bytes_, name_));
    for (const LayoutSample& sample : samples_)
      TRY(verify_layout_sample(header_, sample, size_bytes_, name_));
    return {};
  }

  std::unique_ptr<ByteStream> input_;
  std::string header_;
  std::vector<LayoutSample> samples_ = list_layout_samples(header_);
  ImageSource& file_;
  std::string name_;
  bool requires_vhd_footer_;
  bool allows_truncated_disk_;
  std::uint64_t size_bytes_ = 0;
  std::string last_sector_;
};

}  // namespace

Result<UnpackedDisk> unpack_disk(PackedFile& file, const DiskInspectionOptions& options) {
  const std::string& path = file.get_file().get_path();
  std::unique_ptr<ByteStream> stream =
      std::make_unique<FileStream>(file, *options.gate, options.report_progress);
  std::string name = path;
  for (int depth = 0; depth <= kMaxPackingDepth; ++depth) {
    std::string header = TRY(stream->peek_bytes(kDiskHeaderSize));
    std::string format = TRY(identify_content(header, /*last_sector=*/"", header.size()));
    const bool has_raw_header = format == kRawFormat;
    if (depth > 0)
      format = TRY(apply_file_name(format, remove_compression_extension(name), header));
    if (is_compression_format(format)) {
      stream = TRY(open_decompressor(std::move(stream), name));
    } else if (is_packed_format(format)) {
      ArchivedDisk disk = TRY(open_archived_disk(std::move(stream), name));
      name += "/" + disk.name;
      if (disk.stored_range) {
        std::unique_ptr<SourceFile> member = TRY(file.get_file().open_range(*disk.stored_range));
        TRY(verify_not_a_later_part(path, TRY(read_padded_range(*member, {0, kDiskHeaderSize}))));
        return TRY(inspect_embedded_disk(std::move(member), name));
      }
      stream = std::move(disk.stream);
    } else if (format == kRawFormat || (has_raw_header && format == "vpc")) {
      TRY(verify_not_a_later_part(path, header));
      return std::make_unique<RawDiskStream>(std::move(stream), std::move(header), file, name,
                                             /*requires_vhd_footer=*/format == "vpc", options);
    } else {
      TRY(verify_supported_format(format, name));
      DiskFiles disk = TRY(inspect_embedded_disk(TRY(create_unnamed_copy(*stream, name)), name));
      TRY(file.verify_unchanged());
      return disk;
    }
  }
  return make_error(
      ErrorCode::kUnsupported,
      "'{}' has more than {} levels of compression and archives; extract the disk first", path,
      kMaxPackingDepth);
}

}  // namespace bootcache
