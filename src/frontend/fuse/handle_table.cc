#include "frontend/fuse/handle_table.h"

#include <algorithm>
#include <set>

namespace bootcache {

HandleTable::HandleTable(EventLoop& loop, MountState& state, ImageFileProvider& provider)
    : loop_(loop), state_(state) {
  for (StoredHandle& stored : state_.handles) {
    if (stored.id == 0) continue;
    const ImageFile file{{stored.image_name.data(), stored.digest, stored.size_bytes},
                         stored.version};
    insert_handle(stored, file, provider.reopen_file(file, stored.pid));
  }
}

bool HandleTable::add_handle(std::uint64_t id, const ImageFile& file, OpenedImageFile opened_file) {
  if (handles_.contains(id)) return true;
  auto* stored = std::ranges::find_if(state_.handles, [](auto& entry) { return entry.id == 0; });
  if (stored == state_.handles.end()) return false;
  stored->pid = opened_file.pid;
  stored->version = file.version;
  stored->size_bytes = file.key.size_bytes;
  stored->digest = file.key.digest;
  stored->image_name = {};
  file.key.image_name.copy(stored->image_name.data(), stored->image_name.size() - 1);
  stored->id = id;
  insert_handle(*stored, file, std::move(opened_file.device));
  return true;
}

void HandleTable::remove_handle(std::uint64_t id) {
  if (const auto entry = handles_.extract(id)) entry.mapped()->stored_handle.id = 0;
}

std::shared_ptr<FileHandle> HandleTable::find_handle(std::uint64_t id) const {
  const auto entry = handles_.find(id);
  return entry == handles_.end() ? nullptr : entry->second;
}

std::vector<ImageFile> HandleTable::list_files() const {
  std::vector<ImageFile> files;
  std::set<std::pair<VersionKey, std::uint32_t>> listed_versions;
  for (const auto& [id, handle] : handles_) {
    if (listed_versions.emplace(handle->file.key, handle->file.version).second)
      files.push_back(handle->file);
  }
  return files;
}

void HandleTable::insert_handle(StoredHandle& stored_handle, ImageFile file,
                                std::shared_ptr<BlockDevice> device) {
  const auto handle = std::make_shared<FileHandle>(loop_, stored_handle);
  handle->file = std::move(file);
  handle->device = std::move(device);
  handles_[stored_handle.id] = handle;
}

}  // namespace bootcache
