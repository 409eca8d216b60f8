#include <algorithm>

#include "repository/catalog/catalog_reader.h"

namespace bootcache {

std::vector<std::string> CatalogReader::list_data_objects(const VersionDigest& digest) const {
  const ImageVersion* preferred_version = get_catalog().find_version(digest);
  if (preferred_version == nullptr) return {};
  std::vector<std::string> objects = {preferred_version->data_object};
  for (const ImageVersion* version : get_catalog().list_versions()) {
    const std::string& object = version->published_data_object;
    if (version->digest == digest && std::ranges::count(objects, object) == 0)
      objects.push_back(object);
  }
  return objects;
}

std::vector<std::string> CatalogReader::list_map_objects() const {
  std::vector<std::string> objects;
  for (const ImageVersion* version : get_catalog().list_versions())
    objects.push_back(version->map_object);
  return objects;
}

}  // namespace bootcache
