#include "profile/boot_profile.h"

#include <zstd.h>

#include <numeric>

#include "common/assert.h"
#include "common/byte_range.h"

namespace bootcache {
namespace {

struct StoredProfileHeader {
  std::array<char, 8> magic = {'B', 'C', 'P', 'R', 'O', 'F', 'L', '\n'};
  std::uint32_t format_version = 1;

  bool operator==(const StoredProfileHeader&) const = default;
};

// Releases before 0.5.0 read only the plain format, so it is used whenever the indexes fit.
constexpr StoredProfileHeader kPlainHeader{.format_version = 1};
constexpr StoredProfileHeader kCompressedHeader{.format_version = 2};
constexpr StoredProfileHeader kInheritedHeader{.format_version = 3};
constexpr std::size_t kMaxPlainBlockCount =
    (kBlockSize - sizeof(StoredProfileHeader)) / sizeof(std::uint32_t) - 1;

void write_compressed(ByteWriter& writer, ByteSpan bytes) {
  Bytes frame;
  if (!bytes.empty()) {
    frame.resize(ZSTD_compressBound(bytes.size()));
    const std::size_t length = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(),
                                             /*compressionLevel=*/1);
    BOOTCACHE_ASSERT(ZSTD_isError(length) == 0);
    frame.resize(length);
  }
  writer.write_string(to_text(frame));
}

template <typename T>
Result<std::vector<T>> read_compressed(ByteReader& reader, std::uint32_t count) {
  const ByteSpan frame = reader.read_bytes(reader.read_value<std::uint32_t>());
  if (reader.is_truncated() || count > BootProfile::kMaxBlockCount)
    return make_error(ErrorCode::kCorruption, "a block list is truncated or too long: count={}",
                      count);
  std::vector<T> values(count);
  const std::size_t length = std::span(values).size_bytes();
  if (length > 0 && ZSTD_decompress(values.data(), length, frame.data(), frame.size()) != length)
    return make_error(ErrorCode::kCorruption, "a block list does not decompress to {} bytes",
                      length);
  return values;
}

// An extent has five bytes: its distance from the previous extent's end, and its length. Each of
// the five is compressed separately, which takes about half the space of a block list.
using ExtentPlanes = std::array<std::vector<std::uint8_t>, 5>;

void write_extents(ByteWriter& writer, std::span<const std::uint32_t> blocks) {
  ExtentPlanes planes;
  std::vector<std::uint8_t>& lengths = planes.back();
  for (std::uint32_t end_index = 0; const std::uint32_t index : blocks) {
    const std::uint32_t distance = index - std::exchange(end_index, index + 1);
    if (distance != 0 || lengths.empty() || lengths.back() == UINT8_MAX) {
      for (std::size_t plane = 0; plane < planes.size(); ++plane)
        planes[plane].push_back(std::uint64_t{distance} >> (8 * plane));
    }
    ++lengths.back();
  }
  writer.write_value(static_cast<std::uint32_t>(lengths.size()));
  for (const auto& plane : planes) write_compressed(writer, std::as_bytes(std::span(plane)));
}

Result<BlockIndexes> read_extents(ByteReader& reader) {
  const auto extent_count = reader.read_value<std::uint32_t>();
  ExtentPlanes planes;
  for (auto& plane : planes) plane = TRY(read_compressed<std::uint8_t>(reader, extent_count));
  BlockIndexes blocks;
  std::uint32_t index = 0;
  for (std::size_t extent = 0; extent < extent_count && blocks.size() < BootProfile::kMaxBlockCount;
       ++extent) {
    for (std::size_t plane = 0; plane < sizeof(index); ++plane)
      index += std::uint32_t{planes[plane][extent]} << (8 * plane);
    for (int count = 0; count < planes.back()[extent]; ++count) blocks.push_back(index++);
  }
  return blocks;
}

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

// Most differences between consecutive indexes are 1, so they compress well.
void write_block_list(ByteWriter& writer, std::span<const std::uint32_t> block_indexes) {
  BlockIndexes differences(block_indexes.size());
  std::adjacent_difference(block_indexes.begin(), block_indexes.end(), differences.begin());
  writer.write_value(static_cast<std::uint32_t>(block_indexes.size()));
  write_compressed(writer, std::as_bytes(std::span(differences)));
}

Result<BlockIndexes> read_block_list(ByteReader& reader) {
  const auto block_count = reader.read_value<std::uint32_t>();
  BlockIndexes indexes = TRY(read_compressed<std::uint32_t>(reader, block_count));
  std::partial_sum(indexes.begin(), indexes.end(), indexes.begin());
  return indexes;
}

Block encode_stored_profile(std::span<const std::uint32_t> block_indexes,
                            ProfileInheritance inheritance) {
  const bool is_inherited = inheritance.source_version != 0;
  Bytes bytes;
  ByteWriter writer(bytes);
  if (!is_inherited && block_indexes.size() <= kMaxPlainBlockCount) {
    writer.write_value(kPlainHeader);
    writer.write_array<std::uint32_t>(block_indexes);
    return make_padded_block(bytes);
  }
  std::size_t block_count = std::min(block_indexes.size(), BootProfile::kMaxBlockCount);
  for (std::size_t section_size = 1;;) {
    BlockIndexes blocks(block_indexes.begin(), block_indexes.begin() + block_count);
    for (std::size_t start = 0; start < block_count; start += section_size) {
      std::ranges::sort(
          std::span(blocks).subspan(start, std::min(section_size, block_count - start)));
    }
    bytes.clear();
    writer.write_value(is_inherited ? kInheritedHeader : kCompressedHeader);
    if (is_inherited) writer.write_value(inheritance);
    write_extents(writer, blocks);
    if (bytes.size() <= kBlockSize) return make_padded_block(bytes);
    if (section_size < block_count) {
      section_size *= 4;
    } else {
      block_count -= block_count / 16;
    }
  }
}

ProfileInheritance decode_profile_inheritance(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_value<StoredProfileHeader>() != kInheritedHeader) return {};
  return reader.read_value<ProfileInheritance>();
}

Result<BlockIndexes> decode_stored_profile(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read_value<StoredProfileHeader>();
  if (header == kInheritedHeader) reader.read_value<ProfileInheritance>();
  if (header == kCompressedHeader || header == kInheritedHeader) return read_extents(reader);
  if (header != kPlainHeader)
    return make_error(ErrorCode::kUnsupported, "the stored boot profile has an unknown format");
  BlockIndexes block_indexes = reader.read_array<std::uint32_t>();
  if (reader.is_truncated())
    return make_error(ErrorCode::kCorruption, "the stored boot profile is truncated");
  return block_indexes;
}

}  // namespace bootcache
