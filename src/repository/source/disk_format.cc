#include "repository/source/disk_format.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "common/subprocess.h"
#include "common/units.h"

namespace bootcache {
namespace {

using namespace std::string_view_literals;
using Path = std::filesystem::path;

constexpr std::size_t kMaxChainLength = 64;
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

// One container of a backing chain.
struct ContainerInfo {
  std::string format;
  std::vector<std::string> extent_paths;
  std::string backing_path;    // Empty if there is none.
  std::string backing_format;  // Empty if QEMU would probe it.
};

// An empty `format` is probed. qemu-img does not open the backing file.
Result<ContainerInfo> query_container(const std::string& path, const std::string& format) {
  std::vector<std::string> command = {"qemu-img", "info", "--output=json", path};
  if (!format.empty()) command.insert(command.end() - 1, {"-f", format});
  const Result<std::string> output = run_checked_command(command);
  if (!output) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot decode source '{}': {}; containers must be intact and need the "
                      "package qemu-utils, and --format raw publishes a raw disk without decoding",
                      path, output.error().message);
  }
  try {
    const auto json = nlohmann::json::parse(*output);
    const auto details = json.value("/format-specific/data"_json_pointer, nlohmann::json::object());
    if (json.value("encrypted", false) || details.value("corrupt", false) ||
        details.contains("data-file")) {
      return make_error(
          ErrorCode::kUnsupported,
          "'{}' is encrypted, is marked corrupt or has an external data file; examine "
          "it with `qemu-img info`, then publish the output of `qemu-img convert`",
          path);
    }
    ContainerInfo info{
        .format = json.at("format"),
        .backing_path = json.value("full-backing-filename", json.value("backing-filename", "")),
        .backing_format = json.value("backing-filename-format", "")};
    for (const auto& extent : details.value("extents", nlohmann::json::array())) {
      info.extent_paths.push_back(extent.at("filename"));
    }
    return info;
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kIoError, "unexpected output of `qemu-img info` for '{}': {}",
                      path, exception.what());
  }
}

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
Result<std::string> detect_format(ImageSource& source) {
  const std::string header = TRY(read_sector(source, 0));
  for (const auto& [format, offset, magic] : kSignatures) {
    if (header.substr(offset).starts_with(magic)) return std::string(format);
  }
  // The first line of a VMDK descriptor is an optional comment.
  if (header.find("\ncreateType") != std::string::npos) return "vmdk";
  const std::string footer = TRY(read_last_sector(source));
  return footer.starts_with("conectix") ? "vpc" : kRawFormat;
}

Status verify_supported_format(const std::string& format, const std::string& path) {
  if (parse_disk_format(format)) return {};
  return make_error(ErrorCode::kUnsupported,
                    "'{}' has the unsupported format {}; extract or convert the disk first, or add "
                    "--format raw if it is a raw disk",
                    path, format);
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

Status validate_reference(const std::string& path, const std::string& source_path,
                          const DiskInspectionOptions& options) {
  // Paths are resolved against an absolute one, so anything else is a QEMU protocol, such as nbd:.
  if (!path.starts_with('/')) {
    return make_error(ErrorCode::kUnsupported,
                      "source '{}' refers to '{}', which is not a file; publish the output of "
                      "`qemu-img convert` instead",
                      source_path, path);
  }
  if (options.allows_external_files) return {};
  std::error_code error;
  const Path relative_path =
      std::filesystem::relative(path, Path(source_path).parent_path(), error);
  if (!relative_path.empty() && *relative_path.begin() != "..") return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "source '{}' has the backing or extent file '{}' outside its directory; add "
                    "--allow-external-files if every desktop may read that file",
                    source_path, path);
}

// Each reference is validated before qemu-img runs on it.
Status open_referenced_files(DiskFiles& disk, const std::string& source_path,
                             const DiskInspectionOptions& options) {
  ContainerInfo info{.backing_path = source_path, .backing_format = disk.format};
  std::set<std::string> opened_paths = {source_path};
  for (std::size_t chain_length = 0; chain_length < kMaxChainLength; ++chain_length) {
    const std::string container_path = info.backing_path;
    info = TRY(query_container(container_path, info.backing_format));
    TRY(verify_supported_format(info.format, container_path));
    std::vector<std::string> paths = info.extent_paths;
    if (!info.backing_path.empty()) paths.push_back(info.backing_path);
    for (const std::string& path : paths) {
      if (!opened_paths.insert(path).second) continue;
      TRY(validate_reference(path, source_path, options));
      disk.files.push_back(TRY(SourceFile::open_file(path)));
    }
    if (info.backing_path.empty()) return {};
  }
  return make_error(ErrorCode::kUnsupported,
                    "the backing chain of source '{}' is circular or has more than {} files",
                    source_path, kMaxChainLength);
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
  const std::string format = TRY(detect_format(source));
  if (format == kRawFormat) return {};
  return make_error(ErrorCode::kUnsupported,
                    "source '{}' contains an undecoded file of format {}; publish the file itself, "
                    "export it with qemu-nbd, or add --format raw if it is a raw disk",
                    source_name, format);
}

Result<DiskFiles> inspect_disk(const std::string& absolute_path,
                               const DiskInspectionOptions& options) {
  DiskFiles disk;
  disk.files.push_back(TRY(SourceFile::open_file(absolute_path)));
  SourceFile& file = *disk.files.front();
  disk.format = TRY(options.format ? parse_disk_format(*options.format) : detect_format(file));
  TRY(verify_supported_format(disk.format, absolute_path));
  if (disk.format == "vpc") TRY(refuse_differencing_vhd(file, absolute_path));
  if (disk.format != kRawFormat) TRY(open_referenced_files(disk, absolute_path, options));
  return disk;
}

}  // namespace bootcache
