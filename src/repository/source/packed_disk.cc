#include "repository/source/packed_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "repository/source/archive.h"
#include "repository/source/archive_contents.h"
#include "repository/source/container_checks.h"
#include "repository/source/disk_layout.h"

namespace bootcache {
namespace {

// Enough for a compressed disk in a compressed archive in an archive.
constexpr int kMaxPackingDepth = 4;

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
    return allows_truncated_disk_ ? Status() : verify_disk_size(header_, size_bytes_, name_);
  }

  std::unique_ptr<ByteStream> input_;
  std::string header_;
  ImageSource& file_;
  std::string name_;
  bool requires_vhd_footer_;
  bool allows_truncated_disk_;
  std::uint64_t size_bytes_ = 0;
  std::string last_sector_;
};

// The copy has no name, so that not even SIGKILL leaves it behind. QEMU opens it through /proc.
Result<DiskFiles> copy_container(ByteStream& stream, const std::string& name) {
  const char* variable = std::getenv("TMPDIR");
  const std::string directory = variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
  const auto explain_error = [&](const Error& error) {
    return make_error(error.code, "cannot unpack '{}' into {}: {}; set TMPDIR to another directory",
                      name, directory, error.message);
  };
  FileDescriptor descriptor(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!descriptor) return explain_error(make_errno_error("cannot create a file").value());
  const std::string path = get_descriptor_path(descriptor);
  const auto copy = TRY(get_posix_file_system().open_file(path, OpenMode::kReadWrite));
  Bytes buffer(kChunkSize);
  std::uint64_t size_bytes = 0;
  while (const std::size_t length = TRY(stream.read_bytes(buffer))) {
    const ByteSpan bytes = ByteSpan(buffer).first(length);
    const Status status = is_all_zero(bytes) ? Status() : copy->write_at(size_bytes, bytes);
    if (!status) return explain_error(status.error());
    size_bytes += length;
  }
  TRY(copy->set_size(size_bytes));
  return inspect_embedded_disk(TRY(SourceFile::open_file(path)), name);
}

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
        return TRY(
            inspect_embedded_disk(TRY(file.get_file().open_range(*disk.stored_range)), name));
      }
      stream = std::move(disk.stream);
    } else if (format == kRawFormat || (has_raw_header && format == "vpc")) {
      return std::make_unique<RawDiskStream>(std::move(stream), std::move(header), file, name,
                                             /*requires_vhd_footer=*/format == "vpc", options);
    } else {
      TRY(verify_supported_format(format, name));
      DiskFiles disk = TRY(copy_container(*stream, name));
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
