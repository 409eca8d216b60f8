#include "agent/base_image/padded_base_image.h"

namespace bootcache {
namespace {

class PaddedBaseImage final : public BaseImage {
 public:
  PaddedBaseImage(std::unique_ptr<BaseImage> image, std::uint64_t image_size_bytes)
      : image_(std::move(image)), image_size_bytes_(image_size_bytes) {}

  bool try_read_cached(ByteRange range, ReadSegments& segments) override {
    return range.is_within(image_size_bytes_) && image_->try_read_cached(range, segments);
  }

  Task<Result<ReadSegments>> read_range(ByteRange range) override {
    const ByteRange image_range = remove_padding(range);
    ReadSegments segments;
    if (image_range.length > 0) segments = CO_TRY(co_await image_->read_range(image_range));
    if (image_range.length < range.length)
      segments.push_back(make_zero_segment(range.length - image_range.length));
    co_return segments;
  }

  // The last sector counts as data, so that every extent ends on a sector boundary, as QEMU
  // expects.
  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange range) override {
    const std::uint64_t last_sector_offset = image_size_bytes_ / kSectorSize * kSectorSize;
    if (range.offset >= last_sector_offset)
      co_return std::vector{AllocationExtent{.length = range.length}};
    range.length = std::min(range.length, last_sector_offset - range.offset);
    co_return co_await image_->get_allocation(range);
  }

 private:
  [[nodiscard]] ByteRange remove_padding(ByteRange range) const {
    const std::uint64_t offset = std::min(range.offset, image_size_bytes_);
    return {offset, std::min(range.get_end(), image_size_bytes_) - offset};
  }

  std::unique_ptr<BaseImage> image_;
  std::uint64_t image_size_bytes_;
};

}  // namespace

std::unique_ptr<BaseImage> pad_last_sector(std::unique_ptr<BaseImage> image,
                                           std::uint64_t image_size_bytes) {
  if (image_size_bytes % kSectorSize == 0) return image;
  return std::make_unique<PaddedBaseImage>(std::move(image), image_size_bytes);
}

}  // namespace bootcache
