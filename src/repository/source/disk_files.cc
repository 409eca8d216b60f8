#include "repository/source/disk_files.h"

#include <filesystem>

#include "common/json.h"
#include "common/os/subprocess.h"

namespace bootcache {
namespace {

using Path = std::filesystem::path;

constexpr std::size_t kMaxChainLength = 64;

// One file of a backing chain.
struct Layer {
  std::string path;
  std::optional<std::string> format;
};

struct ExtentFile {
  std::string path;
  std::uint64_t minimum_size = 0;
};

struct LayerReferences {
  std::vector<ExtentFile> extents;
  std::optional<Layer> backing_layer;
};

LayerReferences parse_references(const Json& info, const Json& format_details) {
  LayerReferences references;
  for (const Json& extent : format_details.value("extents", Json::array())) {
    const bool is_flat = !extent.contains("cluster-size");
    references.extents.push_back(
        {extent.at("filename"), is_flat ? extent.at("virtual-size").get<std::uint64_t>() : 0});
  }
  if (info.contains("backing-filename")) {
    Layer& layer = references.backing_layer.emplace();
    layer.path = info.value("full-backing-filename", info.value("backing-filename", ""));
    if (info.contains("backing-filename-format")) layer.format = info.at("backing-filename-format");
  }
  return references;
}

// `qemu-img info` opens neither the backing file nor an external data file.
Result<LayerReferences> query_references(const Layer& layer) {
  const Result<std::string> output =
      run_checked_command({"qemu-img", "info", "--output=json", "-f", *layer.format, layer.path});
  if (!output) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot decode '{}' as {}: {}{}", layer.path,
                      *layer.format, output.error().message,
                      output.error().code == ErrorCode::kNotFound ? "; install qemu-utils" : "");
  }
  try {
    const Json info = Json::parse(*output);
    const Json details = info.value("/format-specific/data"_json_pointer, Json::object());
    if (info.value("encrypted", false) || details.value("corrupt", false) ||
        details.contains("data-file")) {
      return make_error(ErrorCode::kUnsupported,
                        "'{}' is encrypted, is marked corrupt or has an external data file; see "
                        "`qemu-img info`, then publish the output of `qemu-img convert`",
                        layer.path);
    }
    return parse_references(info, details);
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::kIoError, "unexpected output of `qemu-img info` for '{}': {}",
                      layer.path, exception.what());
  }
}

// Detects truncation, after which QEMU would read zeroes without an error.
Status check_consistency(const Layer& layer) {
  constexpr int kLeakedClustersExitCode = 3;
  constexpr int kNoCheckForFormatExitCode = 63;
  const CommandOutput output =
      TRY(run_command({"qemu-img", "check", "-f", *layer.format, layer.path}));
  if (output.exit_code == 0 || output.exit_code == kLeakedClustersExitCode ||
      output.exit_code == kNoCheckForFormatExitCode) {
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "'{}' is truncated or damaged ({}); copy it again, or see `qemu-img check`",
                    layer.path, output.standard_error.substr(0, output.standard_error.find('\n')));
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

// Opens the layer's file, and replaces layer.format with the name of a supported driver.
Result<std::unique_ptr<SourceFile>> open_layer(Layer& layer) {
  std::unique_ptr<SourceFile> file = TRY(SourceFile::open_file(layer.path));
  layer.format =
      TRY(layer.format ? parse_disk_format(*layer.format) : detect_disk_format(*file, layer.path));
  TRY(verify_container_header(*file, layer.path, *layer.format));
  return file;
}

}  // namespace

Result<DiskFiles> inspect_disk(const std::string& absolute_path,
                               const DiskInspectionOptions& options) {
  DiskFiles disk{.format = kRawFormat};
  std::vector<Layer> containers;
  for (std::optional<Layer> layer = Layer{absolute_path, options.format}; layer;) {
    disk.files.push_back(TRY(open_layer(*layer)));
    if (layer->format == kRawFormat) break;
    containers.push_back(*layer);
    if (containers.size() > kMaxChainLength) {
      return make_error(ErrorCode::kUnsupported,
                        "the backing chain of source '{}' is circular or has more than {} files",
                        absolute_path, kMaxChainLength);
    }
    const LayerReferences references = TRY(query_references(*layer));
    for (const ExtentFile& extent : references.extents) {
      if (extent.path == layer->path) continue;
      TRY(validate_reference(extent.path, absolute_path, options));
      disk.files.push_back(TRY(SourceFile::open_file(extent.path)));
      TRY(verify_minimum_size(*disk.files.back(), extent.path, extent.minimum_size));
    }
    layer = references.backing_layer;
    if (layer) TRY(validate_reference(layer->path, absolute_path, options));
  }
  // `qemu-img check` opens backing files, so it runs after all references have been validated.
  for (const Layer& container : containers) TRY(check_consistency(container));
  if (!containers.empty()) disk.format = *containers.front().format;
  return disk;
}

}  // namespace bootcache
