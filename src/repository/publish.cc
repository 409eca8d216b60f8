#include "repository/publish.h"

#include "common/names.h"
#include "repository/catalog/object_names.h"
#include "repository/garbage_collection.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

Result<MapBuilder> hash_unchanged_image(ImageSource& source, File* copy,
                                        const PublishOptions& options) {
  const auto hash_once = [&](File* output, const HashOptions& hashing) -> Result<MapBuilder> {
    Result<MapBuilder> map = hash_image(source, output, hashing);
    // A truncated source also causes a read error, but the change is the more useful message.
    TRY(source.verify_unchanged());
    return map;
  };
  MapBuilder map = TRY(hash_once(copy, options.hashing));
  if (!options.should_hash_twice) return map;
  TRY(source.discard_caches());
  // QEMU completes a short read with zeroes. Two such reads agree only if their ranges do.
  HashOptions second_hashing = options.hashing;
  second_hashing.chunk_size = kChunkSize - kBlockSize;
  const MapBuilder second_map = TRY(hash_once(nullptr, second_hashing));
  if (map.get_image_size() == second_map.get_image_size() && map.has_same_fingerprints(second_map))
    return map;
  return make_changed_source_error(options.source_location);
}

// Gives `copy` the whole blocks of the newest data file of the image. hash_image trusts none of
// them.
Status clone_previous_data(const RepositoryWriter& writer, const std::string& image_name,
                           File& copy) {
  const ImageVersion* previous = nullptr;
  for (const ImageVersion* version : writer.get_catalog().list_versions()) {
    if (version->image_name == image_name && is_content_object(version->data_object))
      previous = version;
  }
  if (previous == nullptr) return {};
  TRY(copy.clone_content(writer.get_path(previous->data_object)));
  const std::uint64_t size_bytes = TRY(copy.get_size()) / kBlockSize * kBlockSize;
  // This tests for the support of holes, which hash_image needs to remove cloned blocks.
  TRY(copy.punch_hole(size_bytes, kBlockSize));
  return copy.set_size(size_bytes);
}

// `hash_source` also fills its argument, unless that is null.
Result<ImageVersion> publish_version(RepositoryWriter& writer, const PublishOptions& options,
                                     const Function<Result<MapBuilder>(File*) const>& hash_source) {
  TRY(validate_name("image name", options.image_name));
  // An unreferenced data file may be the source, or the only copy of a version that a restore lost.
  TRY(remove_stale_temporary_files(writer, options.source_location));

  FileSystem& file_system = writer.get_file_system();
  const std::string& directory = writer.get_directory();
  const TemporaryFile map_file = TRY(TemporaryFile::create_file(file_system, directory));
  const TemporaryFile data_file = TRY(TemporaryFile::create_file(
      file_system, directory,
      options.use_direct_io ? PageCacheUse::kDirect : PageCacheUse::kBuffered));
  File* copy = options.external_data_object ? nullptr : &data_file.get_file();
  if (copy != nullptr && options.use_cloning &&
      !clone_previous_data(writer, options.image_name, *copy)) {
    TRY(copy->set_size(0));
  }
  const MapBuilder map = TRY(hash_source(copy));
  if (copy != nullptr) TRY(copy->sync_data());
  ImageVersion version{.image_name = options.image_name,
                       .size_bytes = map.get_image_size(),
                       .is_staged = options.is_staged};
  version.digest = TRY(map.write_map_file(map_file.get_file(), *options.hashing.gate));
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

}  // namespace

Result<ImageVersion> publish_image(RepositoryWriter& writer, ImageSource& source,
                                   const PublishOptions& options) {
  TRY(validate_image_size(source.get_size()));
  return publish_version(writer, options,
                         [&](File* copy) { return hash_unchanged_image(source, copy, options); });
}

Result<ImageVersion> publish_image(RepositoryWriter& writer, ByteStream& stream,
                                   const PublishOptions& options) {
  return publish_version(writer, options,
                         [&](File* copy) { return hash_image(stream, copy, options.hashing); });
}

}  // namespace bootcache
