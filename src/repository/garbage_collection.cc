#include "repository/garbage_collection.h"

#include <algorithm>
#include <filesystem>
#include <random>

#include "common/log.h"
#include "repository/catalog/object_names.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

// Each record needs an inode, and a removal has more records than files to delete.
constexpr int kReserveFileCount = 32;
constexpr std::size_t kReserveFileBytes = 8 * kKiB;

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
std::array<std::string_view, 3> list_file_names(const ImageVersion& version) {
  const std::string_view data_object = version.data_object;
  return {data_object.substr(data_object.rfind('/') + 1), version.map_object,
          version.profile_object};
}

// Returns those of `names` that no version refers to.
std::vector<std::string> select_unreferenced_names(const Catalog& catalog,
                                                   std::vector<std::string> names) {
  std::set<std::string_view> referenced_names;
  for (const ImageVersion* version : catalog.list_versions()) {
    for (const std::string_view name : list_file_names(*version)) referenced_names.insert(name);
  }
  std::erase_if(names, [&](const std::string& name) { return referenced_names.contains(name); });
  return names;
}

Result<std::vector<std::string>> list_unreferenced_names(const RepositoryWriter& writer) {
  auto names = TRY(writer.get_file_system().list_directory(writer.get_directory()));
  std::erase_if(names, [](const std::string& name) {
    return !is_content_object(name) && !parse_temporary_file_time(name);
  });
  return select_unreferenced_names(writer.get_catalog(), std::move(names));
}

void remove_unused_file(RepositoryWriter& writer, const std::string& name) {
  // The next collection tries again.
  const Status status = writer.get_file_system().remove_file(writer.get_path(name));
  if (!status) log_warning("unused_file_kept", "reason=\"{}\"", status.error().message);
}

// An unreferenced file may belong to a version whose record `catalog` lacks, as during a restore.
bool is_unknown_object(const Catalog& catalog, const std::string& unreferenced_name) {
  return is_content_object(unreferenced_name) &&
         !catalog.released_objects.contains(unreferenced_name) &&
         !catalog.deleted_objects.contains(unreferenced_name);
}

// A publish keeps the temporary names of its files until it has appended its record. This maps
// each such name among the unreferenced `names` to its unknown object, unless it may have come from
// a backup.
std::map<std::string, std::string> find_unrecorded_objects(const RepositoryWriter& writer,
                                                           const std::vector<std::string>& names) {
  const Catalog& catalog = writer.get_catalog();
  std::map<std::string, std::string> objects;
  for (const std::string& object : names) {
    if (!is_unknown_object(catalog, object)) continue;
    for (const std::string& name : names) {
      const std::chrono::seconds creation_time(parse_temporary_file_time(name).value_or(0));
      std::error_code error;
      if (creation_time > std::chrono::microseconds(catalog.restore_time) &&
          std::filesystem::equivalent(writer.get_path(name), writer.get_path(object), error))
        objects[name] = object;
    }
  }
  return objects;
}

Status report_unknown_objects(RepositoryWriter& writer) {
  std::vector<std::string> names = TRY(list_unreferenced_names(writer));
  for (const auto& [name, object] : find_unrecorded_objects(writer, names))
    std::erase(names, object);
  // A publish may have ended since the last read.
  if (!names.empty()) TRY(writer.refresh_catalog());
  for (const std::string& object : select_unreferenced_names(writer.get_catalog(), names)) {
    if (!is_unknown_object(writer.get_catalog(), object)) continue;
    log_warning("unknown_file_kept", "path={} reason=\"the catalog has never referred to it\"",
                writer.get_path(object));
  }
  return {};
}

}  // namespace

Status remove_stale_temporary_files(RepositoryWriter& writer, const std::string& kept_path) {
  const std::vector<std::string> names = TRY(list_unreferenced_names(writer));
  const auto unrecorded_objects = find_unrecorded_objects(writer, names);
  for (const std::string& name : names) {
    std::error_code error;
    if (is_stale_temporary_file(name) && !unrecorded_objects.contains(name) &&
        !std::filesystem::equivalent(writer.get_path(name), kept_path, error)) {
      remove_unused_file(writer, name);
    }
  }
  return {};
}

Result<bool> is_collectable_file(const RepositoryWriter& writer, const std::string& path) {
  std::error_code error;
  // Another mount of the repository can have another device number.
  const std::string target_name = std::filesystem::canonical(path, error).filename();
  const auto names = TRY(writer.get_file_system().list_directory(writer.get_directory()));
  return std::ranges::any_of(names, [&](const std::string& name) {
    return (is_content_object(name) || parse_temporary_file_time(name)) &&
           (name == target_name || std::filesystem::equivalent(writer.get_path(name), path, error));
  });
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

Result<std::set<std::string>> list_abandoned_objects(const RepositoryWriter& writer) {
  const auto names = TRY(list_unreferenced_names(writer));
  std::set<std::string> objects;
  for (const auto& [name, object] : find_unrecorded_objects(writer, names)) {
    if (is_stale_temporary_file(name)) objects.insert(object);
  }
  return objects;
}

Status delete_unreferenced_object(RepositoryWriter& writer, const std::string& object) {
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    if (select_unreferenced_names(catalog, {object}).empty() ||
        catalog.deleted_objects.contains(object))
      return std::nullopt;
    return DeleteObjectRecord{object};
  }));
  if (writer.get_catalog().deleted_objects.contains(object)) remove_unused_file(writer, object);
  return {};
}

Status collect_garbage(RepositoryWriter& writer) {
  TRY(remove_stale_temporary_files(writer));
  const auto names = TRY(list_unreferenced_names(writer));
  for (const std::string& name : names) {
    const Catalog& catalog = writer.get_catalog();
    // A restore in progress may have brought back a file that an earlier command had deleted.
    if (writer.is_unattended() && catalog.deleted_objects.contains(name)) {
      log_warning(
          "unused_file_kept",
          "path={} reason=\"only `bootcache image prune` or `image remove IMAGE` deletes it\"",
          writer.get_path(name));
      continue;
    }
    if (is_content_object(name) && !is_unknown_object(catalog, name))
      TRY(delete_unreferenced_object(writer, name));
  }
  return report_unknown_objects(writer);
}

}  // namespace bootcache
