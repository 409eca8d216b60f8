#include "repository/source/container_extents.h"

#include <algorithm>
#include <sstream>

#include "common/json.h"
#include "common/os/subprocess.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kMinSkippedBytes = 16 * kMiB;

using Extents = std::vector<ByteRange>;

// Appends the parts of `extents` within `range`, moved so that the range starts at `new_offset`.
void append_moved_extents(const Extents& extents, ByteRange range, std::uint64_t new_offset,
                          Extents& result) {
  for (auto extent = std::ranges::upper_bound(extents, range.offset, {}, &ByteRange::get_end);
       extent != extents.end() && extent->offset < range.get_end(); ++extent) {
    const std::uint64_t start = std::max(extent->offset, range.offset);
    const std::uint64_t end = std::min(extent->get_end(), range.get_end());
    result.push_back({start - range.offset + new_offset, end - start});
  }
}

struct LayerExtents {
  Extents extents;
  bool has_file_offsets = false;  // Otherwise they are offsets of the disk.
  std::uint64_t hole_bytes = 0;
};

Result<LayerExtents> list_layer_extents(const LayerStorage& storage) {
  LayerExtents layer;
  if (storage.cluster_file != nullptr) {
    layer = {.extents = TRY(storage.cluster_file->list_data_extents()),
             .has_file_offsets = true,
             .hole_bytes = storage.cluster_file->get_size()};
  }
  for (const auto& [file, file_range, disk_offset] : storage.flat_extents) {
    append_moved_extents(TRY(file->list_data_extents()), file_range, disk_offset, layer.extents);
    layer.hole_bytes += file_range.length;
  }
  for (const ByteRange& extent : layer.extents) layer.hole_bytes -= extent.length;
  return layer;
}

// `line` is one element of the array that `qemu-img map` prints, with its punctuation.
Status append_map_entry(const std::string& line, const std::map<std::size_t, LayerExtents>& layers,
                        Extents& result) {
  const std::size_t start = std::min(line.find('{'), line.size());
  const Json entry = Json::parse(line.substr(start, line.rfind('}') + 1 - start), nullptr,
                                 /*allow_exceptions=*/false);
  if (!entry.contains("start") || !entry.contains("length") || !entry.contains("depth"))
    return make_error(ErrorCode::kUnsupported, "unexpected line of qemu-img map: {}", line);
  if (entry.value("zero", false)) return {};
  const ByteRange range{entry["start"], entry["length"]};
  const auto layer = layers.find(entry["depth"].get<std::size_t>());
  // A compressed cluster has no offset.
  if (layer == layers.end() || !entry.contains("offset")) {
    result.push_back(range);
  } else {
    const std::uint64_t offset =
        layer->second.has_file_offsets ? entry["offset"].get<std::uint64_t>() : range.offset;
    append_moved_extents(layer->second.extents, {offset, range.length}, range.offset, result);
  }
  return {};
}

}  // namespace

Result<std::optional<Extents>> list_stored_extents(const std::string& qemu_file_name,
                                                   const ChainStorage& storage) {
  std::map<std::size_t, LayerExtents> layers;
  for (const auto& [depth, layer_storage] : storage) {
    LayerExtents layer = TRY(list_layer_extents(layer_storage));
    if (layer.hole_bytes >= kMinSkippedBytes) layers.emplace(depth, std::move(layer));
  }
  if (layers.empty()) return std::nullopt;
  CommandOutput output = TRY(run_command({"qemu-img", "map", "--output=json", qemu_file_name}));
  if (output.exit_code != 0) {
    return make_error(ErrorCode::kIoError, "cannot read the source's tables: {}",
                      output.standard_error);
  }
  Extents result;
  std::istringstream lines(std::move(output.standard_output));
  for (std::string line; std::getline(lines, line);) TRY(append_map_entry(line, layers, result));
  return result;
}

}  // namespace bootcache
