#include "agent/preload/read_history.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr const char* kHistoryFileName = "read-history";
constexpr std::string_view kHistoryFormat = "bootcache-read-history-1";

BlockIndexes merge_block_lists(const BlockIndexes& newer, const BlockIndexes& older) {
  BootProfile merged;
  merged.append_blocks(newer);
  merged.append_blocks(older);
  return merged.get_blocks();
}

}  // namespace

void ReadHistory::add_blocks(const std::string& image_name, const BlockIndexes& blocks) {
  blocks_by_image_[image_name] = merge_block_lists(blocks, get_blocks(image_name));
  has_unsaved_changes_ = true;
}

BlockIndexes ReadHistory::get_blocks(const std::string& image_name) const {
  const auto entry = blocks_by_image_.find(image_name);
  return entry == blocks_by_image_.end() ? BlockIndexes() : entry->second;
}

Task<> ReadHistory::sync_file() {
  if (!is_loaded_) {
    const Bytes bytes = co_await run_blocking(loop_, storage_.executor, [storage = storage_] {
      return storage.file_system.read_file(storage.get_path(kHistoryFileName)).value_or(Bytes());
    });
    is_loaded_ = true;
    ByteReader reader(bytes);
    const bool is_supported = reader.read_string() == kHistoryFormat;
    while (is_supported) {
      const std::string name = reader.read_string();
      const BlockIndexes blocks = reader.read_array<std::uint32_t>();
      if (reader.is_truncated()) break;
      blocks_by_image_[name] = merge_block_lists(get_blocks(name), blocks);
    }
  }
  if (!std::exchange(has_unsaved_changes_, false)) co_return;
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string(kHistoryFormat);
  for (const auto& [name, blocks] : blocks_by_image_) {
    writer.write_string(name);
    writer.write_array<std::uint32_t>(blocks);
  }
  const Status status = co_await run_blocking(
      loop_, storage_.executor, [storage = storage_, bytes = std::move(bytes)] {
        return storage.file_system.replace_file(storage.get_path(kHistoryFileName), bytes);
      });
  if (!status) log_warning("read_history_save_failed", "error=\"{}\"", status.error().message);
}

}  // namespace bootcache
