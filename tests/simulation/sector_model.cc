#include "simulation/sector_model.h"

namespace bootcache {

void encode_sector(SectorTag tag, MutableByteSpan sector) {
  for (std::size_t offset = 0; offset < kSectorSize; offset += sizeof(tag))
    std::memcpy(&sector[offset], &tag, sizeof(tag));
}

std::optional<SectorTag> decode_sector(ByteSpan sector) {
  if (std::memcmp(sector.data(), &sector[sizeof(SectorTag)], kSectorSize - sizeof(SectorTag)) != 0)
    return std::nullopt;
  return ByteReader(sector).read_value<SectorTag>();
}

SectorTag ImageContent::get_tag(std::uint64_t sector_index) const {
  const auto block = content_ids.find(sector_index / kSectorsPerBlock);
  return block == content_ids.end()
             ? kZeroTag
             : make_sector_tag(block->second, sector_index % kSectorsPerBlock);
}

Result<std::vector<ByteRange>> ImageContent::list_data_extents() {
  std::vector<ByteRange> extents;
  for (const auto& [block_index, content_id] : content_ids) {
    const std::uint64_t offset = block_index * kBlockSize;
    extents.push_back({.offset = offset, .length = std::min(kBlockSize, size_bytes - offset)});
  }
  return extents;
}

Status ImageContent::read_bytes(std::uint64_t offset, MutableByteSpan destination) {
  for (std::size_t position = 0; position < destination.size(); position += kSectorSize) {
    encode_sector(get_tag((offset + position) / kSectorSize),
                  destination.subspan(position, kSectorSize));
  }
  return {};
}

void WriteModel::start_write(std::uint64_t sector_index, SectorTag tag, SectorTag base_tag) {
  Sector& sector =
      sectors_.try_emplace(sector_index, Sector{{base_tag}, {base_tag}, {}}).first->second;
  sector.allowed_tags.insert(tag);
  sector.allowed_tags_after_power_loss.insert(tag);
}

void WriteModel::complete_write(std::uint64_t sector_index, SectorTag tag) {
  sectors_.at(sector_index).failed_tags.clear();
  confirm_value(sector_index, tag);
}

void WriteModel::fail_write(std::uint64_t sector_index, SectorTag tag) {
  sectors_.at(sector_index).failed_tags.insert(tag);
}

void WriteModel::confirm_value(std::uint64_t sector_index, SectorTag tag) {
  Sector& sector = sectors_.at(sector_index);
  sector.allowed_tags = sector.failed_tags;
  sector.allowed_tags.insert(tag);
}

void WriteModel::complete_flush() {
  for (auto& [sector_index, sector] : sectors_)
    sector.allowed_tags_after_power_loss = sector.allowed_tags;
}

void WriteModel::apply_power_loss() {
  for (auto& [sector_index, sector] : sectors_)
    sector.allowed_tags = sector.allowed_tags_after_power_loss;
}

const WriteModel::TagSet* WriteModel::find_allowed_tags(std::uint64_t sector_index) const {
  const auto sector = sectors_.find(sector_index);
  return sector == sectors_.end() ? nullptr : &sector->second.allowed_tags;
}

}  // namespace bootcache
