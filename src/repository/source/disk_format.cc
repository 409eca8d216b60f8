#include "repository/source/disk_format.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "common/units.h"

namespace bootcache {
namespace {

using namespace std::string_view_literals;

constexpr std::array kFormats = {"raw"sv, "qcow2"sv, "vmdk"sv, "vpc"sv, "vhdx"sv, "vdi"sv};

struct Signature {
  std::string_view format;
  std::size_t offset;
  std::string_view magic;
};

// QEMU's own probe takes archives and fixed-size VHDs for raw disks.
constexpr auto kSignatures = std::to_array<Signature>({
    {"qcow2", 0, "QFI\xfb"},
    {"vmdk", 0, "KDMV"},
    {"vmdk", 0, "COWD"},
    {"vmdk", 0, "# Disk DescriptorFile"},
    {"vpc", 0, "conectix"},
    {"vhdx", 0, "vhdxfile"},
    {"vdi", 64, "\x7f\x10\xda\xbe"},
    {"QED", 0, "QED\0"sv},
    {"Parallels", 0, "WithoutFreeSpace"},
    {"Parallels", 0, "WithouFreSpacExt"},
    {"tar or OVA", 257, "ustar"},
    {"gzip", 0, "\x1f\x8b\x08"},
    {"bzip2", 4, "1AY&SY"},
    {"xz", 1, "7zXZ\0"sv},
    {"Zstandard", 0, "\x28\xb5\x2f\xfd"},
    {"ZIP", 0, "PK\x03\x04"},
    {"7-Zip", 0, "7z\xbc\xaf\x27\x1c"},
});

// Returns the sector at `offset`, padded with zeroes. An NBD server may require aligned reads.
Result<std::string> read_sector(ImageSource& source, std::uint64_t offset) {
  const std::uint64_t aligned_offset = offset - offset % kBlockSize;
  Bytes blocks(std::min(2 * kBlockSize, source.get_size() - aligned_offset));
  TRY(source.read_bytes(aligned_offset, blocks));
  std::string sector(to_text(blocks).substr(offset - aligned_offset));
  sector.resize(kSectorSize);
  return sector;
}

Result<std::string> read_last_sector(ImageSource& source) {
  return read_sector(source, source.get_size() - std::min(kSectorSize, source.get_size()));
}

// Returns an element of kFormats, or the name of an unsupported format.
Result<std::string> match_signature(ImageSource& source) {
  const std::string header = TRY(read_sector(source, 0));
  for (const auto& [format, offset, magic] : kSignatures) {
    if (header.substr(offset).starts_with(magic)) return std::string(format);
  }
  // The first line of a VMDK descriptor is an optional comment.
  if (header.find("\ncreateType") != std::string::npos) return "vmdk";
  const std::string footer = TRY(read_last_sector(source));
  return footer.starts_with("conectix") ? "vpc" : kRawFormat;
}

// QEMU reads a differencing VHD without its parent and without an error.
Status refuse_differencing_vhd(ImageSource& source, const std::string& path) {
  constexpr std::size_t kDiskTypeOffset = 60;
  constexpr std::string_view kDifferencingDiskType = "\0\0\0\4"sv;
  const std::string footer = TRY(read_last_sector(source));
  if (!footer.substr(kDiskTypeOffset).starts_with(kDifferencingDiskType)) return {};
  return make_error(ErrorCode::kUnsupported,
                    "source '{}' is a differencing VHD; merge it into its parent first", path);
}

// QEMU reads zeroes past the end of a file, and `qemu-img check` does not notice that for VDI.
Status refuse_truncated_vdi(ImageSource& source, const std::string& path) {
  constexpr std::size_t kDataOffsetField = 340;
  constexpr std::size_t kBlockSizeField = 376;
  constexpr std::size_t kAllocatedBlockCountField = 388;
  const std::string header = TRY(read_sector(source, 0));
  const auto read_field = [&](std::size_t offset) -> std::uint64_t {
    return ByteReader(to_bytes(header).subspan(offset)).read_value<std::uint32_t>();
  };
  return verify_minimum_size(
      source, path,
      read_field(kDataOffsetField) +
          read_field(kBlockSizeField) * read_field(kAllocatedBlockCountField));
}

}  // namespace

Result<std::string> parse_disk_format(std::string_view text) {
  std::string format = boost::to_lower_copy(std::string(text));
  if (format == "vhd") return "vpc";
  if (std::ranges::find(kFormats, format) != kFormats.end()) return format;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid format '{}': expected raw, qcow2, vmdk, vhd, vhdx or vdi", text);
}

Status verify_raw_content(ImageSource& source, const std::string& source_name) {
  const std::string format = TRY(match_signature(source));
  if (format == kRawFormat) return {};
  return make_error(ErrorCode::kUnsupported,
                    "source '{}' contains an undecoded file of format {}; publish the file itself, "
                    "export it with qemu-nbd, or add --format raw if it is a raw disk",
                    source_name, format);
}

Result<std::string> detect_disk_format(ImageSource& source, const std::string& path) {
  std::string format = TRY(match_signature(source));
  if (parse_disk_format(format)) return format;
  return make_error(ErrorCode::kUnsupported,
                    "'{}' has the unsupported format {}; extract or convert the disk first, or add "
                    "--format raw if it is a raw disk",
                    path, format);
}

Status verify_minimum_size(const ImageSource& source, const std::string& path,
                           std::uint64_t minimum_size) {
  if (source.get_size() >= minimum_size) return {};
  return make_error(ErrorCode::kCorruption,
                    "'{}' is truncated: expected_size={} actual_size={}; copy the file again", path,
                    minimum_size, source.get_size());
}

Status verify_container_header(ImageSource& source, const std::string& path,
                               const std::string& format) {
  if (format == "vpc") return refuse_differencing_vhd(source, path);
  if (format == "vdi") return refuse_truncated_vdi(source, path);
  return {};
}

}  // namespace bootcache
