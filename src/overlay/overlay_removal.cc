#include "overlay/overlay_removal.h"

#include <algorithm>

#include "common/units.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kMinAmpleFreeBytes = 1 * kGiB;

}  // namespace

Status remove_overlay_file(const LocalStorage& storage, const std::string& path) {
  FileSystem& file_system = storage.file_system;
  // The kernel frees the file when this last descriptor is closed.
  Result<std::unique_ptr<File>> file = file_system.open_file(path, OpenMode::kReadOnly);
  TRY(file_system.remove_file(path));
  if (!file) return {};
  const std::uint64_t free_bytes =
      file_system.get_disk_space(storage.directory).value_or(DiskSpace()).available_bytes;
  if (free_bytes >= std::max((*file)->get_disk_usage().value_or(0), kMinAmpleFreeBytes)) {
    storage.executor.submit_work([open_file = file.take_value()]() mutable { open_file.reset(); });
  }
  return {};
}

}  // namespace bootcache
