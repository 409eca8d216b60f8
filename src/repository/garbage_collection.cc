#include "repository/garbage_collection.h"

#include <algorithm>

#include "common/log.h"
#include "repository/catalog/object_names.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

bool is_referenced(const Catalog& catalog, const std::string& object) {
  return std::ranges::any_of(catalog.list_versions(), [&](const ImageVersion* version) {
    return object == version->data_object || object == version->map_object ||
           object == version->profile_object;
  });
}

}  // namespace

Status collect_garbage(RepositoryWriter& writer) {
  FileSystem& file_system = writer.get_file_system();
  const std::vector<std::string> names = TRY(file_system.list_directory(writer.get_directory()));
  for (const std::string& name : names) {
    if (is_content_object(name) && !is_referenced(writer.get_catalog(), name)) {
      TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
        if (is_referenced(catalog, name) || catalog.deleted_objects.contains(name)) {
          return std::nullopt;
        }
        return DeleteObjectRecord{name};
      }));
    }
    if (writer.get_catalog().deleted_objects.contains(name) || is_stale_temporary_file(name)) {
      // The next collection tries again.
      const Status status = file_system.remove_file(writer.get_path(name));
      if (!status) log_warning("unused_file_kept", "reason=\"{}\"", status.error().message);
    }
  }
  return {};
}

}  // namespace bootcache
