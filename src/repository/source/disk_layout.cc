#include "repository/source/disk_layout.h"

#include <algorithm>
#include <array>

#include "repository/source/header_fields.h"

// libblkid is of no use here: it needs a file descriptor, and it ignores a GPT that is larger than
// its disk. Each function below checks at least 32 bits, so that random bytes do not match.

namespace bootcache {
namespace {

using RequiredSize = std::optional<std::uint64_t>;

constexpr std::array<std::uint64_t, 4> kMbrEntryOffsets = {446, 462, 478, 494};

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
  constexpr std::uint64_t kProtectiveType = 0xee;
  constexpr std::uint64_t kBsdType = 0xa5;
  constexpr std::uint64_t kBsdPlaceholderSectorCount = 50000;
  if (!has_boot_signature(header)) return std::nullopt;
  RequiredSize size;
  for (const std::uint64_t entry : kMbrEntryOffsets) {
    if ((load_little_endian<std::uint8_t>(header, entry) & ~kBootableFlag) != 0)
      return std::nullopt;
    const std::uint64_t type = load_little_endian<std::uint8_t>(header, entry + 4);
    if (type == kProtectiveType) return get_gpt_size(header);
    const std::uint64_t sector_count = load_little_endian<std::uint32_t>(header, entry + 12);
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

RequiredSize get_xfs_size(std::string_view header) {
  if (!header.starts_with("XFSB")) return std::nullopt;
  return load_big_endian<std::uint32_t>(header, 4) * load_big_endian<std::uint64_t>(header, 8);
}

RequiredSize get_btrfs_size(std::string_view header) {
  constexpr std::uint64_t kSuperblock = 64 * kKiB;
  if (!has_signature(header, kSuperblock + 64, "_BHRfS_M")) return std::nullopt;
  return load_little_endian<std::uint64_t>(header, kSuperblock + 209);  // The size of this device.
}

RequiredSize get_ntfs_size(std::string_view header) {
  if (!has_signature(header, 3, "NTFS    ")) return std::nullopt;
  return load_little_endian<std::uint16_t>(header, 11) *
         load_little_endian<std::uint64_t>(header, 40);
}

RequiredSize get_exfat_size(std::string_view header) {
  if (!has_signature(header, 3, "EXFAT   ") || load_little_endian<std::uint8_t>(header, 108) > 12)
    return std::nullopt;
  return load_little_endian<std::uint64_t>(header, 72)
         << load_little_endian<std::uint8_t>(header, 108);
}

RequiredSize get_fat_size(std::string_view header) {
  if (!has_signature(header, 54, "FAT1") && !has_signature(header, 82, "FAT32")) {
    return std::nullopt;
  }
  const std::uint64_t short_count = load_little_endian<std::uint16_t>(header, 19);
  return load_little_endian<std::uint16_t>(header, 11) *
         (short_count != 0 ? short_count : load_little_endian<std::uint32_t>(header, 32));
}

RequiredSize get_iso9660_size(std::string_view header) {
  constexpr std::uint64_t kDescriptor = 32 * kKiB;
  if (!has_signature(header, kDescriptor, "\1CD001")) return std::nullopt;
  return load_little_endian<std::uint32_t>(header, kDescriptor + 80) *
         load_little_endian<std::uint16_t>(header, kDescriptor + 128);
}

RequiredSize get_squashfs_size(std::string_view header) {
  if (!header.starts_with("hsqs") || load_little_endian<std::uint16_t>(header, 28) != 4) {
    return std::nullopt;
  }
  return load_little_endian<std::uint64_t>(header, 40);
}

RequiredSize get_ufs_size(std::string_view header) {
  for (const std::uint64_t superblock : {64 * kKiB, 8 * kKiB}) {
    const std::uint64_t magic = load_little_endian<std::uint32_t>(header, superblock + 1372);
    const std::uint64_t fragment_size = load_little_endian<std::uint32_t>(header, superblock + 52);
    if (magic == 0x19540119)  // UFS2.
      return fragment_size * load_little_endian<std::uint64_t>(header, superblock + 1080);
    if (magic == 0x011954)
      return fragment_size * load_little_endian<std::uint32_t>(header, superblock + 36);
  }
  return std::nullopt;
}

struct LayoutProbe {
  std::string_view name;
  RequiredSize (*get_size)(std::string_view header);
};

// The partition table comes first, because partitioning can leave an old superblock in place.
constexpr auto kLayoutProbes = std::to_array<LayoutProbe>({
    {"partition table", get_mbr_size},
    {"ext file system", get_ext_size},
    {"XFS file system", get_xfs_size},
    {"Btrfs file system", get_btrfs_size},
    {"NTFS file system", get_ntfs_size},
    {"exFAT file system", get_exfat_size},
    {"FAT file system", get_fat_size},
    {"ISO 9660 file system", get_iso9660_size},
    {"SquashFS file system", get_squashfs_size},
    {"UFS file system", get_ufs_size},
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
  if (!layout || size_bytes >= layout->minimum_size) return {};
  return make_error(ErrorCode::kCorruption,
                    "the disk in '{}' is truncated: its {} has expected_size={}, but "
                    "actual_size={}; copy it again, or add --allow-truncated if that is intended",
                    source_name, layout->name, layout->minimum_size, size_bytes);
}

}  // namespace bootcache
