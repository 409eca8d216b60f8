#include <algorithm>

#include "repository/source/container_checks.h"
#include "repository/source/header_fields.h"

// The formats are specified in VMware's "Virtual Disk Format 5.0".

namespace bootcache {
namespace {

constexpr std::uint64_t kMaxGrainTableEntryCount = 4096;
constexpr std::uint64_t kMaxGrainDirectoryEntryCount = 32 * kMiB;

// Offsets and sizes are in sectors.
struct SparseExtentHeader {
  std::uint64_t capacity = 0;
  std::uint64_t grain_size = 0;
  std::uint64_t table_entry_count = 0;
  std::uint64_t directory_offset = 0;
  bool is_compressed = false;
};

Result<SparseExtentHeader> parse_hosted_header(ImageSource& file, const std::string& path,
                                               std::string header) {
  constexpr std::uint64_t kDirectoryAtEnd = ~0ULL;
  constexpr std::uint64_t kCompressedFlag = 1 << 16;
  if (load_little_endian<std::uint64_t>(header, 56) == kDirectoryAtEnd) {
    header = TRY(read_padded_range(file, {file.get_size() - 2 * kSectorSize, kSectorSize}));
    if (!header.starts_with("KDMV")) {
      return make_error(ErrorCode::kCorruption,
                        "'{}' is truncated: the VMDK footer is missing; copy the file again", path);
    }
  }
  return SparseExtentHeader{
      .capacity = load_little_endian<std::uint64_t>(header, 12),
      .grain_size = load_little_endian<std::uint64_t>(header, 20),
      .table_entry_count = load_little_endian<std::uint32_t>(header, 44),
      .directory_offset = load_little_endian<std::uint64_t>(header, 56),
      .is_compressed = (load_little_endian<std::uint32_t>(header, 8) & kCompressedFlag) != 0};
}

SparseExtentHeader parse_esx_header(std::string_view header) {
  return {.capacity = load_little_endian<std::uint32_t>(header, 12),
          .grain_size = load_little_endian<std::uint32_t>(header, 16),
          .table_entry_count = kMaxGrainTableEntryCount,
          .directory_offset = load_little_endian<std::uint32_t>(header, 20)};
}

template <typename Entry = std::uint32_t>
Result<std::vector<Entry>> read_sector_table(ImageSource& file, const std::string& path,
                                             std::uint64_t sector, std::uint64_t entry_count) {
  const ByteRange range{sector * kSectorSize, entry_count * sizeof(Entry)};
  TRY(verify_minimum_size(file, path, std::max(range.get_end(), range.length)));
  const std::string bytes = TRY(read_padded_range(file, range));
  std::vector<Entry> entries(entry_count);
  std::ranges::copy(to_bytes(bytes), std::as_writable_bytes(std::span(entries)).begin());
  return entries;
}

// Returns the grain with the highest file offset, as if it were not compressed.
Result<ByteRange> find_last_grain(ImageSource& file, const std::string& path,
                                  const SparseExtentHeader& header) {
  constexpr std::uint64_t kZeroGrainEntry = 1;
  const std::uint64_t table_coverage = header.grain_size * header.table_entry_count;
  if (table_coverage == 0 || header.table_entry_count > kMaxGrainTableEntryCount ||
      header.capacity / table_coverage > kMaxGrainDirectoryEntryCount) {
    return make_error(ErrorCode::kCorruption, "'{}' has no valid VMDK header", path);
  }
  const std::vector<std::uint32_t> directory = TRY(read_sector_table(
      file, path, header.directory_offset, divide_rounding_up(header.capacity, table_coverage)));
  ByteRange last_grain;
  for (std::uint64_t table_index = 0; table_index < directory.size(); ++table_index) {
    if (directory[table_index] == 0) continue;
    std::uint64_t guest_sector = table_index * table_coverage;
    const std::vector<std::uint32_t> table =
        TRY(read_sector_table(file, path, directory[table_index], header.table_entry_count));
    for (const std::uint64_t sector : table) {
      if (guest_sector >= header.capacity) break;
      if (sector > kZeroGrainEntry && sector * kSectorSize > last_grain.offset) {
        last_grain = {sector * kSectorSize,
                      std::min(header.grain_size, header.capacity - guest_sector) * kSectorSize};
      }
      guest_sector += header.grain_size;
    }
  }
  return last_grain;
}

// SEsparse has no specification. Its header consists of 64-bit fields, whose unit is the sector.
Status verify_sesparse_extent(ImageSource& file, const std::string& path, std::string_view header) {
  constexpr std::uint64_t kGrainSize = 4 * kKiB;
  constexpr std::uint64_t kTableSize = 32 * kKiB;
  constexpr std::uint64_t kAllocatedGrainType = 3;
  const auto get_field = [&](std::uint64_t index) {
    return load_little_endian<std::uint64_t>(header, index * 8) * kSectorSize;
  };
  const auto read_table = [&](ByteRange range) {
    return read_sector_table<std::uint64_t>(file, path, range.offset / kSectorSize,
                                            range.length / 8);
  };
  const ByteRange directory{get_field(16), get_field(17)};
  const std::uint64_t tables_offset = get_field(18);
  const std::uint64_t grains_offset = get_field(24);
  if (directory.length / 8 > kMaxGrainDirectoryEntryCount)
    return make_error(ErrorCode::kCorruption, "'{}' has no valid SEsparse header", path);
  std::uint64_t data_end = 0;
  for (const std::uint64_t directory_entry : TRY(read_table(directory))) {
    if (directory_entry == 0) continue;
    const std::uint64_t table_offset = tables_offset + (directory_entry & UINT32_MAX) * kTableSize;
    for (const std::uint64_t entry : TRY(read_table({table_offset, kTableSize}))) {
      if (entry >> 60 != kAllocatedGrainType) continue;
      // The 12 bits after the type are the low bits of the index.
      const std::uint64_t grain_index = (entry >> 48 & 0xfff) | (entry & 0xffff'ffff'ffff) << 12;
      data_end = std::max(data_end, grains_offset + (grain_index + 1) * kGrainSize);
    }
  }
  return verify_minimum_size(file, path, data_end);
}

}  // namespace

Status verify_vmdk_extent(ImageSource& file, const std::string& path) {
  constexpr std::uint64_t kGrainMarkerSize = 12;
  const std::string bytes = TRY(read_padded_range(file, {0, kSectorSize}));
  if (bytes.starts_with("\xbe\xba\xfe\xca")) return verify_sesparse_extent(file, path, bytes);
  if (!bytes.starts_with("KDMV") && !bytes.starts_with("COWD")) return {};
  const SparseExtentHeader header = bytes.starts_with("COWD")
                                        ? parse_esx_header(bytes)
                                        : TRY(parse_hosted_header(file, path, bytes));
  ByteRange grain = TRY(find_last_grain(file, path, header));
  if (header.is_compressed && grain.length > 0) {
    const std::string marker = TRY(read_padded_range(file, {grain.offset, kGrainMarkerSize}));
    grain.length = kGrainMarkerSize + load_little_endian<std::uint32_t>(marker, 8);
  }
  return verify_minimum_size(file, path, grain.get_end());
}

Status verify_listed_vmdk_extent(ImageSource& file, const std::string& path,
                                 const VmdkExtent& extent, bool is_last_extent) {
  if (extent.type == "FLAT") return verify_minimum_size(file, path, extent.range.get_end());
  TRY(verify_vmdk_extent(file, path));
  const std::string bytes = TRY(read_padded_range(file, {0, kSectorSize}));
  SparseExtentHeader header;
  if (extent.type == "SESPARSE") {
    header.capacity = load_little_endian<std::uint64_t>(bytes, 16);
  } else if (bytes.starts_with("COWD")) {
    header = parse_esx_header(bytes);
  } else if (bytes.starts_with("KDMV") && load_little_endian<std::uint64_t>(bytes, 12) != 0) {
    // With a capacity of 0, QEMU would open the files of another descriptor inside this file.
    header = TRY(parse_hosted_header(file, path, bytes));
  }
  // QEMU takes the size from the header, which VirtualBox rounds up to whole grains.
  const std::uint64_t sector_count = extent.range.length / kSectorSize;
  const std::uint64_t tolerance = is_last_extent ? header.grain_size : 0;
  if (header.capacity == sector_count || header.capacity - sector_count < tolerance) return {};
  return make_error(ErrorCode::kCorruption,
                    "'{}' is truncated, or is not the extent that its VMDK descriptor lists: "
                    "expected_sector_count={} actual_sector_count={}; copy all files again",
                    path, sector_count, header.capacity);
}

}  // namespace bootcache
