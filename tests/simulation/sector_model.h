#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "common/units.h"
#include "repository/source/image_source.h"

// The reference model. Every sector of an image or a write repeats one 64-bit tag that tells where
// it came from, so the model stores tags instead of bytes.

namespace bootcache {

using SectorTag = std::uint64_t;

inline constexpr SectorTag kZeroTag = 0;
inline constexpr std::uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;

// `content_id` identifies an image block or a write, and is never zero.
constexpr SectorTag make_sector_tag(std::uint32_t content_id, std::uint64_t sector_offset) {
  return std::uint64_t{content_id} << 32 | sector_offset;
}

void encode_sector(SectorTag tag, MutableByteSpan sector);
// Returns std::nullopt unless `sector` is an output of encode_sector.
std::optional<SectorTag> decode_sector(ByteSpan sector);

// The bytes of one image version.
struct ImageContent final : ImageSource {
  [[nodiscard]] SectorTag get_tag(std::uint64_t sector_index) const;

  [[nodiscard]] std::uint64_t get_size() const override { return size_bytes; }
  Result<std::vector<ByteRange>> list_data_extents() override;
  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override;

  std::uint64_t size_bytes = 0;
  std::map<std::uint64_t, std::uint32_t> content_ids;  // By block index. Other blocks are zero.
};

// The values that each sector written by a desktop may have.
class WriteModel {
 public:
  using TagSet = boost::container::small_flat_set<SectorTag, 2>;

  // From now on the sector may have `tag`. Until its first write, it had `base_tag`.
  void start_write(std::uint64_t sector_index, SectorTag tag, SectorTag base_tag);
  // No other value may appear after an acknowledged write.
  void complete_write(std::uint64_t sector_index, SectorTag tag);
  // A write that returned an error may take effect at any time until the next acknowledged one.
  void fail_write(std::uint64_t sector_index, SectorTag tag);
  // A read returned `tag`, so only a failed write may change the sector.
  void confirm_value(std::uint64_t sector_index, SectorTag tag);
  // Precondition: no write was in progress during the flush.
  void complete_flush();
  void apply_power_loss();

  // Returns null if the sector was never written.
  [[nodiscard]] const TagSet* find_allowed_tags(std::uint64_t sector_index) const;

 private:
  struct Sector {
    TagSet allowed_tags;
    TagSet allowed_tags_after_power_loss;
    TagSet failed_tags;
  };

  boost::unordered_flat_map<std::uint64_t, Sector> sectors_;
};

}  // namespace bootcache
