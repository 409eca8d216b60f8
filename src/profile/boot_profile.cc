#include "profile/boot_profile.h"

#include "common/byte_range.h"

namespace bootcache {
namespace {

struct StoredProfileHeader {
  std::array<char, 8> magic = {'B', 'C', 'P', 'R', 'O', 'F', 'L', '\n'};
  std::uint32_t format_version = 1;

  bool operator==(const StoredProfileHeader&) const = default;
};

}  // namespace

bool BootProfile::append_block(std::uint32_t block_index) {
  if (is_full() || !positions_.try_emplace(block_index, blocks_.size()).second) return false;
  blocks_.push_back(block_index);
  return true;
}

void BootProfile::append_blocks(std::span<const std::uint32_t> block_indexes) {
  for (const std::uint32_t block_index : block_indexes) append_block(block_index);
}

std::optional<std::size_t> BootProfile::find_position(std::uint32_t block_index) const {
  const auto entry = positions_.find(block_index);
  return entry == positions_.end() ? std::nullopt : std::optional<std::size_t>(entry->second);
}

BlockIndexes merge_boots(std::span<const BlockIndexes> boots) {
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> boot_counts;
  BlockIndexes merged;
  for (const BlockIndexes& boot : boots) {
    for (const std::uint32_t block_index : boot) {
      if (++boot_counts[block_index] == 1) merged.push_back(block_index);
    }
  }
  if (boots.size() > 1)
    std::erase_if(merged, [&](std::uint32_t block_index) { return boot_counts[block_index] < 2; });
  return merged;
}

Result<BlockIndexes> make_profile_from_traces(std::span<const Trace> traces,
                                              ImageGeometry geometry) {
  std::vector<BlockIndexes> boots;
  for (const Trace& trace : traces) {
    BootProfile boot;
    for (const TraceRecord& record : trace) {
      if (!is_read(record)) continue;
      const std::uint64_t end = record.offset + record.length;
      // A guest's disk is padded to whole sectors.
      if (end > divide_rounding_up(geometry.size_bytes, kSectorSize) * kSectorSize) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "trace {} reads up to byte {}, but the image has {} bytes; record a boot of this image",
            boots.size() + 1, end, geometry.size_bytes);
      }
      for (const std::uint64_t index : get_block_indexes({record.offset, record.length}))
        boot.append_block(index);
    }
    boots.push_back(boot.get_blocks());
  }
  return merge_boots(boots);
}

Block encode_stored_profile(std::span<const std::uint32_t> block_indexes) {
  constexpr std::size_t kCapacity =
      (kBlockSize - sizeof(StoredProfileHeader)) / sizeof(std::uint32_t) - 1;
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(StoredProfileHeader{});
  writer.write_array<std::uint32_t>(block_indexes.first(std::min(block_indexes.size(), kCapacity)));
  return make_padded_block(bytes);
}

Result<BlockIndexes> decode_stored_profile(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_value<StoredProfileHeader>() != StoredProfileHeader{}) {
    return make_error(ErrorCode::kUnsupported, "the stored boot profile has an unknown format");
  }
  BlockIndexes block_indexes = reader.read_array<std::uint32_t>();
  if (reader.is_truncated())
    return make_error(ErrorCode::kCorruption, "the stored boot profile is truncated");
  return block_indexes;
}

}  // namespace bootcache
