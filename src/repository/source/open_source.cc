#include "repository/source/open_source.h"

#include "common/nbd_uri.h"
#include "common/os/path.h"
#include "repository/source/disk_layout.h"
#include "repository/source/nbd_source.h"
#include "repository/source/packed_disk.h"
#include "repository/source/source_checksum.h"
#include "repository/source/split_file.h"

namespace bootcache {
namespace {

// The guest-visible bytes of a container, decoded by qemu-nbd.
class ContainerSource final : public ImageSource {
 public:
  ContainerSource(DiskFiles disk, std::string path)
      : disk_(std::move(disk)), path_(std::move(path)) {}

  Status start_decoder() {
    decoder_ = TRY(start_nbd_source({"qemu-nbd", "--read-only", disk_.qemu_file_name}, path_));
    return {};
  }

  [[nodiscard]] std::uint64_t get_size() const override { return decoder_->get_size(); }

  Result<std::vector<ByteRange>> list_data_extents() override {
    if (auto extents = TRY(list_stored_extents(disk_.qemu_file_name, disk_.storage)))
      return std::move(*extents);
    return decoder_->list_data_extents();
  }

  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override {
    const Status status = decoder_->read_bytes(offset, destination);
    if (status) return {};
    // qemu-nbd reports no cause, and may disconnect instead of answering.
    return make_error(
        ErrorCode::kIoError,
        "cannot decode '{}': it is damaged or unreadable, or qemu-nbd was killed; copy "
        "it again ({})",
        path_, status.error().message);
  }

  Status verify_unchanged() override {
    for (const auto& file : disk_.files) TRY(file->verify_unchanged());
    return {};
  }

  // QEMU caches a container's tables.
  Status discard_caches() override {
    for (const auto& file : disk_.files) TRY(file->discard_caches());
    return start_decoder();
  }

 private:
  DiskFiles disk_;
  std::string path_;
  std::unique_ptr<ImageSource> decoder_;
};

Result<OpenedSource> open_nbd_export(const std::string& uri, const DiskInspectionOptions& options,
                                     SourceChecksums& checksums) {
  if (options.format.value_or(kRawFormat) != kRawFormat) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--format {} requires a file; export the decoded disk with qemu-nbd instead",
                      *options.format);
  }
  std::unique_ptr<ImageSource> source = TRY(connect_nbd_source(uri));
  TRY(checksums.verify_source(*source, uri));
  if (!options.format) TRY(verify_raw_content(*source, uri));
  return OpenedSource{.source = std::move(source), .kind = SourceKind::kNbdExport, .location = uri};
}

// `qemu-img convert -f raw` and `create -F raw` put any file into a container. A VHD footer is
// ignored, because the disk before it is intact.
Status verify_decoded_content(ImageSource& disk, const std::string& format,
                              const std::string& path) {
  const std::string header = TRY(read_padded_range(disk, {0, kDiskHeaderSize}));
  const std::string content = TRY(identify_content(header, /*last_sector=*/"", kDiskHeaderSize));
  if (content == kRawFormat) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the disk in '{}' is itself a file of format {}; publish that file, or add "
                    "--format {} if guests should see those bytes",
                    path, content, format);
}

Result<std::unique_ptr<ImageSource>> decode_disk(DiskFiles disk, const std::string& path,
                                                 const DiskInspectionOptions& options) {
  const std::string format = disk.format;
  if (format == kRawFormat) return std::move(disk.files.front());
  auto source = std::make_unique<ContainerSource>(std::move(disk), path);
  TRY(source->start_decoder());
  if (!options.format) TRY(verify_decoded_content(*source, format, path));
  return source;
}

Result<OpenedSource> open_packed_file(std::unique_ptr<SourceFile> file, const std::string& path,
                                      const DiskInspectionOptions& options) {
  auto packed_file = std::make_unique<PackedFile>(std::move(file), options);
  UnpackedDisk disk = TRY(unpack_disk(*packed_file, options));
  OpenedSource opened{
      .source = std::move(packed_file), .kind = SourceKind::kContainer, .location = path};
  if (auto* files = std::get_if<DiskFiles>(&disk)) {
    opened.source = TRY(decode_disk(std::move(*files), path, options));
  } else {
    opened.stream = std::move(std::get<std::unique_ptr<ByteStream>>(disk));
  }
  return opened;
}

Result<OpenedSource> open_disk_file(const std::string& location,
                                    const DiskInspectionOptions& options,
                                    SourceChecksums& checksums) {
  const std::string path = TRY(make_absolute_path(location));
  std::unique_ptr<SourceFile> file = TRY(SourceFile::open_file(path));
  TRY(checksums.verify_source(*file, path));
  if (!options.format && is_packed_format(TRY(identify_content(*file)))) {
    return open_packed_file(std::move(file), path, options);
  }
  const std::string header = TRY(read_padded_range(*file, {0, kDiskHeaderSize}));
  DiskFiles disk = TRY(inspect_disk(std::move(file), options));
  for (const auto& referenced_file : std::span(disk.files).subspan(1))
    TRY(checksums.add_referenced_file(*referenced_file, referenced_file->get_path()));
  if (!options.format && disk.format == kRawFormat) TRY(verify_not_a_later_part(path, header));
  const SourceKind kind = disk.format == kRawFormat ? SourceKind::kRawFile : SourceKind::kContainer;
  return OpenedSource{
      .source = TRY(decode_disk(std::move(disk), path, options)), .kind = kind, .location = path};
}

}  // namespace

Result<OpenedSource> open_source(const std::string& location,
                                 const DiskInspectionOptions& options) {
  SourceChecksums checksums(options);
  OpenedSource opened = TRY(is_nbd_uri(location) ? open_nbd_export(location, options, checksums)
                                                 : open_disk_file(location, options, checksums));
  TRY(checksums.verify_all_matched());
  if (!opened.stream) TRY(verify_disk_is_complete(*opened.source, opened.location, options));
  return opened;
}

}  // namespace bootcache
