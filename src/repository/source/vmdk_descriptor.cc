#include "repository/source/vmdk_descriptor.h"

#include <boost/algorithm/string.hpp>
#include <cstdlib>
#include <iomanip>
#include <map>
#include <sstream>

#include "image/fingerprint_map.h"
#include "repository/source/header_fields.h"

// The format is specified in VMware's "Virtual Disk Format 5.0".

namespace bootcache {
namespace {

// QEMU ignores what follows the first 1 MiB of a descriptor. A formatted one stays below that.
constexpr std::uint64_t kMaxVmdkDescriptorSize = kMiB;
constexpr std::size_t kMaxVmdkExtentCount = 10'000;

struct DescriptorLines {
  std::map<std::string, std::string> values;  // By lowercase key.
  std::vector<VmdkExtent> extents;
  std::optional<std::size_t> unknown_line_number;
};

std::optional<VmdkExtent> parse_extent_line(const std::string& line) {
  static const std::map<std::string, std::string> kTypes = {
      {"FLAT", "FLAT"},     {"VMFS", "FLAT"},         {"ZERO", "ZERO"},
      {"SPARSE", "SPARSE"}, {"VMFSSPARSE", "SPARSE"}, {"SESPARSE", "SESPARSE"}};
  std::istringstream fields(line);
  std::string access;
  std::string type;
  std::uint64_t sector_count = 0;
  std::uint64_t first_sector = 0;
  fields >> access >> sector_count >> type;
  boost::to_upper(type);
  if (!(boost::iequals(access, "RW") || boost::iequals(access, "RDONLY")) || !kTypes.contains(type))
    return std::nullopt;
  VmdkExtent extent{.type = kTypes.at(type)};
  if (type != "ZERO") {
    if (!(fields >> std::quoted(extent.file_name, '"', /*escape=*/'\0'))) return std::nullopt;
    const bool has_offset = !(fields >> std::ws).eof() && fields.peek() != '#';
    if (has_offset && !(fields >> first_sector)) return std::nullopt;
  }
  if (std::max(sector_count, first_sector) > kMaxImageSize / kSectorSize ||
      (first_sector != 0 && extent.type != "FLAT")) {
    return std::nullopt;
  }
  extent.range = {first_sector * kSectorSize, sector_count * kSectorSize};
  return extent;
}

DescriptorLines parse_descriptor_lines(std::string text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  std::istringstream stream(boost::replace_all_copy(
      boost::replace_all_copy(text.substr(0, text.find('\0')), "\r\n", "\n"), "\r", "\n"));
  DescriptorLines lines;
  std::string line;
  for (std::size_t line_number = 1; std::getline(stream, line); ++line_number) {
    boost::trim(line);
    if (line.empty() || line.starts_with('#')) continue;
    if (std::optional<VmdkExtent> extent = parse_extent_line(line)) {
      if (extent->range.length > 0) lines.extents.push_back(std::move(*extent));
    } else if (const std::size_t index = line.find('='); index < line.find('"')) {
      lines.values.try_emplace(boost::to_lower_copy(boost::trim_copy(line.substr(0, index))),
                               boost::trim_copy_if(line.substr(index + 1), [](char character) {
                                 return character == ' ' || character == '\t' || character == '"';
                               }));
    } else if (!lines.unknown_line_number) {
      lines.unknown_line_number = line_number;
    }
  }
  return lines;
}

Result<VmdkDescriptor> interpret_values(std::map<std::string, std::string> values,
                                        const std::string& path) {
  if (values.contains("encryption.keysafe") || values.contains("encryption.data") ||
      boost::icontains(values["ddb.iofilters"], "crypt")) {
    return make_error(ErrorCode::kUnsupported,
                      "'{}' is an encrypted VMDK; decrypt the virtual machine, and export it again",
                      path);
  }
  const auto parse_cid = [&](const char* key) {
    return static_cast<std::uint32_t>(std::strtoul(values[key].c_str(), nullptr, 16));
  };
  VmdkDescriptor descriptor{.cid = parse_cid("cid"),
                            .parent_cid = parse_cid("parentcid"),
                            .parent_name = values["parentfilenamehint"]};
  if (!descriptor.parent_name.empty()) return descriptor;
  if (descriptor.parent_cid != 0 && descriptor.parent_cid != VmdkDescriptor::kNoParentCid) {
    return make_error(ErrorCode::kUnsupported,
                      "'{}' is a VMDK snapshot (parentCID={:08x}) that does not name its parent; "
                      "consolidate the snapshots, and export the disk again",
                      path, descriptor.parent_cid);
  }
  const std::string& parent_uuid = values["ddb.uuid.parent"];
  if (parent_uuid.find_first_not_of("0- {}") == std::string::npos) return descriptor;
  return make_error(ErrorCode::kUnsupported,
                    "'{}' is a VirtualBox snapshot or linked clone (ddb.uuid.parent={}); merge it "
                    "with its parent by `VBoxManage clonemedium`, and publish the result",
                    path, parent_uuid);
}

}  // namespace

Result<VmdkDescriptor> read_vmdk_descriptor(ImageSource& file, const std::string& path) {
  const std::string header = TRY(read_padded_range(file, {0, kSectorSize}));
  ByteRange range{0, file.get_size()};
  std::uint64_t capacity_bytes = 0;
  if (header.starts_with("KDMV")) {
    capacity_bytes = load_little_endian<std::uint64_t>(header, 12) * kSectorSize;
    range = {load_little_endian<std::uint64_t>(header, 28) * kSectorSize,
             load_little_endian<std::uint64_t>(header, 36) * kSectorSize};
  }
  range.length = std::min(range.length, kMaxVmdkDescriptorSize);
  const std::string text = TRY(read_padded_range(file, range));
  DescriptorLines lines = parse_descriptor_lines(text);
  VmdkDescriptor descriptor = TRY(interpret_values(lines.values, path));
  const auto make_descriptor_error = [&](const std::string& reason) {
    return make_error(ErrorCode::kCorruption,
                      "the VMDK descriptor of '{}' is truncated, damaged or unsupported: {}; copy "
                      "it again, or export the disk as one file",
                      path, reason);
  };
  if (text.size() == kMaxVmdkDescriptorSize && text.find('\0') == std::string::npos)
    return make_descriptor_error(fmt::format("it exceeds {} bytes", kMaxVmdkDescriptorSize));
  if (!lines.values.contains("parentcid")) return make_descriptor_error("it lacks parentCID");
  if (capacity_bytes != 0) {
    // QEMU reads only the file itself, whatever its descriptor lists.
    if (lines.extents.size() > 1 ||
        (!lines.extents.empty() && lines.extents.front().range.length > capacity_bytes)) {
      return make_descriptor_error(
          fmt::format("its extents exceed the file's capacity_bytes={}", capacity_bytes));
    }
    return descriptor;
  }
  if (lines.unknown_line_number) {
    return make_descriptor_error(fmt::format("line {} is neither a setting nor a supported extent",
                                             *lines.unknown_line_number));
  }
  if (lines.extents.empty() || lines.extents.size() > kMaxVmdkExtentCount) {
    return make_descriptor_error(fmt::format("extent_count={}, expected 1 to {}",
                                             lines.extents.size(), kMaxVmdkExtentCount));
  }
  descriptor.extents = std::move(lines.extents);
  return descriptor;
}

std::string format_vmdk_descriptor(const VmdkDescriptor& descriptor) {
  // QEMU requires a createType, but decodes each extent by its own type.
  std::string text =
      fmt::format("version=1\nCID={:08x}\nparentCID={:08x}\ncreateType=\"monolithicFlat\"\n",
                  descriptor.cid, descriptor.parent_cid);
  for (const auto& [type, file_name, range] : descriptor.extents) {
    text += fmt::format("RW {} {} \"{}\"", range.length / kSectorSize, type, file_name);
    text += type == "FLAT" ? fmt::format(" {}\n", range.offset / kSectorSize) : "\n";
  }
  return text;
}

}  // namespace bootcache
