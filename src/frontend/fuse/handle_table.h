#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/async/async_mutex.h"
#include "frontend/fuse/image_file.h"
#include "frontend/fuse/mount_state.h"

namespace bootcache {

struct FileHandle {
  static constexpr std::size_t kMaxMissCount = 64;

  FileHandle(EventLoop& loop, StoredHandle& stored)
      : miss_limit(loop, kMaxMissCount), stored_handle(stored) {}

  ImageFile file;
  std::shared_ptr<BlockDevice> device;
  AsyncSemaphore miss_limit;  // Bounds the cached blocks that this handle's waiting reads hold.
  StoredHandle& stored_handle;
};

// The open files of a mount, with a copy in its MountState.
class HandleTable {
 public:
  // Reopens the files that are in `state`.
  HandleTable(EventLoop& loop, MountState& state, ImageFileProvider& provider);

  // Does nothing if `id` exists. Returns false if the table is full.
  bool add_handle(std::uint64_t id, const ImageFile& file, OpenedImageFile opened_file);
  void remove_handle(std::uint64_t id);

  // Returns null for an unknown `id`.
  [[nodiscard]] std::shared_ptr<FileHandle> find_handle(std::uint64_t id) const;
  [[nodiscard]] std::vector<ImageFile> list_files() const;

 private:
  void insert_handle(StoredHandle& stored_handle, ImageFile file,
                     std::shared_ptr<BlockDevice> device);

  EventLoop& loop_;
  MountState& state_;
  std::map<std::uint64_t, std::shared_ptr<FileHandle>> handles_;
};

}  // namespace bootcache
