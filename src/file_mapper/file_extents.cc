#include "file_mapper/file_extents.h"

#include <fmt/format.h>
#include <tsk/libtsk.h>

#include "common/units.h"

namespace bootcache {
namespace {

struct ExternalImage {
  TSK_IMG_INFO info{};  // The library passes a pointer to this first member.
  BlockReader* read_block = nullptr;
};

ssize_t read_image(TSK_IMG_INFO* info, TSK_OFF_T offset, char* destination, std::size_t length) {
  BlockReader& read_block = *reinterpret_cast<ExternalImage*>(info)->read_block;
  for (std::size_t position = 0; position < length;) {
    const std::uint64_t disk_offset = offset + position;
    const ByteSpan bytes = read_block(disk_offset / kBlockSize).subspan(disk_offset % kBlockSize);
    position += to_text(bytes).copy(destination + position, length - position);
  }
  return length;
}

class FileLister final : public TskAuto {
 public:
  FileLister() {
    setFileFilterFlags(static_cast<TSK_FS_DIR_WALK_FLAG_ENUM>(
        TSK_FS_DIR_WALK_FLAG_ALLOC | TSK_FS_DIR_WALK_FLAG_RECURSE | TSK_FS_DIR_WALK_FLAG_NOORPHAN));
  }

  TSK_FILTER_ENUM filterFs(TSK_FS_INFO* /*file_system*/) override {
    ++file_system_number_;
    return TSK_FILTER_CONT;
  }

  TSK_RETVAL_ENUM processFile(TSK_FS_FILE* file, const char* directory) override {
    if (file->meta == nullptr || file->name == nullptr || TSK_FS_ISDOT(file->name->name))
      return TSK_OK;
    for (int index = 0, count = tsk_fs_file_attr_getsize(file); index < count; ++index) {
      const TSK_FS_ATTR* stream = tsk_fs_file_attr_get_idx(file, index);
      if (stream == nullptr || (stream->flags & TSK_FS_ATTR_NONRES) == 0) continue;
      // The name is last, so that a version number at its end is followed by nothing.
      files[fmt::format("{}:{}:{}/{}{}", file_system_number_, static_cast<int>(stream->type),
                        stream->name != nullptr ? stream->name : "", directory, file->name->name)] =
          list_extents(*file->fs_info, *stream);
    }
    return TSK_OK;
  }

  DiskFiles files;

 private:
  static std::vector<FileExtent> list_extents(const TSK_FS_INFO& file_system,
                                              const TSK_FS_ATTR& stream) {
    const std::uint64_t unit_size = file_system.block_size;
    std::vector<FileExtent> extents;
    for (const TSK_FS_ATTR_RUN* run = stream.nrd.run; run != nullptr; run = run->next) {
      if ((run->flags & (TSK_FS_ATTR_RUN_FLAG_SPARSE | TSK_FS_ATTR_RUN_FLAG_FILLER)) != 0) continue;
      extents.push_back({.file_offset = run->offset * unit_size,
                         .disk_offset = file_system.offset + run->addr * unit_size,
                         .length = run->len * unit_size});
    }
    return extents;
  }

  int file_system_number_ = 0;
};

}  // namespace

DiskFiles list_disk_files(std::uint64_t size_bytes, BlockReader read_block) {
  const auto image = std::make_unique<ExternalImage>();
  image->read_block = &read_block;
  FileLister lister;
  if (TSK_IMG_INFO* info = tsk_img_open_external(
          image.get(), size_bytes, kSectorSize, read_image, [](TSK_IMG_INFO*) {},
          [](TSK_IMG_INFO*, FILE*) {})) {
    lister.openImageHandle(info);
    lister.findFilesInImg();
  }
  return std::move(lister.files);
}

}  // namespace bootcache
