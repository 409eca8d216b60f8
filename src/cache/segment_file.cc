#include "cache/segment_file.h"

#include <algorithm>

#include "common/assert.h"
#include "common/text.h"

namespace bootcache {
namespace {

struct TableHeader {
  std::array<char, 8> magic = {'B', 'C', 'S', 'E', 'G', 'M', 'N', 'T'};
  std::uint32_t format_version = 1;
  std::uint32_t slot_size = kBlockSize;
};

struct TableRecord {
  [[nodiscard]] std::uint64_t compute_record_checksum(std::uint32_t slot_index) const {
    return compute_checksum(view_object_bytes(*this).first(offsetof(TableRecord, checksum)),
                            /*seed=*/slot_index);
  }

  Fingerprint fingerprint;
  std::uint64_t length = 0;
  std::uint64_t checksum = 0;
};

constexpr std::size_t get_record_offset(std::size_t slot_index) {
  return sizeof(TableHeader) + slot_index * sizeof(TableRecord);
}

static_assert(get_record_offset(kMaxSlotsPerSegment) <= kBlockSize);

// Direct I/O needs an aligned length, so the short last block of an image is padded.
Buffer pad_to_slot_size(Block block) {
  block.decompress_bytes();
  if (block.get_size() == kBlockSize) return block.get_buffer();
  return make_padded_block(block.get_bytes()).get_buffer();
}

Status write_slots(File& file, std::uint32_t first_slot_index, std::span<const Block> blocks) {
  std::vector<Buffer> buffers;
  std::vector<ByteSpan> parts;
  for (const Block& block : blocks) {
    parts.push_back(buffers.emplace_back(pad_to_slot_size(block)).get_bytes());
  }
  return file.write_parts_at(get_segment_size(first_slot_index), parts);
}

// Rewrites only the pages of the table that change.
Status write_records(File& file, std::uint32_t first_slot_index, std::span<const Block> blocks) {
  const std::size_t begin_offset =
      get_record_offset(first_slot_index) / kDirectIoAlignment * kDirectIoAlignment;
  const std::size_t end_offset =
      divide_rounding_up(get_record_offset(first_slot_index + blocks.size()), kDirectIoAlignment) *
      kDirectIoAlignment;
  Buffer buffer = Buffer::allocate_bytes(end_offset - begin_offset);
  const MutableByteSpan pages = buffer.get_mutable_bytes();
  std::ranges::fill(pages, std::byte{0});
  if (first_slot_index == 0) {
    std::ranges::copy(view_object_bytes(TableHeader{}), pages.begin());
  } else {
    TRY(file.read_exactly_at(begin_offset, pages.first(kDirectIoAlignment)));
  }
  for (std::uint32_t slot_index = first_slot_index; const Block& block : blocks) {
    TableRecord record{.fingerprint = block.get_fingerprint(), .length = block.get_size()};
    record.checksum = record.compute_record_checksum(slot_index);
    std::ranges::copy(view_object_bytes(record),
                      &pages[get_record_offset(slot_index++) - begin_offset]);
  }
  return file.write_at(begin_offset, pages);
}

// Reads kBlockSize bytes.
Result<Buffer> read_file_block(FileSystem& file_system, const std::string& path,
                               std::uint64_t offset) {
  const auto file = TRY(file_system.open_file(path, OpenMode::kReadOnly, PageCacheUse::kDirect));
  Buffer buffer = Buffer::allocate_bytes(kBlockSize);
  TRY(file->read_exactly_at(offset, buffer.get_mutable_bytes()));
  return buffer;
}

}  // namespace

std::string format_segment_name(std::uint32_t segment_number) {
  return fmt::format("{:010}.segment", segment_number);
}

std::optional<std::uint32_t> parse_segment_name(std::string_view name) {
  std::uint32_t segment_number = 0;
  parse_integer(name.substr(0, name.find('.')), segment_number);
  if (name != format_segment_name(segment_number)) return std::nullopt;
  return segment_number;
}

Result<std::vector<SegmentEntry>> decode_segment_table(ByteSpan bytes) {
  constexpr TableHeader kExpectedHeader;
  ByteReader reader(bytes);
  const auto header = reader.read_value<TableHeader>();
  if (reader.is_truncated() || header.magic != kExpectedHeader.magic) {
    return make_error(ErrorCode::kCorruption, "the segment has no valid header");
  }
  if (header.format_version != kExpectedHeader.format_version || header.slot_size != kBlockSize) {
    return make_error(ErrorCode::kUnsupported,
                      "unsupported segment: format_version={} slot_size={}", header.format_version,
                      header.slot_size);
  }
  std::vector<SegmentEntry> entries;
  for (std::uint32_t slot_index = 0; slot_index < kMaxSlotsPerSegment; ++slot_index) {
    const auto record = reader.read_value<TableRecord>();
    if (record.length == 0 || record.length > kBlockSize) continue;
    if (record.checksum != record.compute_record_checksum(slot_index)) continue;
    entries.push_back({.fingerprint = record.fingerprint,
                       .slot_index = slot_index,
                       .length = static_cast<std::uint32_t>(record.length)});
  }
  return entries;
}

Result<std::vector<SegmentEntry>> read_segment_table(FileSystem& file_system,
                                                     const std::string& path) {
  const Buffer table = TRY(read_file_block(file_system, path, /*offset=*/0));
  return decode_segment_table(table.get_bytes());
}

Status append_to_segment(FileSystem& file_system, const std::string& path,
                         std::uint32_t first_slot_index, std::span<const Block> blocks) {
  BOOTCACHE_ASSERT(first_slot_index + blocks.size() <= kMaxSlotsPerSegment);
  const bool is_new = first_slot_index == 0;
  if (is_new) TRY(file_system.create_directories(get_parent_directory(path), 0700));
  const auto file = TRY(file_system.open_file(
      path, is_new ? OpenMode::kCreateOrTruncate : OpenMode::kReadWrite, PageCacheUse::kDirect));
  TRY(write_slots(*file, first_slot_index, blocks));
  return write_records(*file, first_slot_index, blocks);
}

Result<Block> read_segment_block(FileSystem& file_system, const std::string& path,
                                 const SegmentEntry& entry) {
  Buffer buffer = TRY(read_file_block(file_system, path, get_segment_size(entry.slot_index)));
  if (entry.length < kBlockSize)
    buffer = Buffer::copy_bytes(buffer.get_bytes().first(entry.length));
  Block block(std::move(buffer));
  if (block.get_fingerprint() != entry.fingerprint) {
    return make_error(
        ErrorCode::kCorruption, "fingerprint mismatch: path={} slot_index={} expected={} actual={}",
        path, entry.slot_index, entry.fingerprint.to_hex(), block.get_fingerprint().to_hex());
  }
  return block;
}

}  // namespace bootcache
