#include "repository/source/disk_layout.h"

#include <algorithm>
#include <array>
#include <functional>

#include "common/byte_range.h"
#include "repository/source/header_fields.h"

// libblkid ignores the GPT of a truncated disk, and does not report the backup's position; see
// journal/publish.md. Each probe below checks at least 32 bits, so that random bytes do not
// match.

namespace bootcache {
namespace {

using namespace std::string_view_literals;
using RequiredSize = std::optional<std::uint64_t>;

constexpr std::array<std::uint64_t, 4> kMbrEntryOffsets = {446, 462, 478, 494};
constexpr std::uint64_t kProtectiveType = 0xee;
constexpr std::uint64_t kLargeSectorSize = 4096;

bool has_boot_signature(std::string_view header) { return has_signature(header, 510, "\x55\xaa"); }

struct GuidPartitionTable {
  std::uint64_t sector_size = 0;
  std::vector<std::uint64_t> entry_offsets;  // Of the used entries.
};

std::optional<GuidPartitionTable> find_gpt(std::string_view header) {
  for (const std::uint64_t sector_size : {512, 4096}) {
    if (!has_signature(header, sector_size, "EFI PART")) continue;
    const std::string_view gpt = header.substr(sector_size);
    const std::uint64_t table_offset = load_little_endian<std::uint64_t>(gpt, 72) * sector_size;
    const std::uint64_t entry_count =
        std::min<std::uint64_t>(load_little_endian<std::uint32_t>(gpt, 80), header.size());
    GuidPartitionTable table{.sector_size = sector_size};
    for (std::uint64_t index = 0; index < entry_count; ++index) {
      const std::uint64_t entry = table_offset + index * load_little_endian<std::uint32_t>(gpt, 84);
      if (load_little_endian<std::uint64_t>(header, entry) != 0)
        table.entry_offsets.push_back(entry);
    }
    return table;
  }
  return std::nullopt;
}

RequiredSize get_gpt_size(std::string_view header) {
  const std::optional<GuidPartitionTable> table = find_gpt(header);
  if (!table) return std::nullopt;
  // The backup header.
  std::uint64_t last_sector = load_little_endian<std::uint64_t>(header, table->sector_size + 32);
  for (const std::uint64_t entry : table->entry_offsets)
    last_sector = std::max(last_sector, load_little_endian<std::uint64_t>(header, entry + 40));
  return (last_sector + 1) * table->sector_size;
}

// An extended partition contains its logical partitions, so the primary entries suffice.
RequiredSize get_mbr_size(std::string_view header) {
  constexpr std::uint64_t kBootableFlag = 0x80;
  constexpr std::uint64_t kBsdType = 0xa5;
  constexpr std::uint64_t kBsdPlaceholderSectorCount = 50000;
  if (!has_boot_signature(header)) return std::nullopt;
  RequiredSize size;
  for (const std::uint64_t entry : kMbrEntryOffsets) {
    if ((load_little_endian<std::uint8_t>(header, entry) & ~kBootableFlag) != 0)
      return std::nullopt;
    const std::uint64_t type = load_little_endian<std::uint8_t>(header, entry + 4);
    const std::uint64_t sector_count = load_little_endian<std::uint32_t>(header, entry + 12);
    // Some programs give a protective entry the largest size, whatever the size of the disk.
    if (type == kProtectiveType && (find_gpt(header) || sector_count == UINT32_MAX))
      return get_gpt_size(header);
    const std::uint64_t first_sector = load_little_endian<std::uint32_t>(header, entry + 8);
    if (type == 0 || sector_count == 0) continue;
    // The boot block of an unpartitioned BSD disk has this entry, whatever the size of the disk.
    if (type == kBsdType && first_sector == 0 && sector_count == kBsdPlaceholderSectorCount)
      continue;
    size = std::max(size.value_or(0), (first_sector + sector_count) * kSectorSize);
  }
  return size;
}

RequiredSize get_ext_size(std::string_view header) {
  constexpr std::uint64_t kSuperblock = 1024;
  constexpr std::uint64_t k64BitFeature = 0x80;
  const std::uint64_t block_size_shift =
      load_little_endian<std::uint32_t>(header, kSuperblock + 24);
  if (!has_signature(header, kSuperblock + 56, "\x53\xef") || block_size_shift > 6) {
    return std::nullopt;
  }
  std::uint64_t block_count = load_little_endian<std::uint32_t>(header, kSuperblock + 4);
  if ((load_little_endian<std::uint32_t>(header, kSuperblock + 96) & k64BitFeature) != 0) {
    block_count |= load_little_endian<std::uint32_t>(header, kSuperblock + 336) << 32;
  }
  return block_count * (kKiB << block_size_shift);
}

RequiredSize get_fat_size(std::string_view header) {
  if (!has_signature(header, 54, "FAT1") && !has_signature(header, 82, "FAT32")) {
    return std::nullopt;
  }
  const std::uint64_t short_count = load_little_endian<std::uint16_t>(header, 19);
  return load_little_endian<std::uint16_t>(header, 11) *
         (short_count != 0 ? short_count : load_little_endian<std::uint32_t>(header, 32));
}

RequiredSize get_minix_size(std::string_view header) {
  constexpr std::uint64_t kSuperblock = 1024;
  if (has_signature(header, kSuperblock + 24, std::string_view("ZM\0\0", 4))) {  // Version 3.
    return load_little_endian<std::uint32_t>(header, kSuperblock + 20) *
           load_little_endian<std::uint16_t>(header, kSuperblock + 28);
  }
  const std::uint64_t zone_size_shift = load_little_endian<std::uint16_t>(header, kSuperblock + 10);
  const std::uint64_t magic = load_little_endian<std::uint16_t>(header, kSuperblock + 16);
  const std::uint64_t state = load_little_endian<std::uint16_t>(header, kSuperblock + 18);
  if (zone_size_shift != 0 || state > 3) return std::nullopt;
  if (magic == 0x137f || magic == 0x138f)
    return load_little_endian<std::uint16_t>(header, kSuperblock + 2) * kKiB;
  if (magic == 0x2468 || magic == 0x2478)
    return load_little_endian<std::uint32_t>(header, kSuperblock + 20) * kKiB;
  return std::nullopt;
}

RequiredSize get_bfs_size(std::string_view header) {
  if (!header.starts_with("\xce\xfa\xad\x1b")) return std::nullopt;
  return load_little_endian<std::uint32_t>(header, 8) + 1;
}

RequiredSize get_lvm_size(std::string_view header) {
  constexpr std::uint64_t kLabel = 512;
  constexpr std::uint64_t kUuidLength = 32;
  if (!has_signature(header, kLabel, "LABELONE") || !has_signature(header, kLabel + 24, "LVM2 001"))
    return std::nullopt;
  const std::uint64_t volume_header =
      kLabel + load_little_endian<std::uint32_t>(header, kLabel + 20);
  return load_little_endian<std::uint64_t>(header, volume_header + kUuidLength);
}

// The ranges are in sectors.
std::vector<ByteRange> list_mbr_partitions(std::string_view header) {
  std::vector<ByteRange> partitions;
  for (const std::uint64_t entry : kMbrEntryOffsets) {
    const ByteRange sectors{load_little_endian<std::uint32_t>(header, entry + 8),
                            load_little_endian<std::uint32_t>(header, entry + 12)};
    if (sectors.offset != 0 && sectors.length != 0) partitions.push_back(sectors);
  }
  return partitions;
}

// Returns nullopt for a GPT that is a remainder of an earlier partitioning.
std::optional<GuidPartitionTable> find_active_gpt(std::string_view header) {
  const bool is_active = std::ranges::any_of(kMbrEntryOffsets, [&](std::uint64_t entry) {
    return load_little_endian<std::uint8_t>(header, entry + 4) == kProtectiveType;
  });
  return is_active ? find_gpt(header) : std::nullopt;
}

Failure make_truncated_disk_error(const std::string& source_name, const std::string& evidence) {
  return make_error(ErrorCode::kCorruption,
                    "the disk in '{}' is truncated: {}; copy it again, or add --allow-truncated if "
                    "that is intended",
                    source_name, evidence);
}

Status verify_layout_size(const DiskLayout& layout, std::uint64_t size_bytes,
                          const std::string& source_name) {
  if (size_bytes >= layout.minimum_size) return {};
  return make_truncated_disk_error(
      source_name, fmt::format("its {} has expected_size={}, but actual_size={}", layout.name,
                               layout.minimum_size, size_bytes));
}

struct MagicField {
  std::uint64_t offset = 0;
  std::string_view bytes;
};

struct IntegerField {
  std::uint64_t offset = 0;
  std::uint64_t (*load_value)(std::string_view header, std::uint64_t offset) = nullptr;
};

constexpr auto kU8 = load_little_endian<std::uint8_t>;
constexpr auto kLe16 = load_little_endian<std::uint16_t>;
constexpr auto kLe32 = load_little_endian<std::uint32_t>;
constexpr auto kLe64 = load_little_endian<std::uint64_t>;
constexpr auto kBe32 = load_big_endian<std::uint32_t>;
constexpr auto kBe64 = load_big_endian<std::uint64_t>;

// The positions on the disk at which a file system has its signature and its size.
struct Superblock {
  RequiredSize operator()(std::string_view header) const {
    for (const auto& [offset, bytes] : {magic, version}) {
      if (!has_signature(header, offset, bytes)) return std::nullopt;
    }
    const std::uint64_t count = block_count.load_value(header, block_count.offset);
    if (block_size.load_value == nullptr) return count;
    const std::uint64_t size = block_size.load_value(header, block_size.offset);
    if (max_shift == 0) return count * size;
    return size <= max_shift ? RequiredSize(count << size) : std::nullopt;
  }

  MagicField magic;
  IntegerField block_count;
  IntegerField block_size = {};  // Absent if `block_count` counts bytes.
  std::uint64_t max_shift = 0;   // Unless it is 0, `block_size` is a logarithm with this limit.
  MagicField version = {};
};

struct LayoutProbe {
  std::string_view name;
  std::function<RequiredSize(std::string_view header)> get_size;
};

// The partition table comes first, because partitioning can leave an old superblock in place.
const auto kLayoutProbes = std::to_array<LayoutProbe>({
    {kPartitionTableName, get_mbr_size},
    {"ext file system", get_ext_size},
    {"XFS file system", Superblock{{0, "XFSB"}, {8, kBe64}, {4, kBe32}}},
    {"Btrfs file system", Superblock{{0x10040, "_BHRfS_M"}, {0x100d1, kLe64}}},  // Of this device.
    {"NTFS file system", Superblock{{3, "NTFS    "}, {40, kLe64}, {11, kLe16}}},
    {"exFAT file system", Superblock{{3, "EXFAT   "}, {72, kLe64}, {108, kU8}, 12}},
    {"FAT file system", get_fat_size},
    {"ISO 9660 file system", Superblock{{0x8000, "\1CD001"}, {0x8050, kLe32}, {0x8080, kLe16}}},
    {"SquashFS file system", Superblock{{0, "hsqs"}, {40, kLe64}, {}, 0, {28, "\4\0"sv}}},
    // UFS2 and UFS1, each at two positions.
    {"UFS file system",
     Superblock{{0x1055c, "\x19\1\x54\x19"}, {0x10438, kLe64}, {0x10034, kLe32}}},
    {"UFS file system",
     Superblock{{0x1055c, "\x54\x19\1\0"sv}, {0x10024, kLe32}, {0x10034, kLe32}}},
    {"UFS file system", Superblock{{0x255c, "\x19\1\x54\x19"}, {0x2438, kLe64}, {0x2034, kLe32}}},
    {"UFS file system", Superblock{{0x255c, "\x54\x19\1\0"sv}, {0x2024, kLe32}, {0x2034, kLe32}}},
    {"LVM physical volume", get_lvm_size},
    {"F2FS file system", Superblock{{1024, "\x10\x20\xf5\xf2"}, {1060, kLe64}, {1040, kLe32}, 16}},
    {"EROFS file system", Superblock{{1024, "\xe2\xe1\xf5\xe0"}, {1060, kLe32}, {1036, kU8}, 16}},
    {"NILFS file system", Superblock{{1030, "44"}, {1056, kLe64}, {}, 0, {1024, "\2\0\0\0"sv}}},
    {"HFS+ file system", Superblock{{1024, "H+\0\4"sv}, {1068, kBe32}, {1064, kBe32}}},
    {"HFS+ file system", Superblock{{1024, "HX\0\5"sv}, {1068, kBe32}, {1064, kBe32}}},
    {"cramfs file system", Superblock{{0, "\x45\x3d\xcd\x28"}, {4, kLe32}}},
    {"BFS file system", get_bfs_size},
    {"Minix file system", get_minix_size},
    {"JFS file system", Superblock{{0x8000, "JFS1"}, {0x8008, kLe64}, {0x8018, kLe32}}},
    {"ReiserFS file system", Superblock{{0x10034, "ReIsEr"}, {0x10000, kLe32}, {0x1002c, kLe16}}},
});

}  // namespace

std::optional<DiskLayout> detect_disk_layout(std::string_view header) {
  for (const auto& [name, get_size] : kLayoutProbes) {
    if (const RequiredSize size = get_size(header)) return DiskLayout{name, *size};
  }
  return std::nullopt;
}

BootMethods detect_boot_methods(std::string_view header) {
  constexpr std::uint64_t kMbrEfiSystemType = 0xef;
  // C12A7328-F81F-11D2-BA4B-00A0C93EC93B
  constexpr std::string_view kGptEfiSystemType(
      "\x28\x73\x2a\xc1\x1f\xf8\xd2\x11\xba\x4b\x00\xa0\xc9\x3e\xc9\x3b", 16);
  if (!has_boot_signature(header)) return {};
  BootMethods methods{.has_bios_boot_code = load_little_endian<std::uint64_t>(header, 0) != 0};
  for (const std::uint64_t entry : kMbrEntryOffsets) {
    methods.has_efi_system_partition |=
        load_little_endian<std::uint8_t>(header, entry + 4) == kMbrEfiSystemType;
  }
  if (const std::optional<GuidPartitionTable> table = find_gpt(header)) {
    for (const std::uint64_t entry : table->entry_offsets)
      methods.has_efi_system_partition |= has_signature(header, entry, kGptEfiSystemType);
  }
  return methods;
}

std::optional<std::uint64_t> detect_sector_size(std::string_view header) {
  const std::optional<GuidPartitionTable> table = find_gpt(header);
  return table ? std::optional(table->sector_size) : std::nullopt;
}

Status verify_disk_size(std::string_view header, std::uint64_t size_bytes,
                        const std::string& source_name) {
  const std::optional<DiskLayout> layout = detect_disk_layout(header);
  return layout ? verify_layout_size(*layout, size_bytes, source_name) : Status();
}

std::vector<LayoutSample> list_layout_samples(std::string_view header) {
  std::vector<LayoutSample> samples;
  if (!get_mbr_size(header)) return samples;
  if (const std::optional<GuidPartitionTable> table = find_active_gpt(header)) {
    const std::uint64_t backup_sector =
        load_little_endian<std::uint64_t>(header, table->sector_size + 32);
    samples.push_back({backup_sector * table->sector_size, std::string(kSectorSize, '\0')});
    return samples;
  }
  const std::vector<ByteRange> partitions = list_mbr_partitions(header);
  for (const ByteRange& sectors : partitions) {
    const std::uint64_t offset = sectors.offset * kLargeSectorSize;
    if (std::ranges::count(partitions, offset / kSectorSize, &ByteRange::offset) == 0)
      samples.push_back({offset, std::string(kDiskHeaderSize, '\0')});
  }
  return samples;
}

Status verify_layout_sample(std::string_view header, const LayoutSample& sample,
                            std::uint64_t size_bytes, const std::string& source_name) {
  if (find_active_gpt(header)) {
    if (!is_all_zero(to_bytes(sample.bytes))) return {};
    return make_truncated_disk_error(
        source_name,
        fmt::format("it has zeroes in place of its backup GPT at offset={}", sample.offset));
  }
  // An MBR does not record its sector size, but a file system may fit only with large sectors.
  const std::optional<DiskLayout> content = detect_disk_layout(sample.bytes);
  for (const ByteRange& sectors : list_mbr_partitions(header)) {
    if (content && sectors.offset * kLargeSectorSize == sample.offset &&
        content->minimum_size > sectors.length * kSectorSize &&
        content->minimum_size <= sectors.length * kLargeSectorSize) {
      TRY(verify_layout_size(
          {kPartitionTableName, get_mbr_size(header).value_or(0) / kSectorSize * kLargeSectorSize},
          size_bytes, source_name));
    }
  }
  return {};
}

}  // namespace bootcache
