#include "repository/garbage_collection.h"

#include <algorithm>
#include <filesystem>
#include <random>

#include "common/log.h"
#include "repository/catalog/object_names.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

constexpr const char* kReserveObject = "catalog.reserve";
constexpr std::size_t kReserveBytes = 256 * kKiB;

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
  FileSystem& file_system = writer.get_file_system();
  if (file_system.open_file(writer.get_path(kReserveObject), OpenMode::kReadOnly)) return;
  // An array would compress or deduplicate any other content.
  std::mt19937_64 random(std::random_device{}());
  Bytes content;
  while (content.size() < kReserveBytes) ByteWriter(content).write_value<std::uint64_t>(random());
  const auto file = TemporaryFile::write_file(file_system, writer.get_directory(), content);
  if (file) std::ignore = file->link_object(kReserveObject);
}

void release_catalog_space(RepositoryWriter& writer) { remove_unused_file(writer, kReserveObject); }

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
