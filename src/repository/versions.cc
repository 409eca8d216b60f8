#include "repository/versions.h"

#include "common/assert.h"
#include "repository/catalog/object_names.h"
#include "repository/garbage_collection.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

Result<ImageVersion> select_version(const Catalog& catalog, const ImageReference& reference,
                                    VersionChange change) {
  const auto entry = catalog.images.find(reference.name);
  if (reference.version || entry == catalog.images.end() || entry->second.versions.empty()) {
    return catalog.resolve_version(reference);
  }
  const Image& image = entry->second;
  if (change == VersionChange::kPromote) {
    return catalog.resolve_version({reference.name, image.versions.rbegin()->first});
  }
  if (image.previous_versions.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "image '{0}' has no previously current version; name one as {0}@VERSION",
                      reference.name);
  }
  return catalog.resolve_version({reference.name, image.previous_versions.back()});
}

Result<ImageVersion> set_current_version(RepositoryWriter& writer, const ImageReference& reference,
                                         VersionChange change) {
  ImageVersion version;
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    version = TRY(select_version(catalog, reference, change));
    if (catalog.is_current(version)) return std::nullopt;
    return ChangeVersionRecord{reference.name, version.version, change};
  }));
  return version;
}

}  // namespace

Result<ImageVersion> promote_version(RepositoryWriter& writer, const ImageReference& reference) {
  return set_current_version(writer, reference, VersionChange::kPromote);
}

Result<ImageVersion> roll_back_version(RepositoryWriter& writer, const ImageReference& reference) {
  return set_current_version(writer, reference, VersionChange::kRollBack);
}

Result<ImageVersion> store_profile(RepositoryWriter& writer, const ImageReference& reference,
                                   const std::optional<Block>& profile) {
  BOOTCACHE_ASSERT(!profile || profile->get_bytes().size() == kBlockSize);
  FileSystem& file_system = writer.get_file_system();
  SetProfileRecord record{.image_name = reference.name};
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const ImageVersion version = TRY(catalog.resolve_version(reference));
    record.version = version.version;
    if (profile) {
      record.fingerprint = profile->get_fingerprint();
      record.object = select_content_object(catalog, record.fingerprint, VersionFile::kProfile);
      const TemporaryFile file =
          TRY(TemporaryFile::write_file(file_system, writer.get_directory(), profile->get_bytes()));
      TRY(file.replace_object(record.object));
      TRY(file_system.sync_directory(writer.get_directory()));
    }
    if (version.profile_fingerprint == record.fingerprint) return std::nullopt;
    return record;
  }));
  TRY(collect_garbage(writer));
  return writer.get_catalog().get_version({record.image_name, record.version});
}

}  // namespace bootcache
