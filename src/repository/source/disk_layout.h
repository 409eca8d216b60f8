#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace bootcache {

// The number of bytes at the start of a disk that identify its content.
inline constexpr std::uint64_t kDiskHeaderSize = 128 * kKiB;

inline constexpr std::string_view kPartitionTableName = "partition table";

// The partition table of a disk or, if it has none, its file system.
struct DiskLayout {
  std::string_view name;
  std::uint64_t minimum_size = 0;
};

// `header` is the first kDiskHeaderSize bytes of a disk, or all of a smaller one.
std::optional<DiskLayout> detect_disk_layout(std::string_view header);

struct BootMethods {
  bool has_bios_boot_code = false;
  bool has_efi_system_partition = false;
};

BootMethods detect_boot_methods(std::string_view header);

// Returns the sector size of a GUID partition table, or nullopt for a disk without one.
std::optional<std::uint64_t> detect_sector_size(std::string_view header);

// Returns kCorruption if a disk of `size_bytes` ends before its layout does.
Status verify_disk_size(std::string_view header, std::uint64_t size_bytes,
                        const std::string& source_name);

// Bytes of a disk beyond its header that can show a truncation which verify_disk_size misses.
struct LayoutSample {
  std::uint64_t offset = 0;
  std::string bytes;
};

// The caller overwrites the zeroes of each sample with the bytes of the disk, and then verifies it.
std::vector<LayoutSample> list_layout_samples(std::string_view header);
Status verify_layout_sample(std::string_view header, const LayoutSample& sample,
                            std::uint64_t size_bytes, const std::string& source_name);

}  // namespace bootcache
