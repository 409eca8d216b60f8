#include "repository/source/disk_files.h"

#include <sys/mman.h>

#include <boost/algorithm/string/replace.hpp>

#include "common/json.h"
#include "common/os/subprocess.h"
#include "image/fingerprint_map.h"
#include "repository/source/container_checks.h"
#include "repository/source/disk_layout.h"
#include "repository/source/referenced_file.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxChainLength = 64;

// One file of a backing chain.
struct Layer {
  std::string name;
  std::string format;
  // DiskFiles::files has the layer's own file at first_file_index, and then its other files.
  std::size_t first_file_index = 0;
  std::size_t file_count = 0;
  Json node;  // QEMU's options for the layer by itself.
  std::string parent_name;
  std::optional<std::string> parent_format;
  std::optional<VmdkDescriptor> vmdk_descriptor;
  bool has_stale_refcounts = false;
  LayerStorage storage;
};

std::string format_qemu_file_name(const Json& node) { return "json:" + node.dump(); }

Result<CommandOutput> run_qemu_img(const Layer& layer, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "qemu-img");
  Result<CommandOutput> output = run_command(arguments);
  if (output) return output;
  return make_error(ErrorCode::kFailedPrecondition, "cannot decode '{}' as {}: {}{}", layer.name,
                    layer.format, output.error().message,
                    output.error().code == ErrorCode::kNotFound ? "; install qemu-utils" : "");
}

// Opens and checks the layers of one disk, from the top.
class ChainInspector {
 public:
  // An embedded disk has no `source_path`, and must not refer to other files.
  ChainInspector(std::optional<std::string> source_path, const DiskInspectionOptions& options)
      : source_path_(std::move(source_path)), options_(options) {}

  Result<DiskFiles> inspect_chain(std::unique_ptr<SourceFile> file, const std::string& name) {
    disk_.files.push_back(std::move(file));
    std::vector<Layer> layers;
    layers.push_back(TRY(inspect_layer(name, options_.format)));
    while (!layers.back().parent_name.empty()) {
      if (layers.size() > kMaxChainLength) {
        return make_error(ErrorCode::kUnsupported,
                          "the backing chain of source '{}' is circular or has more than {} files",
                          name, kMaxChainLength);
      }
      layers.push_back(TRY(inspect_parent(layers.back())));
    }
    for (std::size_t index = layers.size() - 1; index > 0; --index) {
      TRY(verify_parent(layers[index - 1], layers[index]));
      TRY(attach_parent(layers[index - 1], layers[index]));
    }
    for (std::size_t depth = 0; const Layer& layer : layers) {
      disk_.storage[depth] = layer.storage;
      depth += layer.format == "qcow2" ? 2 : 1;  // See attach_parent.
    }
    disk_.format = layers.front().format;
    disk_.qemu_file_name = format_qemu_file_name(layers.front().node);
    return std::move(disk_);
  }

 private:
  [[nodiscard]] SourceFile& get_file(const Layer& layer) const {
    return *disk_.files[layer.first_file_index];
  }

  [[nodiscard]] LayerFiles get_files(const Layer& layer) const {
    return LayerFiles(disk_.files).subspan(layer.first_file_index, layer.file_count);
  }

  // Returns QEMU's options for the bytes of `file`.
  Result<Json> make_file_node(SourceFile& file) {
    if (!disk_.server) disk_.server = std::make_unique<SourceServer>();
    const std::string socket_name = TRY(disk_.server->add_source(file));
    return Json{{"driver", "nbd"},
                {"server", {{"type", "unix"}, {"path", socket_name}, {"abstract", true}}}};
  }

  Result<SourceFile*> add_referenced_file(const Layer& layer, const std::string& name) {
    if (!source_path_) {
      return make_error(ErrorCode::kUnsupported,
                        "'{}' has a backing, extent or data file; extract all of them first",
                        layer.name);
    }
    disk_.files.push_back(
        TRY(open_referenced_file(get_file(layer), name, *source_path_, options_)));
    return disk_.files.back().get();
  }

  // Returns the path of a file in memory that has `text`, and then zeroes up to `size_bytes`.
  Result<std::string> add_generated_file(const std::string& text, std::uint64_t size_bytes) {
    const FileDescriptor& file = disk_.generated_files.emplace_back(TRY(create_memory_file(text)));
    if (::ftruncate(file.get(), size_bytes) == 0) return get_descriptor_path(file);
    return make_errno_error("cannot create a memory file of {} bytes", size_bytes);
  }

  // Returns the path of a qcow2 file in memory that has no clusters, and thus reads as its parent.
  // Without `parent`, QEMU's options must supply one.
  Result<std::string> create_empty_snapshot(const Layer& layer, SourceFile* parent) {
    std::string path = TRY(add_generated_file("", 0));
    const std::uint64_t size_bytes = parent != nullptr ? parent->get_padded_size() : kMaxImageSize;
    // Small clusters save memory, but QEMU then takes long to list the extents of a large disk.
    const std::string cluster_option =
        size_bytes > 4 * kGiB ? "cluster_size=512K" : "cluster_size=16K";
    std::vector<std::string> arguments = {"create", "-f", "qcow2", "-o", cluster_option};
    if (parent != nullptr) {
      const Json node = {{"driver", kRawFormat}, {"file", TRY(make_file_node(*parent))}};
      arguments.insert(arguments.end(), {"-u", "-F", "raw", "-b", format_qemu_file_name(node)});
    }
    arguments.insert(arguments.end(), {path, std::to_string(size_bytes)});
    const CommandOutput output = TRY(run_qemu_img(layer, std::move(arguments)));
    if (output.exit_code == 0) return path;
    return make_error(ErrorCode::kUnavailable, "qemu-img create failed: {}", output.standard_error);
  }

  Status attach_parent(Layer& snapshot, const Layer& parent) {
    snapshot.node["backing"] = parent.node;
    if (snapshot.format != "qcow2") return {};
    // QEMU resolves the name in the snapshot's header, unless the options give the parent a path.
    snapshot.node["backing"] = {
        {"driver", "qcow2"},
        {"file", {{"driver", "file"}, {"filename", TRY(create_empty_snapshot(snapshot, nullptr))}}},
        {"backing", parent.node}};
    return {};
  }

  // Inspects the last of disk_.files.
  Result<Layer> inspect_layer(const std::string& name, std::optional<std::string> format) {
    SourceFile& file = *disk_.files.back();
    if (!format) {
      const std::string header = TRY(read_padded_range(file, {0, kDiskHeaderSize}));
      format = TRY(apply_file_name(TRY(identify_content(file)), name, header));
    }
    TRY(verify_supported_format(*format, name));
    Layer layer{.name = name, .first_file_index = disk_.files.size() - 1};
    layer.format = TRY(parse_disk_format(*format));
    layer.node = {{"driver", layer.format}, {"backing", nullptr}};
    // QEMU reads nothing of a raw disk without a snapshot.
    if (layer.format != kRawFormat || layer.first_file_index > 0)
      layer.node["file"] = TRY(make_file_node(file));
    TRY(verify_container(file, name, layer.format));
    if (layer.format == "qcow2") TRY(add_qcow2_references(layer));
    if (layer.format == "vmdk") TRY(add_vmdk_references(layer));
    // QEMU otherwise takes the size from the CHS geometry, unless it knows the creator application.
    if (layer.format == "vpc") layer.node["force_size_calc"] = "current_size";
    layer.file_count = disk_.files.size() - layer.first_file_index;
    if (layer.format != kRawFormat) TRY(check_consistency(layer));
    return layer;
  }

  Result<Layer> inspect_parent(const Layer& layer) {
    // QEMU takes such a name for a protocol, such as nbd:.
    if (layer.parent_name.find(':') < layer.parent_name.find('/')) {
      return make_error(ErrorCode::kUnsupported,
                        "source '{}' refers to '{}', which is not a file; publish the output of "
                        "`qemu-img convert` instead",
                        layer.name, layer.parent_name);
    }
    const SourceFile* file = TRY(add_referenced_file(layer, layer.parent_name));
    return inspect_layer(file->get_path(), layer.parent_format);
  }

  Status add_qcow2_references(Layer& layer) {
    const Qcow2References references = TRY(read_qcow2_references(get_file(layer), layer.name));
    layer.parent_name = references.backing_name;
    if (!references.backing_format.empty()) layer.parent_format = references.backing_format;
    layer.has_stale_refcounts = references.has_stale_refcounts;
    layer.storage.cluster_file = &get_file(layer);
    if (!references.data_file_name) return {};
    if (source_path_ && !options_.allows_external_files) {
      return make_error(ErrorCode::kPermissionDenied,
                        "'{}' has the external data file '{}'; add --allow-external-files if every "
                        "desktop may read that file",
                        layer.name, *references.data_file_name);
    }
    SourceFile* file = TRY(add_referenced_file(layer, *references.data_file_name));
    layer.storage.cluster_file = file;
    layer.node["data-file"] = TRY(make_file_node(*file));
    return verify_minimum_size(*file, file->get_path(),
                               TRY(inspect_qcow2(get_file(layer), layer.name)));
  }

  Status add_vmdk_references(Layer& layer) {
    VmdkDescriptor& descriptor =
        layer.vmdk_descriptor.emplace(TRY(read_vmdk_descriptor(get_file(layer), layer.name)));
    layer.parent_name = descriptor.parent_name;
    layer.parent_format = "vmdk";
    if (descriptor.extents.empty() && descriptor.parent_name.empty()) return {};
    // QEMU accepts only a path for an extent, so it gets that of an empty snapshot of the extent.
    const auto redirect_extent = [&](std::size_t index, SourceFile& file) -> Status {
      descriptor.extents[index].file_name = TRY(create_empty_snapshot(layer, &file));
      layer.node["extents"][std::to_string(index)] = {{"driver", "qcow2"}};
      return {};
    };
    const bool is_flat = std::ranges::all_of(descriptor.extents, [](const VmdkExtent& extent) {
      return extent.type == "FLAT" || extent.type == "ZERO";
    });
    std::uint64_t end_offset = 0;
    for (std::size_t index = 0; index < descriptor.extents.size(); ++index) {
      VmdkExtent& extent = descriptor.extents[index];
      const std::uint64_t disk_offset = std::exchange(end_offset, end_offset + extent.range.length);
      if (extent.type == "ZERO") {
        extent.type = "FLAT";
        extent.file_name = TRY(add_generated_file("", extent.range.length));
        continue;
      }
      SourceFile* file = TRY(add_referenced_file(layer, extent.file_name));
      TRY(verify_listed_vmdk_extent(*file, file->get_path(), extent,
                                    /*is_last_extent=*/&extent == &descriptor.extents.back()));
      TRY(redirect_extent(index, *file));
      if (is_flat) layer.storage.flat_extents.push_back({file, extent.range, disk_offset});
    }
    // QEMU would resolve the parent's name in an embedded descriptor. It takes the size of a sparse
    // extent from the extent's header.
    if (descriptor.extents.empty()) {
      descriptor.extents.push_back({.type = "SPARSE", .range = {0, kSectorSize}});
      TRY(redirect_extent(0, get_file(layer)));
    }
    const std::string text = format_vmdk_descriptor(descriptor);
    const std::string path = TRY(add_generated_file(text, text.size()));
    layer.node["file"] = {{"driver", "file"}, {"filename", path}};
    return {};
  }

  // Detects damaged tables, which QEMU would follow without an error.
  [[nodiscard]] Status check_consistency(const Layer& layer) const {
    constexpr int kLeakedClustersExitCode = 3;
    constexpr int kNoCheckForFormatExitCode = 63;
    const std::string file_name = format_qemu_file_name(layer.node);
    // Reads do not use reference counts, but the check would report stale ones as damage.
    const CommandOutput output =
        TRY(run_qemu_img(layer, {layer.has_stale_refcounts ? "info" : "check", file_name}));
    if (output.exit_code == 0 || output.exit_code == kLeakedClustersExitCode ||
        output.exit_code == kNoCheckForFormatExitCode) {
      return {};
    }
    std::string reason = output.standard_error.substr(0, output.standard_error.find('\n'));
    const bool is_open_error = reason.find(file_name) != std::string::npos;
    boost::replace_all(reason, file_name, layer.name);
    if (is_open_error) {
      return make_error(ErrorCode::kFailedPrecondition, "cannot decode '{}' as {}: {}", layer.name,
                        layer.format, reason);
    }
    return make_error(ErrorCode::kCorruption,
                      "'{}' is truncated or damaged ({}); copy it again, or see `qemu-img check`",
                      layer.name, reason);
  }

  [[nodiscard]] Status verify_parent(const Layer& snapshot, const Layer& parent) const {
    if (snapshot.vmdk_descriptor && parent.vmdk_descriptor) {
      if (snapshot.vmdk_descriptor->parent_cid == parent.vmdk_descriptor->cid) return {};
      return make_error(ErrorCode::kFailedPrecondition,
                        "the parent '{}' has changed since its VMDK snapshot was taken: CID={:08x} "
                        "parentCID={:08x}; restore the parent from a backup, or publish the parent "
                        "without the snapshot",
                        parent.name, parent.vmdk_descriptor->cid,
                        snapshot.vmdk_descriptor->parent_cid);
    }
    if (parent.format == kRawFormat) TRY(verify_raw_parent(snapshot, get_file(parent)));
    return verify_parent_times(get_files(snapshot), get_files(parent), options_);
  }

  // The qcow2 layer above would hide the missing end of a raw parent.
  [[nodiscard]] Status verify_raw_parent(const Layer& snapshot, SourceFile& parent) const {
    if (options_.allows_truncated_disk) return {};
    TRY(verify_disk_is_complete(parent, parent.get_path(), options_));
    const std::uint64_t disk_size =
        TRY(read_qcow2_references(get_file(snapshot), snapshot.name)).disk_size;
    const std::uint64_t size_bytes = parent.get_size();
    // A snapshot can have been enlarged, so a smaller parent is plausible if it could be a disk.
    if (size_bytes + kSectorSize > disk_size ||
        (size_bytes >= kDiskHeaderSize && size_bytes % kSectorSize == 0) ||
        detect_disk_layout(TRY(read_padded_range(parent, {0, kDiskHeaderSize})))) {
      return {};
    }
    return make_error(ErrorCode::kCorruption,
                      "the parent '{}' is truncated: it has size_bytes={}, but its snapshot '{}' "
                      "has {}; copy it again, or add --allow-truncated if that is intended",
                      parent.get_path(), size_bytes, snapshot.name, disk_size);
  }

  std::optional<std::string> source_path_;
  const DiskInspectionOptions& options_;
  DiskFiles disk_;
};

}  // namespace

Result<DiskFiles> inspect_disk(std::unique_ptr<SourceFile> file,
                               const DiskInspectionOptions& options) {
  const std::string path = file->get_path();
  return ChainInspector(path, options).inspect_chain(std::move(file), path);
}

Result<DiskFiles> inspect_embedded_disk(std::unique_ptr<SourceFile> file, const std::string& name) {
  return ChainInspector(std::nullopt, {}).inspect_chain(std::move(file), name);
}

Status verify_disk_is_complete(ImageSource& disk, const std::string& source_name,
                               const DiskInspectionOptions& options) {
  if (options.allows_truncated_disk) return {};
  const std::string header = TRY(read_padded_range(disk, {0, kDiskHeaderSize}));
  TRY(verify_disk_size(header, disk.get_size(), source_name));
  for (LayoutSample& sample : list_layout_samples(header)) {
    sample.bytes = TRY(read_padded_range(disk, {sample.offset, sample.bytes.size()}));
    TRY(verify_layout_sample(header, sample, disk.get_size(), source_name));
  }
  return {};
}

}  // namespace bootcache
