#include "repository/publish.h"

#include "common/names.h"
#include "repository/garbage_collection.h"
#include "repository/object_names.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

// Fills and syncs `map_file` and, unless it is null, `data_file`.
Result<VersionDigest> write_version_files(ImageSource& source, File* data_file, File& map_file,
                                          const PublishOptions& options) {
  const Result<MapBuilder> map = hash_image(source, data_file, options.hashing);
  // A truncated source also causes a read error, but the change is the more useful message.
  TRY(source.verify_unchanged());
  if (!map) return Failure(map.error());
  if (options.should_hash_twice) {
    const MapBuilder second_map = TRY(hash_image(source, nullptr, options.hashing));
    if (!map->has_same_fingerprints(second_map)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the source of image '{}' changed while it was being published; stop its "
                        "writer or publish a snapshot",
                        options.image_name);
    }
  }
  if (data_file != nullptr) TRY(data_file->sync_data());
  return map->write_map_file(map_file);
}

}  // namespace

Result<ImageVersion> publish_image(RepositoryWriter& writer, ImageSource& source,
                                   const PublishOptions& options) {
  TRY(validate_name("image name", options.image_name));
  if (source.get_size() == 0 || source.get_size() > kMaxImageSize) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the source has {} bytes, but an image must have 1 byte to {}",
                      source.get_size(), format_size(kMaxImageSize));
  }
  TRY(collect_garbage(writer));

  FileSystem& file_system = writer.get_file_system();
  const std::string& directory = writer.get_directory();
  const TemporaryFile map_file = TRY(TemporaryFile::create_file(file_system, directory));
  const TemporaryFile data_file = TRY(TemporaryFile::create_file(
      file_system, directory,
      options.use_direct_io ? PageCacheUse::kDirect : PageCacheUse::kBuffered));
  File* copy = options.external_data_object ? nullptr : &data_file.get_file();
  ImageVersion version{.image_name = options.image_name,
                       .size_bytes = source.get_size(),
                       .is_staged = options.is_staged};
  version.digest = TRY(write_version_files(source, copy, map_file.get_file(), options));
  version.publish_unix_time = std::time(nullptr);

  // The names depend on the catalog, so each attempt links the files again.
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    version.version = catalog.get_next_version_number(version.image_name);
    version.map_object = select_content_object(catalog, version.digest, VersionFile::kMap);
    version.data_object = options.external_data_object.value_or(
        select_content_object(catalog, version.digest, VersionFile::kData));
    TRY(map_file.replace_object(version.map_object));
    if (copy != nullptr) TRY(data_file.replace_object(version.data_object));
    TRY(file_system.sync_directory(directory));
    return PublishVersionRecord{version};
  }));
  return writer.get_catalog().get_version({version.image_name, version.version});
}

}  // namespace bootcache
