#include "repository/source/disk_format.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <filesystem>

#include "repository/source/disk_layout.h"
#include "repository/source/encoded_content.h"
#include "repository/source/file_type.h"
#include "repository/source/header_fields.h"

namespace bootcache {
namespace {

using namespace std::string_view_literals;

constexpr std::array kFormats = {"raw"sv, "qcow2"sv, "vmdk"sv, "vpc"sv, "vhdx"sv, "vdi"sv};

constexpr std::array kCompressionFormats = {"gzip"sv, "bzip2"sv, "xz"sv,
                                            "lzip"sv, "LZ4"sv,   "Zstandard"sv};
constexpr std::array kArchiveFormats = {"tar or OVA"sv, "ZIP"sv, "7-Zip"sv};

struct Signature {
  std::string_view format;
  std::size_t offset;
  std::string_view magic;
};

// QEMU's own probe takes archives and fixed-size VHDs for raw disks.
constexpr auto kSignatures = std::to_array<Signature>({
    {"qcow version 1", 0, "QFI\xfb\0\0\0\1"sv},
    {"qcow2", 0, "QFI\xfb"},
    {"vmdk", 0, "KDMV"},
    {"VMware delta snapshot", 0, "COWD"},
    {"vmdk", 0, "# Disk DescriptorFile"},
    {"vpc", 0, "conectix"},
    {"vhdx", 0, "vhdxfile"},
    {"vdi", 64, "\x7f\x10\xda\xbe"},
    {"QED", 0, "QED\0"sv},
    {"Parallels", 0, "WithoutFreeSpace"},
    {"Parallels", 0, "WithouFreSpacExt"},
    {"Bochs", 0, "Bochs Virtual HD Image"},
    {"cloop", 0, "#!/bin/sh\n#V2.0 Format"},
    {"LUKS", 0, "LUKS\xba\xbe"},
    {"Proxmox VMA", 0, "VMA\0\0\0\0\1"sv},
    {"EWF", 0, "EVF\t\r\n"},
    {"libvirt saved state", 0, "LibvirtQemud"},
    {"Android sparse image", 0, "\x3a\xff\x26\xed\1\0"sv},
    {"Partclone", 0, "partclone-image"},
    {"FSArchiver", 0, "FsA0"},
    {"VMware SEsparse snapshot", 0, "\xbe\xba\xfe\xca\0\0\0\0"sv},
    {"OpenSSL encryption", 0, "Salted__"},
    {"age encryption", 0, "age-encryption.org/"},
    {"cpio", 0, "07070"},
    {"tar or OVA", 257, "ustar"},
    {"gzip", 0, "\x1f\x8b\x08"},
    {"bzip2", 4, "1AY&SY"},
    {"xz", 1, "7zXZ\0"sv},
    {"Zstandard", 0, "\x28\xb5\x2f\xfd"},
    {"Zstandard", 0, "\x50\x2a\x4d\x18"},  // The skippable frame that pzstd writes.
    {"lzip", 0, "LZIP"},
    {"LZ4", 0, "\x04\x22\x4d\x18"},
    {"LZ4", 0, "\x02\x21\x4c\x18"},
    {"ZIP", 0, "PK\x03\x04"},
    {"7-Zip", 0, "7z\xbc\xaf\x27\x1c"},
});

}  // namespace

Result<std::string> parse_disk_format(std::string_view text) {
  std::string format = boost::to_lower_copy(std::string(text));
  if (format == "vhd") return "vpc";
  if (std::ranges::find(kFormats, format) != kFormats.end()) return format;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid format '{}': expected raw, qcow2, vmdk, vhd, vhdx or vdi", text);
}

Status verify_raw_content(ImageSource& source, const std::string& source_name) {
  const std::string format = TRY(identify_content(source));
  if (format == kRawFormat) return {};
  return make_error(ErrorCode::kUnsupported,
                    "source '{}' contains an undecoded file of format {}; publish the file itself, "
                    "export it with qemu-nbd, or add --format raw if it is a raw disk",
                    source_name, format);
}

std::string_view find_signature(std::string_view header) {
  if (is_tar_continuation(header)) return "tar (a later volume of a split archive)";
  for (const auto& [format, offset, magic] : kSignatures) {
    if (has_signature(header, offset, magic)) return format;
  }
  if (is_tar_header(header)) return "tar or OVA";
  // The first line of a VMDK descriptor is an optional comment, and other text can follow it.
  const std::string_view text = header.substr(0, std::max(kSectorSize, header.find('\0')));
  return boost::icontains(text, "\ncreateType") ? "vmdk" : "";
}

bool has_disk_signature(std::string_view header) {
  const std::string_view format = find_signature(header);
  return parse_disk_format(format) || format == "QED" || format == "Parallels" ||
         format == "qcow version 1" || detect_disk_layout(header);
}

Result<std::string> identify_content(std::string_view header, std::string_view last_sector,
                                     std::uint64_t size_bytes) {
  if (const std::string_view format = find_signature(header); !format.empty())
    return std::string(format);
  if (last_sector.starts_with("conectix")) return "vpc";
  if (detect_disk_layout(header)) return kRawFormat;
  if (last_sector.starts_with("koly\0\0\0\4"sv)) return "Apple DMG";
  if (const std::string_view format = detect_encoding(header); !format.empty())
    return std::string(format);
  if (std::optional<std::string> type = TRY(detect_non_disk_type(header))) return *type;
  if (size_bytes % kSectorSize == 0) return kRawFormat;
  return fmt::format(
      "unknown (size_bytes={} is not a multiple of the sector size, {}, so it may be truncated)",
      size_bytes, kSectorSize);
}

Result<std::string> identify_content(ImageSource& source) {
  const std::uint64_t size_bytes = source.get_size();
  const std::string header =
      TRY(read_padded_range(source, {0, std::min(size_bytes, kDiskHeaderSize)}));
  const std::string last_sector =
      TRY(read_padded_range(source, {size_bytes - kSectorSize, kSectorSize}));
  return identify_content(header, last_sector, size_bytes);
}

Result<std::string> apply_file_name(const std::string& format, const std::string& name,
                                    std::string_view header) {
  if (format != kRawFormat) return format;
  if (boost::iends_with(name, ".vhd")) return "vpc";
  if (detect_disk_layout(header)) return format;
  for (const std::string_view extension : {".qcow2", ".vhdx", ".vdi"}) {  // A flat VMDK is raw.
    if (!boost::iends_with(name, extension)) continue;
    return make_error(ErrorCode::kCorruption,
                      "'{}' has neither the header of a {} file nor a partition table or file "
                      "system; copy the file again, or add --format raw if it is a raw disk",
                      name, extension);
  }
  if (!has_encoding_extension(name, header)) return format;
  return fmt::format("{} (by its name)", std::filesystem::path(name).extension().string());
}

bool is_compression_format(std::string_view format) {
  return std::ranges::count(kCompressionFormats, format) > 0;
}

bool is_packed_format(std::string_view format) {
  return is_compression_format(format) || std::ranges::count(kArchiveFormats, format) > 0;
}

Status verify_supported_format(const std::string& format, const std::string& path) {
  if (parse_disk_format(format)) return {};
  if (format.starts_with("VMware ") && format.ends_with(" snapshot")) {
    return make_error(ErrorCode::kUnsupported,
                      "'{}' is a {}, which has only the changes to its parent; publish its "
                      "descriptor, the .vmdk file without -delta or -sesparse in its name",
                      path, format);
  }
  return make_error(ErrorCode::kUnsupported,
                    "'{}' is not a supported disk image, but has the format {}; extract or convert "
                    "the disk first, or add --format raw if it is a raw disk",
                    path, format);
}

}  // namespace bootcache
