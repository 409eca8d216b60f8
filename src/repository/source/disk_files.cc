#include "repository/source/disk_files.h"

#include <boost/algorithm/string/replace.hpp>
#include <filesystem>

#include "common/json.h"
#include "common/os/subprocess.h"
#include "repository/source/container_checks.h"
#include "repository/source/disk_layout.h"

namespace bootcache {
namespace {

using Path = std::filesystem::path;

constexpr std::size_t kMaxChainLength = 64;

// One file of a backing chain.
struct Layer {
  std::string path;
  std::optional<std::string> format;
  std::optional<std::string> data_file;  // Replaces the name in the qcow2 header.
  // For a disk inside another file.
  std::optional<ByteRange> range;
  std::optional<std::string> embedded_name;
  std::optional<std::uint64_t> expected_vmdk_cid;  // The parentCID of the layer above.

  [[nodiscard]] std::string get_name() const { return embedded_name.value_or(path); }
};

std::string format_image_options(const Layer& layer) {
  const auto escape = [](const std::string& path) {
    return boost::replace_all_copy(path, ",", ",,");
  };
  std::string options = "driver=" + *layer.format;
  if (layer.range) {
    // QEMU needs whole sectors. A tar archive pads its members to them.
    options += fmt::format(
        ",file.driver=raw,file.offset={},file.size={},file.file.filename=", layer.range->offset,
        divide_rounding_up(layer.range->length, kSectorSize) * kSectorSize);
  } else {
    options += ",file.filename=";
  }
  options += escape(layer.path);
  if (layer.data_file) options += ",data-file.filename=" + escape(*layer.data_file);
  // QEMU otherwise takes the size from the CHS geometry, unless it knows the creator application.
  if (layer.format == "vpc") options += ",force_size_calc=current_size";
  return options;
}

struct ExtentFile {
  std::string path;
  std::optional<std::uint64_t> flat_size;  // Absent for a sparse extent.
};

struct LayerReferences {
  std::vector<ExtentFile> extents;
  std::optional<std::string> data_file;
  std::optional<Layer> backing_layer;
  bool has_stale_refcounts = false;
};

LayerReferences parse_references(const Json& info, const Json& format_details) {
  LayerReferences references;
  for (const Json& extent : format_details.value("extents", Json::array())) {
    // QEMU names the range of an embedded disk by its options, and other files by their paths.
    const std::string name = extent.at("filename");
    if (name == info.value("filename", "") || name.starts_with("json:")) continue;
    ExtentFile& file = references.extents.emplace_back(name);
    if (!extent.contains("cluster-size")) file.flat_size = extent.at("virtual-size");
  }
  if (format_details.contains("data-file")) references.data_file = format_details.at("data-file");
  references.has_stale_refcounts = info.value("dirty-flag", false);
  if (info.contains("backing-filename")) {
    Layer& layer = references.backing_layer.emplace();
    layer.path = info.value("full-backing-filename", info.value("backing-filename", ""));
    if (info.contains("backing-filename-format")) layer.format = info.at("backing-filename-format");
    if (format_details.contains("parent-cid"))
      layer.expected_vmdk_cid = format_details.at("parent-cid");
  }
  return references;
}

// QEMU fails each read of a snapshot whose parent has changed, and reads zeroes without a parent.
Status verify_vmdk_link(const Layer& layer, const Json& info, const Json& format_details) {
  constexpr std::uint64_t kNoParentCid = 0xffffffff;
  const auto cid = format_details.value<std::uint64_t>("cid", 0);
  if (layer.expected_vmdk_cid.value_or(cid) != cid) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the parent '{}' has changed since its VMDK snapshot was taken: CID={:08x} "
                      "parentCID={:08x}; restore the parent from a backup, or publish the parent "
                      "without the snapshot",
                      layer.get_name(), cid, *layer.expected_vmdk_cid);
  }
  const auto parent_cid = format_details.value<std::uint64_t>("parent-cid", 0);
  if (parent_cid == 0 || parent_cid == kNoParentCid || info.contains("backing-filename")) return {};
  return make_error(ErrorCode::kUnsupported,
                    "'{}' is a VMDK snapshot (parentCID={:08x}) that does not name its parent; "
                    "consolidate the snapshots, and export the disk again",
                    layer.get_name(), parent_cid);
}

// `qemu-img info` opens neither the backing file nor an external data file.
Result<LayerReferences> query_references(const Layer& layer) {
  const Result<std::string> output = run_checked_command(
      {"qemu-img", "info", "--output=json", "--image-opts", format_image_options(layer)});
  if (!output) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot decode '{}' as {}: {}{}",
                      layer.get_name(), *layer.format, output.error().message,
                      output.error().code == ErrorCode::kNotFound ? "; install qemu-utils" : "");
  }
  try {
    const Json info = Json::parse(*output);
    const Json details = info.value("/format-specific/data"_json_pointer, Json::object());
    if (details.value("corrupt", false)) {
      return make_error(ErrorCode::kCorruption,
                        "'{}' is marked corrupt; repair it with `qemu-img check -r all`",
                        layer.get_name());
    }
    TRY(verify_vmdk_link(layer, info, details));
    return parse_references(info, details);
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::kIoError, "unexpected output of `qemu-img info` for '{}': {}",
                      layer.path, exception.what());
  }
}

// Detects damaged tables, which QEMU would follow without an error.
Status check_consistency(const Layer& layer) {
  constexpr int kLeakedClustersExitCode = 3;
  constexpr int kNoCheckForFormatExitCode = 63;
  const CommandOutput output =
      TRY(run_command({"qemu-img", "check", "--image-opts", format_image_options(layer)}));
  if (output.exit_code == 0 || output.exit_code == kLeakedClustersExitCode ||
      output.exit_code == kNoCheckForFormatExitCode) {
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "'{}' is truncated or damaged ({}); copy it again, or see `qemu-img check`",
                    layer.get_name(),
                    output.standard_error.substr(0, output.standard_error.find('\n')));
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
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) {
    return make_error(ErrorCode::kNotFound,
                      "source '{}' needs the parent or data file '{}', which does not exist; copy "
                      "that file too",
                      source_path, path);
  }
  if (options.allows_external_files) return {};
  const Path relative_path =
      std::filesystem::relative(path, Path(source_path).parent_path(), error);
  if (!relative_path.empty() && *relative_path.begin() != "..") return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "source '{}' has the backing or extent file '{}' outside its directory; add "
                    "--allow-external-files if every desktop may read that file",
                    source_path, path);
}

// Opens the layer's file, and replaces layer.format with the name of a supported driver.
Result<std::unique_ptr<SourceFile>> open_layer(Layer& layer) {
  std::unique_ptr<SourceFile> file = TRY(SourceFile::open_file(layer.path));
  if (layer.range) TRY(file->restrict_to_range(*layer.range));
  if (!layer.format) {
    const std::string header = TRY(read_padded_range(*file, {0, kDiskHeaderSize}));
    const std::string format = TRY(identify_content(*file));
    layer.format = TRY(apply_file_name(format, layer.get_name(), header));
  }
  TRY(verify_supported_format(*layer.format, layer.get_name()));
  layer.format = TRY(parse_disk_format(*layer.format));
  TRY(verify_container(*file, layer.get_name(), *layer.format));
  return file;
}

Status open_extents(DiskFiles& disk, const std::vector<ExtentFile>& extents,
                    const std::string& source_path, const DiskInspectionOptions& options) {
  for (const auto& [path, flat_size] : extents) {
    TRY(validate_reference(path, source_path, options));
    SourceFile& file = *disk.files.emplace_back(TRY(SourceFile::open_file(path)));
    TRY(flat_size ? verify_minimum_size(file, path, *flat_size) : verify_vmdk_extent(file, path));
  }
  return {};
}

Result<std::unique_ptr<SourceFile>> open_data_file(const Layer& layer, SourceFile& qcow2_file,
                                                   const DiskInspectionOptions& options) {
  const std::string& path = *layer.data_file;
  if (!options.allows_external_files) {
    return make_error(ErrorCode::kPermissionDenied,
                      "'{}' has the external data file '{}'; add --allow-external-files if every "
                      "desktop may read that file",
                      layer.path, path);
  }
  TRY(validate_reference(path, layer.path, options));
  std::unique_ptr<SourceFile> file = TRY(SourceFile::open_file(path));
  TRY(verify_minimum_size(*file, path, TRY(inspect_qcow2(qcow2_file, layer.path))));
  return file;
}

}  // namespace

Result<DiskFiles> inspect_disk(const std::string& absolute_path,
                               const DiskInspectionOptions& options) {
  DiskFiles disk{.format = kRawFormat};
  std::vector<Layer> checked_layers;
  std::optional<Layer> layer = Layer{.path = absolute_path, .format = options.format};
  for (std::size_t depth = 0; layer; ++depth) {
    SourceFile& file = *disk.files.emplace_back(TRY(open_layer(*layer)));
    if (depth == 0) disk.format = *layer->format;
    if (layer->format == kRawFormat) {
      // The layer above would hide the missing end of a backing file.
      if (depth > 0) TRY(verify_disk_is_complete(file, layer->path, options));
      break;
    }
    if (depth == kMaxChainLength) {
      return make_error(ErrorCode::kUnsupported,
                        "the backing chain of source '{}' is circular or has more than {} files",
                        absolute_path, kMaxChainLength);
    }
    const LayerReferences references = TRY(query_references(*layer));
    TRY(open_extents(disk, references.extents, absolute_path, options));
    if (references.data_file) {
      // QEMU would resolve a relative name against the working directory. The name can be replaced
      // only in the top layer, so validate_reference refuses it in the others.
      const Path directory = depth == 0 ? Path(layer->path).parent_path() : Path();
      layer->data_file = directory / *references.data_file;
      disk.files.push_back(TRY(open_data_file(*layer, file, options)));
    }
    if (depth == 0) disk.image_options = format_image_options(*layer);
    // Reads do not use reference counts, but the check would report them as damage.
    if (!references.has_stale_refcounts) checked_layers.push_back(*layer);
    layer = references.backing_layer;
    if (layer) TRY(validate_reference(layer->path, absolute_path, options));
  }
  // `qemu-img check` opens backing files, so it runs after all references have been validated.
  for (const Layer& checked_layer : checked_layers) TRY(check_consistency(checked_layer));
  return disk;
}

Result<DiskFiles> inspect_embedded_disk(const std::string& absolute_path, ByteRange range,
                                        const std::string& name) {
  Layer layer{.path = absolute_path, .range = range, .embedded_name = name};
  DiskFiles disk;
  disk.files.push_back(TRY(open_layer(layer)));
  disk.format = *layer.format;
  if (disk.format == kRawFormat) return disk;
  const LayerReferences references = TRY(query_references(layer));
  if (!references.extents.empty() || references.data_file || references.backing_layer) {
    return make_error(ErrorCode::kUnsupported,
                      "'{}' has a backing, extent or data file; extract all of them first", name);
  }
  if (!references.has_stale_refcounts) TRY(check_consistency(layer));
  disk.image_options = format_image_options(layer);
  return disk;
}

Status verify_disk_is_complete(ImageSource& disk, const std::string& source_name,
                               const DiskInspectionOptions& options) {
  if (options.allows_truncated_disk) return {};
  const std::string header = TRY(read_padded_range(disk, {0, kDiskHeaderSize}));
  return verify_disk_size(header, disk.get_size(), source_name);
}

}  // namespace bootcache
