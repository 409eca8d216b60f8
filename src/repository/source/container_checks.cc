#include "repository/source/container_checks.h"

#include <algorithm>

#include "repository/source/header_fields.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kFixedVhdType = 2;

// QEMU checks the blocks of these formats itself, but rounds the size of the file up to a sector.
Status verify_whole_sectors(const ImageSource& file, const std::string& path) {
  return verify_minimum_size(file, path,
                             divide_rounding_up(file.get_size(), kSectorSize) * kSectorSize);
}

Status verify_vhd(ImageSource& file, const std::string& path) {
  constexpr std::uint64_t kDifferencingType = 4;
  const std::string footer =
      TRY(read_padded_range(file, {file.get_size() - kSectorSize, kSectorSize}));
  if (!footer.starts_with("conectix")) return make_vhd_footer_error(path);
  const std::uint64_t type = load_big_endian<std::uint32_t>(footer, 60);
  // QEMU would read it without its parent and without an error.
  if (type == kDifferencingType) {
    return make_error(ErrorCode::kUnsupported,
                      "source '{}' is a differencing VHD; merge it into its parent first", path);
  }
  if (type != kFixedVhdType) return verify_whole_sectors(file, path);
  return verify_minimum_size(file, path, load_big_endian<std::uint64_t>(footer, 48) + kSectorSize);
}

// Returns the offset field that follows `guid` in the VHDX table at `table_offset`.
template <typename Field>
Result<std::uint64_t> find_vhdx_entry(ImageSource& file, std::uint64_t table_offset,
                                      std::string_view guid) {
  const std::string table = TRY(read_padded_range(file, {table_offset, 64 * kKiB}));
  return load_little_endian<Field>(table, std::min(table.find(guid), table.size()) + guid.size());
}

Status verify_vhdx(ImageSource& file, const std::string& path) {
  constexpr std::uint64_t kRegionTableOffset = 192 * kKiB;
  constexpr std::string_view kMetadataRegionGuid =
      "\x06\xa2\x7c\x8b\x90\x47\x9a\x4b\xb8\xfe\x57\x5f\x05\x0f\x88\x6e";
  constexpr std::string_view kFileParametersGuid =
      "\x37\x67\xa1\xca\x36\xfa\x43\x4d\xb3\xb6\x33\xf0\xaa\x44\xe7\x6b";
  constexpr std::string_view kLogicalSectorSizeGuid =
      "\x1d\xbf\x41\x81\x6f\xa9\x09\x47\xba\x47\xf2\x33\xa8\xfa\xab\x5f";
  constexpr std::uint64_t kHasParentFlag = 2;
  const std::uint64_t region_offset =
      TRY(find_vhdx_entry<std::uint64_t>(file, kRegionTableOffset, kMetadataRegionGuid));
  // A region takes at least 1 MiB, after the 1 MiB of headers.
  TRY(verify_minimum_size(file, path, std::max(region_offset, kMiB) + kMiB));
  const std::uint64_t item_offset =
      TRY(find_vhdx_entry<std::uint32_t>(file, region_offset, kFileParametersGuid));
  const std::string parameters = TRY(read_padded_range(file, {region_offset + item_offset, 8}));
  if (item_offset != 0 &&
      (load_little_endian<std::uint32_t>(parameters, 4) & kHasParentFlag) != 0) {
    return make_error(ErrorCode::kUnsupported,
                      "source '{}' is a differencing VHDX, such as a Hyper-V checkpoint; merge it "
                      "into its parent with Merge-VHD, and publish the parent",
                      path);
  }
  const std::uint64_t sector_size_offset =
      TRY(find_vhdx_entry<std::uint32_t>(file, region_offset, kLogicalSectorSizeGuid));
  const std::uint64_t sector_size = load_little_endian<std::uint32_t>(
      TRY(read_padded_range(file, {region_offset + sector_size_offset, 4})), 0);
  if (sector_size == 4 * kKiB) {
    return make_error(
        ErrorCode::kUnsupported,
        "source '{}' is a VHDX with logical_sector_size={}, which QEMU cannot decode; "
        "attach it in Windows, and copy the disk to a raw file",
        path, sector_size);
  }
  return verify_whole_sectors(file, path);
}

Status verify_vdi(ImageSource& file, const std::string& path) {
  const std::string header = TRY(read_padded_range(file, {0, kSectorSize}));
  constexpr std::uint64_t kUndoType = 3;
  constexpr std::uint64_t kDifferencingType = 4;
  const std::uint64_t type = load_little_endian<std::uint32_t>(header, 76);
  if (type == kUndoType || type == kDifferencingType) {
    return make_error(ErrorCode::kUnsupported,
                      "source '{}' is a differencing VDI, such as a VirtualBox snapshot; merge it "
                      "with its parent by `VBoxManage clonemedium`, and publish the result",
                      path);
  }
  const std::uint64_t data_offset = load_little_endian<std::uint32_t>(header, 344);
  const std::uint64_t block_size = load_little_endian<std::uint32_t>(header, 376);
  const std::uint64_t allocated_block_count = load_little_endian<std::uint32_t>(header, 388);
  return verify_minimum_size(file, path, data_offset + block_size * allocated_block_count);
}

Status verify_vmdk(ImageSource& file, const std::string& path) {
  TRY(verify_vmdk_extent(file, path));
  const std::string header = TRY(read_padded_range(file, {0, kSectorSize}));
  if (!header.starts_with("KDMV")) return {};
  const std::uint64_t descriptor_offset =
      load_little_endian<std::uint64_t>(header, 28) * kSectorSize;
  const std::string descriptor = TRY(read_padded_range(file, {descriptor_offset, 1}));
  if (descriptor_offset != 0 && descriptor[0] != '\0') return {};
  return make_error(
      ErrorCode::kUnsupported,
      "'{}' is one extent of a split VMDK; publish the descriptor, which is the small "
      ".vmdk file without a number in its name",
      path);
}

}  // namespace

bool is_footer_of_fixed_vhd(std::string_view sector, std::uint64_t size_bytes) {
  return sector.starts_with("conectix") &&
         load_big_endian<std::uint64_t>(sector, 48) == size_bytes &&
         load_big_endian<std::uint32_t>(sector, 60) == kFixedVhdType;
}

Failure make_vhd_footer_error(const std::string& path) {
  return make_error(ErrorCode::kCorruption,
                    "'{}' is truncated: the VHD footer is missing; copy the file again, or add "
                    "--format raw if it is a raw disk",
                    path);
}

Status verify_container(ImageSource& file, const std::string& path, const std::string& format) {
  if (format == "vpc") return verify_vhd(file, path);
  if (format == "vhdx") return verify_vhdx(file, path);
  if (format == "vdi") return verify_vdi(file, path);
  if (format == "vmdk") return verify_vmdk(file, path);
  if (format == "qcow2") TRY(inspect_qcow2(file, path));
  return {};
}

}  // namespace bootcache
