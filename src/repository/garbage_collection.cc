#include "repository/garbage_collection.h"

#include <algorithm>
#include <filesystem>
#include <random>

#include "common/log.h"
#include "repository/catalog/object_names.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

// Each record needs an inode, and a removal has up to four records before it deletes a file.
constexpr int kReserveFileCount = 8;
constexpr std::size_t kReserveFileBytes = 32 * kKiB;

std::string get_reserve_path(const RepositoryWriter& writer, int index) {
  return writer.get_path("catalog.reserve" + (index == 0 ? "" : std::to_string(index)));
}

Status fill_reserve_file(FileSystem& file_system, const std::string& path) {
  const auto file = TRY(file_system.open_file(path, OpenMode::kCreateIfMissing));
  if (TRY(file->get_size()) >= kReserveFileBytes) return {};
  // An array would compress or deduplicate any other content.
  std::mt19937_64 random(std::random_device{}());
  Bytes content;
  while (content.size() < kReserveFileBytes)
    ByteWriter(content).write_value<std::uint64_t>(random());
  return file->write_at(0, content);
}

// A --no-copy source can be a file in the repository's directory, under any mount point.
bool is_referenced(const Catalog& catalog, const std::string& object) {
  return std::ranges::any_of(catalog.list_versions(), [&](const ImageVersion* version) {
    return object == version->data_object || version->data_object.ends_with("/" + object) ||
           object == version->map_object || object == version->profile_object;
  });
}

void remove_unused_file(RepositoryWriter& writer, const std::string& name) {
  // The next collection tries again.
  const Status status = writer.get_file_system().remove_file(writer.get_path(name));
  if (!status) log_warning("unused_file_kept", "reason=\"{}\"", status.error().message);
}

}  // namespace

Status remove_stale_temporary_files(RepositoryWriter& writer, const std::string& kept_path) {
  FileSystem& file_system = writer.get_file_system();
  for (const std::string& name : TRY(file_system.list_directory(writer.get_directory()))) {
    std::error_code error;
    if (is_stale_temporary_file(name) && !is_referenced(writer.get_catalog(), name) &&
        !std::filesystem::equivalent(writer.get_path(name), kept_path, error)) {
      remove_unused_file(writer, name);
    }
  }
  return {};
}

void reserve_catalog_space(RepositoryWriter& writer) {
  for (int index = 0; index < kReserveFileCount; ++index)
    std::ignore = fill_reserve_file(writer.get_file_system(), get_reserve_path(writer, index));
}

bool release_reserve_if_full(RepositoryWriter& writer, const Status& status) {
  if (status || status.error().code != ErrorCode::kNoSpace) return false;
  for (int index = 0; index < kReserveFileCount; ++index)
    std::ignore = writer.get_file_system().remove_file(get_reserve_path(writer, index));
  return true;
}

Status collect_garbage(RepositoryWriter& writer) {
  TRY(remove_stale_temporary_files(writer));
  FileSystem& file_system = writer.get_file_system();
  for (const std::string& name : TRY(file_system.list_directory(writer.get_directory()))) {
    if (!is_content_object(name) || is_referenced(writer.get_catalog(), name)) continue;
    const Catalog& known = writer.get_catalog();
    // It may belong to a version whose record this catalog lacks, as during a restore.
    if (!known.released_objects.contains(name) && !known.deleted_objects.contains(name)) {
      log_warning("unknown_file_kept", "path={} reason=\"the catalog has never referred to it\"",
                  writer.get_path(name));
      continue;
    }
    TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
      if (is_referenced(catalog, name) || catalog.deleted_objects.contains(name)) {
        return std::nullopt;
      }
      return DeleteObjectRecord{name};
    }));
    if (writer.get_catalog().deleted_objects.contains(name)) remove_unused_file(writer, name);
  }
  return {};
}

}  // namespace bootcache
