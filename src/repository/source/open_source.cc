#include "repository/source/open_source.h"

#include "common/nbd_uri.h"
#include "common/os/path.h"
#include "repository/source/nbd_source.h"

namespace bootcache {
namespace {

// The guest-visible bytes of a container, decoded by qemu-nbd.
class ContainerSource final : public ImageSource {
 public:
  ContainerSource(DiskFiles disk, std::unique_ptr<ImageSource> decoder)
      : disk_(std::move(disk)), decoder_(std::move(decoder)) {}

  [[nodiscard]] std::uint64_t get_size() const override { return decoder_->get_size(); }

  Result<std::vector<ByteRange>> list_data_extents() override {
    return decoder_->list_data_extents();
  }

  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override {
    return decoder_->read_bytes(offset, destination);
  }

  Status verify_unchanged() override {
    for (const auto& file : disk_.files) TRY(file->verify_unchanged());
    return {};
  }

 private:
  DiskFiles disk_;
  std::unique_ptr<ImageSource> decoder_;
};

Result<OpenedSource> open_nbd_export(const std::string& uri, const DiskInspectionOptions& options) {
  if (options.format.value_or(kRawFormat) != kRawFormat) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--format {} requires a file; export the decoded disk with qemu-nbd instead",
                      *options.format);
  }
  std::unique_ptr<ImageSource> source = TRY(connect_nbd_source(uri));
  if (!options.format) TRY(verify_raw_content(*source, uri));
  return OpenedSource{std::move(source), SourceKind::kNbdExport, uri};
}

Result<OpenedSource> open_disk_file(const std::string& location,
                                    const DiskInspectionOptions& options) {
  // QEMU would parse a relative path that contains a colon as a protocol.
  const std::string path = TRY(make_absolute_path(location));
  DiskFiles disk = TRY(inspect_disk(path, options));
  if (disk.format == kRawFormat) {
    const SourceKind kind =
        disk.files.front()->is_block_device() ? SourceKind::kBlockDevice : SourceKind::kRawFile;
    return OpenedSource{std::move(disk.files.front()), kind, path};
  }
  auto decoder =
      TRY(start_nbd_source({"qemu-nbd", "--read-only", "--image-opts", disk.image_options}, path));
  return OpenedSource{std::make_unique<ContainerSource>(std::move(disk), std::move(decoder)),
                      SourceKind::kContainer, path};
}

}  // namespace

Result<OpenedSource> open_source(const std::string& location,
                                 const DiskInspectionOptions& options) {
  OpenedSource opened = TRY(is_nbd_uri(location) ? open_nbd_export(location, options)
                                                 : open_disk_file(location, options));
  TRY(verify_disk_is_complete(*opened.source, opened.location, options));
  return opened;
}

}  // namespace bootcache
